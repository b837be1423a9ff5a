package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;

/**
 * One segment's lists of the terms that every match has.
 *
 * @param words the lists of the words, rarest first
 * @param lists those and the lists of the keywords, rarest first
 */
record RequiredLists(LiveSegment live, List<Postings> words, List<Postings> lists) {
  /** Most segments are ruled out before a long query's later terms are asked for. */
  private static final int MAX_FOUND_TOGETHER = 12;

  /** Few candidates are left for a segment's later lists. */
  private static final int PREFETCHED_LISTS = 2;

  /** Takes lists in any order, of which the first so many are of words. */
  static RequiredLists of(LiveSegment live, Postings[] lists, int wordCount) {
    List<Postings> words = rarestFirst(Arrays.copyOf(lists, wordCount));
    return new RequiredLists(live, words, wordCount == lists.length ? words : rarestFirst(lists));
  }

  /** For each segment that has all the terms, of which the first so many are words. */
  static List<RequiredLists> inEach(
      List<LiveSegment> segments, List<Term> terms, int wordCount, Runnable checkpoint) {
    TermFinder finder = TermFinder.ofAll(segments, foundTogether(terms));
    List<RequiredLists> all = new ArrayList<>(segments.size());
    List<Postings> heads = new ArrayList<>(PREFETCHED_LISTS * segments.size());
    for (int segment = 0; segment < segments.size(); segment++) {
      checkpoint.run();
      Postings[] lists = find(segments.get(segment), segment, terms, finder);
      if (lists != null) {
        RequiredLists opened = of(segments.get(segment), lists, wordCount);
        all.add(opened);
        for (int i = 0; i < lists.length && i < PREFETCHED_LISTS; i++) {
          heads.add(opened.lists.get(i));
        }
      }
    }
    Prefetcher.heads(heads);
    return all;
  }

  /** The terms that are worth looking up in all segments at once. */
  static List<Term> foundTogether(List<Term> terms) {
    return terms.size() > MAX_FOUND_TOGETHER ? terms.subList(0, MAX_FOUND_TOGETHER) : terms;
  }

  private static Postings @Nullable [] find(
      LiveSegment live, int segment, List<Term> terms, TermFinder finder) {
    Postings[] lists = new Postings[terms.size()];
    for (int i = 0; i < lists.length; i++) {
      Postings list =
          i < MAX_FOUND_TOGETHER
              ? finder.postings(segment, i)
              : live.segment().postings(terms.get(i));
      if (list == null) {
        return null;
      }
      lists[i] = list;
    }
    return lists;
  }

  /** Sorts in place. There are usually two or three, for which a library's sort is slow. */
  private static List<Postings> rarestFirst(Postings[] lists) {
    for (int i = 1; i < lists.length; i++) {
      Postings list = lists[i];
      int at = i;
      for (; at > 0 && lists[at - 1].size() > list.size(); at--) {
        lists[at] = lists[at - 1];
      }
      lists[at] = list;
    }
    return Arrays.asList(lists);
  }
}

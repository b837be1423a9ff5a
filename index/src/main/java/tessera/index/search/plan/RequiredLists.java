package tessera.index.search.plan;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.segment.LiveSegment;

/**
 * One segment's lists of the terms that every match has.
 *
 * @param words the lists of the words, rarest first
 * @param lists those and the lists of the keywords, rarest first
 * @param pair what two of the lists have in common, if that has been found already
 */
record RequiredLists(
    LiveSegment live, List<Postings> words, List<Postings> lists, @Nullable Pair pair) {

  /** The docs that are in both of two lists. */
  static final class Pair {
    private static final int[] NONE = {};

    final Postings shorter;
    final Postings longer;
    int[] docs = NONE;

    Pair(Postings shorter, Postings longer) {
      this.shorter = shorter;
      this.longer = longer;
    }

    @SuppressWarnings("ReferenceEquality") // A search opens each list once.
    boolean has(Postings list) {
      return list == shorter || list == longer;
    }
  }

  /** Takes lists in any order, of which the first so many are of words. */
  static RequiredLists of(LiveSegment live, Postings[] lists, int wordCount, @Nullable Pair pair) {
    List<Postings> words = rarestFirst(Arrays.copyOf(lists, wordCount));
    return new RequiredLists(
        live, words, wordCount == lists.length ? words : rarestFirst(lists), pair);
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

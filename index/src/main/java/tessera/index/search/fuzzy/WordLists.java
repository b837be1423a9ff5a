package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.postings.Postings;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.UnionScratch;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.Segment;
import tessera.index.segment.TermFinder;
import tessera.index.segment.WordIterator;

/**
 * The lists of many words in one segment: a start's completions, or a word's typos.
 *
 * @param pool the postings of the short lists, which are most of them
 */
record WordLists(int wordCount, List<Postings> lists, IntsRef pool) {
  /** Reading so many postings costs about as much as one visit to a list. */
  private static final int MAX_POOLED = 128;

  /** See {@link WordIterator#gather}. */
  static WordLists ofStart(Segment segment, BytesRef start, int blockBefore, UnionScratch scratch) {
    List<Postings> lists = new ArrayList<>();
    IntsRefBuilder pool = scratch.emptyPool();
    int wordCount = new WordIterator(segment).gather(start, blockBefore, pool, lists::add);
    return pooled(wordCount, lists, pool, scratch);
  }

  /** Those of a finder's terms, in its segment at an index. */
  static WordLists ofTerms(TermFinder finder, int index, int termCount, UnionScratch scratch) {
    List<Postings> lists = new ArrayList<>(termCount);
    for (int term = 0; term < termCount; term++) {
      Postings list = finder.postings(index, term);
      if (list != null) {
        lists.add(list);
      }
    }
    return of(lists, scratch);
  }

  /** Takes over the list. */
  static WordLists of(List<Postings> lists, UnionScratch scratch) {
    return pooled(lists.size(), lists, scratch.emptyPool(), scratch);
  }

  /** Moves the short lists into the pool, of which it keeps a copy. */
  private static WordLists pooled(
      int wordCount, List<Postings> lists, IntsRefBuilder pool, UnionScratch scratch) {
    if (wordCount > 1) {
      Prefetcher.heads(lists);
      int kept = 0;
      for (int i = 0; i < lists.size(); i++) {
        if (lists.get(i).size() > MAX_POOLED) {
          lists.set(kept++, lists.get(i));
        } else {
          scratch.append(lists.get(i), pool);
        }
      }
      lists.subList(kept, lists.size()).clear();
    }
    return new WordLists(wordCount, lists, pool.toIntsRef());
  }

  void addTo(UnionPostings union) {
    lists.forEach(union::add);
    union.addPool(pool);
  }

  long postingCount() {
    long count = pool.length;
    for (Postings list : lists) {
      count += list.size();
    }
    return count;
  }
}

package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.postings.Postings;
import tessera.index.search.plan.UnionPostings;
import tessera.index.segment.Lexicon;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.Segment;

/**
 * The lists of all of a segment's words that have one start.
 *
 * @param pool the postings of the shortest lists, which are most of them
 */
record Completions(int wordCount, List<Postings> lists, IntsRef pool) {
  private static final int MAX_POOLED = 64;

  /** See {@link Lexicon#gather}. */
  static Completions find(Segment segment, BytesRef start, int blockBefore) {
    List<Postings> lists = new ArrayList<>();
    IntsRefBuilder pool = new IntsRefBuilder();
    int wordCount = new Lexicon(segment).gather(start, blockBefore, pool, lists::add);
    if (lists.size() > 1) {
      Prefetcher.heads(lists);
      int[] postings = new int[MAX_POOLED];
      lists.removeIf(list -> list.size() <= MAX_POOLED && append(list, postings, pool));
    }
    return new Completions(wordCount, lists, pool.get());
  }

  private static boolean append(Postings list, int[] postings, IntsRefBuilder pool) {
    int count = list.decodePostings(0, postings);
    pool.grow(pool.length() + count);
    System.arraycopy(postings, 0, pool.ints(), pool.length(), count);
    pool.setLength(pool.length() + count);
    return true;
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

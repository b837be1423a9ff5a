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
import tessera.index.segment.TermFinder;

/**
 * The lists of many words in one segment: a start's completions, or a word's typos.
 *
 * @param pool the postings of the short lists, which are most of them
 */
record WordLists(int wordCount, List<Postings> lists, IntsRef pool) {
  /** Reading so many postings costs about as much as one visit to a list. */
  private static final int MAX_POOLED = 128;

  /** See {@link Lexicon#gather}. */
  static WordLists ofStart(Segment segment, BytesRef start, int blockBefore) {
    List<Postings> lists = new ArrayList<>();
    IntsRefBuilder pool = new IntsRefBuilder();
    int wordCount = new Lexicon(segment).gather(start, blockBefore, pool, lists::add);
    return pooled(wordCount, lists, pool);
  }

  /** Those of a finder's terms, in its segment at an index. */
  static WordLists ofTerms(TermFinder finder, int index, int termCount) {
    List<Postings> lists = new ArrayList<>(termCount);
    for (int term = 0; term < termCount; term++) {
      Postings list = finder.postings(index, term);
      if (list != null) {
        lists.add(list);
      }
    }
    return pooled(lists.size(), lists, new IntsRefBuilder());
  }

  private static WordLists pooled(int wordCount, List<Postings> lists, IntsRefBuilder pool) {
    if (wordCount < 2 || lists.isEmpty()) {
      return new WordLists(wordCount, lists, pool.get());
    }
    Prefetcher.heads(lists);
    List<Postings> longer = new ArrayList<>();
    int pooledCount = 0;
    int longest = 0;
    for (Postings list : lists) {
      if (list.size() > MAX_POOLED) {
        longer.add(list);
      } else {
        pooledCount += list.size();
        longest = Math.max(longest, list.size());
      }
    }
    pool.grow(pool.length() + pooledCount);
    int[] postings = new int[longest];
    for (Postings list : lists) {
      if (list.size() <= MAX_POOLED) {
        int count = list.decodePostings(0, postings);
        System.arraycopy(postings, 0, pool.ints(), pool.length(), count);
        pool.setLength(pool.length() + count);
      }
    }
    return new WordLists(wordCount, longer, pool.get());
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

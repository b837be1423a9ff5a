package tessera.index.search.plan;

import org.apache.lucene.util.IntsRef;
import tessera.index.postings.PostingList;

/**
 * Sorts docs of a limited range and drops repeats, by setting their bits. A second bitmap says
 * which words of the first are in use, so the cost follows the docs and not the range.
 */
final class DocWindow {
  static final int SPAN = 1 << 22;

  private final long[] bits = new long[SPAN / Long.SIZE];
  private final long[] inUse = new long[bits.length / Long.SIZE];

  /** Those that have yet to be filtered. */
  private final int[] waiting = new int[UnionScratch.CAPACITY];

  private int waitingCount;
  private int first;
  private DocFilter filter = DocFilter.ALL;

  /** Readies an empty window for docs from one on, of which it takes those that pass a filter. */
  void start(int firstDoc, DocFilter passes) {
    first = firstDoc;
    filter = passes;
  }

  void add(int[] docs, int count) {
    if (waitingCount + count > waiting.length) {
      flush();
    }
    System.arraycopy(docs, 0, waiting, waitingCount, count);
    waitingCount += count;
  }

  /** Adds the docs of any postings that lie between the window's first and an end. */
  void addPostings(IntsRef postings, int end) {
    for (int from = 0; from < postings.length; from += waiting.length) {
      flush();
      int count = 0;
      for (int i = from; i < Math.min(postings.length, from + waiting.length); i++) {
        int doc = PostingList.docOf(postings.ints[i]);
        waiting[count] = doc;
        count += (~(doc - first) & (doc - end)) >>> (Integer.SIZE - 1);
      }
      waitingCount = count;
    }
  }

  /**
   * Empties the window into a batch, as far as that has room.
   *
   * @param end no doc at or after this one was added
   * @param horizon those from this one on are dropped
   * @return the first doc that the batch does not speak for
   */
  int drain(int end, int horizon, DocBatch batch) {
    flush();
    filter = DocFilter.ALL;
    int[] docs = batch.docs;
    int count = 0;
    int next = horizon;
    for (int group = 0; group <= (end - 1 - first) >>> 12; group++) {
      for (long words = inUse[group]; words != 0; words &= words - 1) {
        int index = (group << 6) + Long.numberOfTrailingZeros(words);
        for (long word = bits[index]; word != 0; word &= word - 1) {
          int doc = first + (index << 6) + Long.numberOfTrailingZeros(word);
          if (doc < next && count < docs.length) {
            docs[count++] = doc;
          } else {
            next = Math.min(next, doc);
          }
        }
        bits[index] = 0;
      }
      inUse[group] = 0;
    }
    batch.count = count;
    return next;
  }

  private void flush() {
    int count = filter.keep(waiting, waitingCount);
    waitingCount = 0;
    for (int i = 0; i < count; i++) {
      int offset = waiting[i] - first;
      bits[offset >>> 6] |= 1L << offset;
      inUse[offset >>> 12] |= 1L << (offset >>> 6);
    }
  }
}

package tessera.index.search.plan;

import java.util.Objects;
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

  /** Room for a list's docs on their way in. The filter may use any scratch but the window's. */
  final int[] members = new int[UnionScratch.CAPACITY];

  /** Those that have yet to be filtered. */
  private final int[] waiting = new int[UnionScratch.CAPACITY];

  private int waitingCount;
  private int first;
  private int end;
  private DocFilter filter = DocFilter.ALL;

  /** Readies an empty window for a range of docs, of which it takes those that pass a filter. */
  void start(int firstDoc, int endDoc, DocFilter passes) {
    first = firstDoc;
    end = endDoc;
    filter = passes;
  }

  /** Adds the first so many of {@link #members}. */
  void addMembers(int count) {
    if (waitingCount + count > waiting.length) {
      flush();
    }
    System.arraycopy(members, 0, waiting, waitingCount, count);
    waitingCount += count;
  }

  /** Adds the docs of any postings that lie in its range. */
  void addPostings(IntsRef postings) {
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
   * @param horizon those from this one on are dropped
   * @return the first doc that the batch does not speak for
   */
  int drain(int horizon, DocBatch batch) {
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
      // A doc past the end would not be drained, and a later search would take it for a match.
      int offset = Objects.checkIndex(waiting[i] - first, end - first);
      bits[offset >>> 6] |= 1L << offset;
      inUse[offset >>> 12] |= 1L << (offset >>> 6);
    }
  }
}

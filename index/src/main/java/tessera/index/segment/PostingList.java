package tessera.index.segment;

import java.lang.foreign.Arena;

/**
 * One term's postings on their way into a segment, off the heap. A <i>posting</i> is a position
 * times two, plus one if the term is a word in a headline field there.
 */
final class PostingList {
  private Ints postings;
  private Ints spare;
  private int size;

  PostingList(int capacity, Arena scratch) {
    postings = Ints.allocate(capacity, scratch);
    spare = Ints.allocate(capacity, scratch);
  }

  static int posting(int position, int headlineBit) {
    return (position << 1) | headlineBit;
  }

  static int positionOf(int posting) {
    return posting >>> 1;
  }

  static int headlineBitOf(int posting) {
    return posting & 1;
  }

  int size() {
    return size;
  }

  int get(int index) {
    return postings.get(index);
  }

  int position(int index) {
    return positionOf(get(index));
  }

  void clear() {
    size = 0;
  }

  void add(int posting) {
    postings.set(size++, posting);
  }

  /** Sorts a list made of ascending runs, given where each ends. Overwrites those ends. */
  void mergeRuns(int[] runEnds, int runCount) {
    for (int runs = runCount; runs > 1; runs = (runs + 1) / 2) {
      int start = 0;
      for (int run = 0; run < runs; run += 2) {
        int end = runEnds[Math.min(run + 1, runs - 1)];
        mergeIntoSpare(start, runEnds[run], end);
        runEnds[run / 2] = end;
        start = end;
      }
      Ints merged = spare;
      spare = postings;
      postings = merged;
    }
  }

  private void mergeIntoSpare(int start, int middle, int end) {
    int left = start;
    int right = middle;
    int next = start;
    while (left < middle && right < end) {
      // Runs interleave at random, so a branch here would be mispredicted half the time.
      int a = postings.get(left);
      int b = postings.get(right);
      int takeLeft = (a - b) >>> (Integer.SIZE - 1);
      spare.set(next++, b + ((a - b) & -takeLeft));
      left += takeLeft;
      right += 1 - takeLeft;
    }
    for (int rest = left < middle ? left : right; next < end; ) {
      spare.set(next++, postings.get(rest++));
    }
  }
}

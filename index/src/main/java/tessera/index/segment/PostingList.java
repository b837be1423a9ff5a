package tessera.index.segment;

import java.lang.foreign.Arena;

/**
 * One term's postings on their way into a segment, off the heap. A <i>posting</i> is a position
 * times two, plus one if the term is a word in a headline field there.
 */
final class PostingList {
  private final Ints postings;
  private int size;

  PostingList(int capacity, Arena scratch) {
    postings = Ints.allocate(capacity, scratch);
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
}

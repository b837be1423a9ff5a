package tessera.index.write;

import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.ShortBytes;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;

/**
 * A cursor over the terms of one input of a merge, with their postings renumbered.
 *
 * <p>Most terms have a posting or two, and renumbering each is a cache miss. So it reads many terms
 * ahead and renumbers their postings together, which lets the misses overlap.
 */
final class InputTerms {
  private static final int TERMS_AHEAD = 128;

  /** About so many postings are renumbered at a time. */
  static final int BATCH = 512;

  private final TermDictionary.Cursor terms;
  private final MergeOrder order;
  private final int input;
  private final int[] batch;
  private final BytesRefBuilder lastKey = new BytesRefBuilder();

  // The terms that have been read ahead, end to end, and where each starts.
  private final BytesRefBuilder keys = new BytesRefBuilder();
  private final IntsRefBuilder postings = new IntsRefBuilder();
  private final int[] keyStarts = new int[TERMS_AHEAD + 1];
  private final int[] postingStarts = new int[TERMS_AHEAD + 1];
  private int count;
  private int current;

  /** The list of the last of them, if it is too long to be read ahead. */
  private @Nullable Postings longList;

  /** The batch is scratch of {@link #BATCH} ints, which inputs may share. */
  InputTerms(TermDictionary.Cursor terms, MergeOrder order, int input, int[] batch) {
    this.terms = terms;
    this.order = order;
    this.input = input;
    this.batch = batch;
  }

  boolean next() {
    return ++current < count || readAhead();
  }

  /** The key's first eight bytes, zero-filled, as a number that orders as they do. */
  long keyStart() {
    long bytes = ShortBytes.word(keys.bytes(), keyStarts[current], keyLength());
    return Long.reverseBytes(bytes) ^ Long.MIN_VALUE;
  }

  int compareKeyTo(InputTerms other) {
    int from = keyStarts[current];
    int otherFrom = other.keyStarts[other.current];
    int limit = Math.min(keyLength(), other.keyLength());
    int same = ShortBytes.commonPrefix(keys.bytes(), from, other.keys.bytes(), otherFrom, limit);
    return same == limit
        ? keyLength() - other.keyLength()
        : Byte.compareUnsigned(keys.byteAt(from + same), other.keys.byteAt(otherFrom + same));
  }

  void appendKeyTo(BytesRefBuilder to) {
    ShortBytes.append(to, keys.bytes(), keyStarts[current], keyLength());
  }

  void addPostingsTo(PostingSorter sorter) {
    sorter.add(postings.ints(), postingStarts[current], postingStarts[current + 1]);
    if (longList != null && current == count - 1) {
      addInBatches(longList, sorter);
    }
  }

  private int keyLength() {
    return keyStarts[current + 1] - keyStarts[current];
  }

  private boolean readAhead() {
    keys.clear();
    postings.clear();
    longList = null;
    count = 0;
    current = 0;
    while (count < TERMS_AHEAD && postings.length() < BATCH && longList == null && terms.next()) {
      terms.updateKey(lastKey);
      if (!Term.isStart(lastKey.get())) { // The output has start lists of its own.
        readTerm();
      }
    }
    renumber(postings.ints(), postings.length());
    return count > 0;
  }

  private void readTerm() {
    ShortBytes.append(keys, ShortBytes.reserve(lastKey, 0), 0, lastKey.length());
    if (!terms.appendIfInline(postings)) {
      readList(terms.postings());
    }
    count++;
    keyStarts[count] = keys.length();
    postingStarts[count] = postings.length();
  }

  private void readList(Postings list) {
    if (list.size() > BATCH) {
      longList = list;
      return;
    }
    int size = list.decodePostings(0, batch);
    postings.grow(postings.length() + size);
    System.arraycopy(batch, 0, postings.ints(), postings.length(), size);
    postings.setLength(postings.length() + size);
  }

  private void addInBatches(Postings list, PostingSorter sorter) {
    int next = 0;
    for (int left = list.size(); left > 0; ) {
      int size = list.decodePostings(next, batch);
      next = PostingList.docOf(batch[size - 1]) + 1;
      renumber(batch, size);
      sorter.add(batch, 0, size);
      left -= size;
    }
  }

  /** Those of deleted listings turn negative. */
  private void renumber(int[] some, int size) {
    for (int i = 0; i < size; i++) {
      int doc = order.moved(input, PostingList.docOf(some[i]));
      some[i] = PostingList.posting(doc, PostingList.headlineBitOf(some[i]));
    }
  }
}

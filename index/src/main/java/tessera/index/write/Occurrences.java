package tessera.index.write;

import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;

/**
 * Every occurrence of a term in a flush, sorted by term and then by doc.
 *
 * <p>Most terms of a flush occur once, so numbering them in a hash table first would save little
 * and miss the cache often. Instead all occurrences are radix-sorted by a <i>digit</i>: the next
 * seven bytes of the key and a count of the bytes left. Only runs that share a digit and have more
 * to come are read again. No choice of words can make this worse than linear.
 */
final class Occurrences {
  private static final int DIGIT_BYTES = Long.BYTES - 1;
  private static final int MORE = DIGIT_BYTES + 1;
  private static final int MAX_INSERTION_SORT = 48;
  private static final int RADIX = 1 << Byte.SIZE;

  /** The documents' {@linkplain Document#terms() terms}, end to end, and a word of slack. */
  private final byte[] text;

  /** An offset in the text in the high half, and a posting in the low half. */
  private final long[] entries;

  private final long[] digits;
  private final long[] spareEntries;
  private final long[] spareDigits;
  private final FixedBitSet lastOfTerm;

  /** The distinct keys in order, end to end, and where each ends. */
  private final BytesRefBuilder keys = new BytesRefBuilder();

  private final int[] keyEnds;
  private int nextTerm;
  private int nextOccurrence;

  /** The documents are in rank order. */
  Occurrences(Document[] documents) {
    int count = 0;
    int textBytes = Long.BYTES;
    for (Document document : documents) {
      count += document.termCount();
      textBytes = Math.addExact(textBytes, document.terms().length);
    }
    text = new byte[textBytes];
    entries = new long[count];
    digits = new long[count];
    spareEntries = new long[count];
    spareDigits = new long[count];
    lastOfTerm = new FixedBitSet(count);
    collect(documents);
    sort(0, count, 0);
    keyEnds = gatherKeys();
  }

  /** As {@link SegmentSource#nextTerm}. */
  @Nullable BytesRef nextTerm(PostingList postings) {
    if (nextTerm == keyEnds.length) {
      return null;
    }
    int last = lastOfTerm.nextSetBit(nextOccurrence);
    postings.clear();
    addPostings(nextOccurrence, last, postings);
    nextOccurrence = last + 1;
    int start = nextTerm == 0 ? 0 : keyEnds[nextTerm - 1];
    return new BytesRef(keys.bytes(), start, keyEnds[nextTerm++] - start);
  }

  private void addPostings(int first, int last, PostingList to) {
    int pending = (int) entries[first];
    for (int i = first + 1; i <= last; i++) {
      int posting = (int) entries[i];
      if (PostingList.docOf(posting) == PostingList.docOf(pending)) {
        pending |= posting; // A repeat within a listing may add its headline bit.
      } else {
        to.add(pending);
        pending = posting;
      }
    }
    to.add(pending);
  }

  /** Each key is a cache miss, since sorting has evicted the text. In short loops they overlap. */
  private int[] gatherKeys() {
    int[] offsets = new int[lastOfTerm.cardinality()];
    for (int term = 0, last = -1; term < offsets.length; term++) {
      last = lastOfTerm.nextSetBit(last + 1);
      offsets[term] = offsetOf(last);
    }
    int[] ends = new int[offsets.length];
    for (int term = 0, end = 0; term < offsets.length; term++) {
      end += Document.keyLength(text, offsets[term]);
      ends[term] = end;
    }
    for (int term = 0; term < offsets.length; term++) {
      keys.append(text, offsets[term] + Document.TERM_HEADER_BYTES, ends[term] - keys.length());
    }
    return ends;
  }

  private void collect(Document[] documents) {
    int next = 0;
    int offset = 0;
    for (int doc = 0; doc < documents.length; doc++) {
      BytesRef terms = documents[doc].terms();
      System.arraycopy(terms.bytes, terms.offset, text, offset, terms.length);
      for (int end = offset + terms.length; offset < end; ) {
        int posting = PostingList.posting(doc, Document.headlineBit(text, offset));
        entries[next++] = ((long) offset << Integer.SIZE) | posting;
        offset += Document.TERM_HEADER_BYTES + Document.keyLength(text, offset);
      }
    }
  }

  /** Sorts, stably, a range whose keys agree in their first {@code depth} bytes. */
  private void sort(int from, int to, int depth) {
    for (int i = from; i < to; i++) {
      digits[i] = digit(offsetOf(i), depth);
    }
    if (to - from <= MAX_INSERTION_SORT) {
      insertionSort(from, to);
    } else {
      radixSort(from, to);
    }
    for (int start = from, end; start < to; start = end) {
      end = start + 1;
      while (end < to && digits[end] == digits[start]) {
        end++;
      }
      if (end - start > 1 && (digits[start] & 0xFF) == MORE) {
        sort(start, end, depth + DIGIT_BYTES);
      } else {
        lastOfTerm.set(end - 1);
      }
    }
  }

  /** Digits compare, unsigned, as the keys do: a key that ends is filled with zeros. */
  private long digit(int offset, int depth) {
    int left = Document.keyLength(text, offset) - depth;
    long bytes =
        Long.reverseBytes(
            (long) BitUtil.VH_LE_LONG.get(text, offset + Document.TERM_HEADER_BYTES + depth));
    long mask = ~(-1L >>> (Byte.SIZE * Math.min(left, DIGIT_BYTES)));
    return (bytes & mask) | Math.min(left, MORE);
  }

  private void insertionSort(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long digit = digits[i];
      long entry = entries[i];
      int hole = i;
      for (; hole > from && Long.compareUnsigned(digits[hole - 1], digit) > 0; hole--) {
        digits[hole] = digits[hole - 1];
        entries[hole] = entries[hole - 1];
      }
      digits[hole] = digit;
      entries[hole] = entry;
    }
  }

  /** One pass for each byte in which the digits differ, from the lowest. */
  private void radixSort(int from, int to) {
    long differing = 0;
    for (int i = from; i < to; i++) {
      differing |= digits[i] ^ digits[from];
    }
    boolean inSpare = false;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      if (((differing >>> shift) & 0xFF) != 0) {
        distribute(from, to, shift, inSpare);
        inSpare = !inSpare;
      }
    }
    if (inSpare) {
      System.arraycopy(spareDigits, from, digits, from, to - from);
      System.arraycopy(spareEntries, from, entries, from, to - from);
    }
  }

  private void distribute(int from, int to, int shift, boolean fromSpare) {
    long[] sourceDigits = fromSpare ? spareDigits : digits;
    long[] sourceEntries = fromSpare ? spareEntries : entries;
    long[] targetDigits = fromSpare ? digits : spareDigits;
    long[] targetEntries = fromSpare ? entries : spareEntries;
    int[] next = new int[RADIX];
    for (int i = from; i < to; i++) {
      next[(int) (sourceDigits[i] >>> shift) & 0xFF]++;
    }
    for (int value = 0, start = from; value < RADIX; value++) {
      int count = next[value];
      next[value] = start;
      start += count;
    }
    for (int i = from; i < to; i++) {
      int target = next[(int) (sourceDigits[i] >>> shift) & 0xFF]++;
      targetDigits[target] = sourceDigits[i];
      targetEntries[target] = sourceEntries[i];
    }
  }

  private int offsetOf(int index) {
    return (int) (entries[index] >>> Integer.SIZE);
  }
}

package tessera.index.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;
import tessera.index.io.PrefetchBatch;
import tessera.index.io.SegmentOutput;

/**
 * A list of at least one doc in 32: a bit for each doc of the segment, in whole 64-bit words. Its
 * headline bits are a second such bitmap.
 */
public final class DensePostings extends ListedPostings {
  public static final int MIN_SHARE = 32;
  private static final VectorSpecies<Long> WORDS = LongVector.SPECIES_PREFERRED;

  DensePostings(ListContext context, Address address) {
    long bitmapBytes = bitmapBytes(context.segmentSize());
    super(context, address, bitmapBytes, bitmapBytes);
  }

  static long bitmapBytes(int segmentSize) {
    return (long) wordCount(segmentSize) * Long.BYTES;
  }

  public static boolean suits(int size, int segmentSize) {
    return (long) size * MIN_SHARE >= segmentSize;
  }

  public static void write(
      SegmentOutput out, PostingList list, int segmentSize, boolean headlineBits)
      throws IOException {
    writeBitmap(out, list, segmentSize, 1);
    if (headlineBits) {
      writeBitmap(out, list, segmentSize, 0);
    }
  }

  @Override
  public boolean isDense() {
    return true;
  }

  @Override
  public int decode(int from, int to, int[] batch, int limit) {
    return decode(offset, from, to, batch, limit);
  }

  @Override
  int decodeByHeadlineBits(int from, int to, int[] batch, int limit) {
    return decode(headlineOffset, from, to, batch, limit);
  }

  @Override
  public int load(int[] batch, int count, int link, boolean inHeadline) {
    long bitmap = inHeadline && headline == Headline.SOME ? headlineOffset : offset;
    return link == 0 ? load(batch, count, bitmap) : 0;
  }

  private int load(int[] batch, int count, long bitmap) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += bytes.byteAt(bitmap + (batch[i] >>> 3));
    }
    return sum;
  }

  @Override
  public int loadFrom(int doc, int link) {
    return link == 0 ? bytes.byteAt(offset + (doc >>> 3)) : 0;
  }

  private int decode(long bitmap, int from, int to, int[] batch, int limit) {
    int end = Math.min(to, segmentSize);
    int count = 0;
    for (int start = from; start < end; start = (start | 63) + 1) {
      long bits = bytes.longAt(bitmap + (long) (start >>> 6) * Long.BYTES) >>> start;
      if (end - start < Long.SIZE) {
        bits &= (1L << (end - start)) - 1;
      }
      for (; bits != 0; bits &= bits - 1) {
        batch[count++] = start + Long.numberOfTrailingZeros(bits);
        if (count == limit) {
          return count;
        }
      }
    }
    return count;
  }

  @Override
  public void andWords(int firstWord, long[] words, int count) {
    and(offset, firstWord, words, count, 0);
  }

  @Override
  public void andNotWords(int firstWord, long[] words, int count) {
    and(offset, firstWord, words, count, -1);
  }

  @Override
  public void andHeadlineWords(int firstWord, long[] words, int count) {
    switch (headline) {
      case NONE, KEYWORD -> Arrays.fill(words, 0, count, 0);
      case SOME -> and(headlineOffset, firstWord, words, count, 0);
      case ALL -> and(offset, firstWord, words, count, 0);
    }
  }

  @Override
  void orMembers(int firstWord, int count, long @Nullable [] words, long @Nullable [] inHeadline) {
    Objects.checkFromIndexSize(firstWord, count, wordCount(segmentSize));
    if (words != null) {
      decodeBits(offset + (long) firstWord * Long.BYTES, words, count);
    }
    if (inHeadline != null) {
      decodeBits(headlineOffset + (long) firstWord * Long.BYTES, inHeadline, count);
    }
  }

  private void decodeBits(long start, long[] words, int count) {
    MemorySegment memory = bytes.memory();
    int i = 0;
    for (; i < WORDS.loopBound(count); i += WORDS.length()) {
      long at = start + (long) i * Long.BYTES;
      LongVector.fromMemorySegment(WORDS, memory, at, ByteOrder.LITTLE_ENDIAN)
          .or(LongVector.fromArray(WORDS, words, i))
          .intoArray(words, i);
    }
    for (; i < count; i++) {
      words[i] |= bytes.longAt(start + (long) i * Long.BYTES);
    }
  }

  @Override
  int filter(int[] batch, int count, int invert) {
    return filter(offset, batch, count, invert);
  }

  @Override
  public void mark(int[] batch, int count, int[] marks, int mark) {
    long second = headline == Headline.SOME ? headlineOffset : offset;
    int inHeadline = hasHeadline() ? IN_HEADLINE : 0;
    if (PrefetchBatch.areScattered(batch, count, PrefetchBatch.LINE_BYTES * Byte.SIZE)) {
      PrefetchBatch.keep(load(batch, count, offset) + load(batch, count, second));
    }
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      marks[i] |= (-bytes.bitAt(offset, doc) & mark) | (bytes.bitAt(second, doc) & inHeadline);
    }
  }

  @Override
  int keepByHeadlineBits(int[] batch, int count) {
    return filter(headlineOffset, batch, count, 0);
  }

  @Override
  public int decodePostings(int from, int[] batch) {
    int count = decode(from, segmentSize, batch, batch.length);
    for (int i = 0; i < count; i++) {
      batch[i] = PostingList.posting(batch[i], headlineBit(batch[i]));
    }
    return count;
  }

  private void and(long bitmap, int firstWord, long[] words, int count, long flip) {
    Objects.checkFromIndexSize(firstWord, count, wordCount(segmentSize));
    long start = bitmap + (long) firstWord * Long.BYTES;
    int i = 0;
    for (; i < WORDS.loopBound(count); i += WORDS.length()) {
      long at = start + (long) i * Long.BYTES;
      LongVector.fromMemorySegment(WORDS, bytes.memory(), at, ByteOrder.LITTLE_ENDIAN)
          .lanewise(VectorOperators.XOR, flip)
          .and(LongVector.fromArray(WORDS, words, i))
          .intoArray(words, i);
    }
    for (; i < count; i++) {
      words[i] &= bytes.longAt(start + (long) i * Long.BYTES) ^ flip;
    }
  }

  private int filter(long bitmap, int[] batch, int count, int invert) {
    if (PrefetchBatch.areScattered(batch, count, PrefetchBatch.LINE_BYTES * Byte.SIZE)) {
      PrefetchBatch.keep(load(batch, count, bitmap));
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      batch[kept] = doc;
      kept += bytes.bitAt(bitmap, doc) ^ invert;
    }
    return kept;
  }

  /** Sets the bits of members that are in a headline, or of all if {@code anywhere} is 1. */
  private static void writeBitmap(
      SegmentOutput out, PostingList list, int segmentSize, int anywhere) throws IOException {
    int next = 0;
    for (int word = 0; word < wordCount(segmentSize); word++) {
      long bits = 0;
      for (; next < list.size() && list.doc(next) >>> 6 == word; next++) {
        long bit = PostingList.headlineBitOf(list.get(next)) | anywhere;
        bits |= bit << list.doc(next);
      }
      out.writeLowBytes(bits, Long.BYTES);
    }
  }

  private static int wordCount(int segmentSize) {
    return Math.ceilDiv(segmentSize, Long.SIZE);
  }
}

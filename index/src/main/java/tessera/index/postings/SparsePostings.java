package tessera.index.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.io.PrefetchBatch;
import tessera.index.io.SegmentOutput;

/**
 * A sorted array behind a directory. Bucket {@code doc >>> shift} holds a doc, and the shift is
 * such that a bucket nearly always fits one {@link VectorProbe}. So a probe is two loads, and the
 * cache misses of a batch overlap.
 *
 * <pre>
 * directory      u32 index of the first member of each bucket, and the size
 * members        the low 16 bits of each; or u32 each, in a list too thin for buckets of 65,536
 * headline bits  one for each member, filled out to a byte
 * </pre>
 */
public final class SparsePostings extends ListedPostings {
  private static final int WINDOW_SHIFT = Short.SIZE;

  /** With fewer members than this to a window, directory entries cost more than wide members. */
  private static final int MIN_MEMBERS_PER_WINDOW = 4;

  /** A long that is read from any bit on has at least so many. */
  private static final int BITS_PER_READ = Long.SIZE - Byte.SIZE;

  private static final int MIN_SIFTED = 2;

  // From so many probes on, with at most so many buckets to each, a BucketCopy pays.
  private static final int MIN_PROBES_OF_COPY = 48;
  private static final int BUCKETS_PER_PROBE_OF_COPY = 2;

  /** A list of up to so many cache lines is prefetched whole. */
  private static final int HEAD_LINES = 4;

  /** Probes that lie no more buckets apart than this, on average, read the list through. */
  private static final int BUCKETS_READ_THROUGH = 6;

  private static final int MIN_LOADED_AHEAD = 64;
  private static final int MEMBERS_PER_HEADLINE = 3;

  /** By then the processor is fetching ahead by itself. */
  private static final int MAX_LINES_AHEAD = 256;

  private final boolean wide;
  private final int shift;
  private final long membersOffset;

  /** The layout of a list, which follows from its size and the segment's. */
  private record Shape(int memberBytes, int shift, int bucketCount) {
    static Shape of(int size, int segmentSize) {
      boolean wide = size < MIN_MEMBERS_PER_WINDOW * bucketCount(segmentSize, WINDOW_SHIFT);
      int memberBytes = wide ? Integer.BYTES : Short.BYTES;
      // On average a bucket fills at most five eighths of a probe, which leaves room for chance.
      long maxMean = VectorProbe.BYTES / memberBytes * 5L / 8;
      long maxSpan = maxMean * segmentSize / size;
      int shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(maxSpan);
      shift = Math.min(shift, wide ? Integer.SIZE - 1 : WINDOW_SHIFT);
      return new Shape(memberBytes, shift, bucketCount(segmentSize, shift));
    }

    private static int bucketCount(int segmentSize, int shift) {
      return ((segmentSize - 1) >>> shift) + 1;
    }

    /** The directory and the members. */
    long bytesFor(int size) {
      return directoryBytes() + (long) size * memberBytes;
    }

    long directoryBytes() {
      return (bucketCount + 1L) * Integer.BYTES;
    }
  }

  SparsePostings(ListContext context, Address address) {
    Shape shape = Shape.of(address.size(), context.segmentSize());
    long membersBytes = shape.bytesFor(address.size());
    super(context, address, membersBytes, Math.ceilDiv(address.size(), Byte.SIZE));
    wide = shape.memberBytes() == Integer.BYTES;
    shift = shape.shift();
    membersOffset = offset + shape.directoryBytes();
  }

  static long membersBytes(int size, int segmentSize) {
    return Shape.of(size, segmentSize).bytesFor(size);
  }

  public static void write(
      SegmentOutput out, PostingList list, int segmentSize, boolean headlineBits)
      throws IOException {
    Shape shape = Shape.of(list.size(), segmentSize);
    writeDirectory(out, list, shape);
    writeFields(out, list, 1, Byte.SIZE * shape.memberBytes());
    if (headlineBits) {
      writeFields(out, list, 0, 1);
    }
  }

  private static void writeDirectory(SegmentOutput out, PostingList list, Shape shape)
      throws IOException {
    int index = 0;
    for (int bucket = 0; bucket <= shape.bucketCount(); bucket++) {
      index = list.countBelow((long) bucket << shape.shift(), index);
      out.writeLowBytes(index, Integer.BYTES);
    }
  }

  /** Writes so many bits of each posting, from one bit on, a long at a time. */
  private static void writeFields(SegmentOutput out, PostingList list, int firstBit, int width)
      throws IOException {
    long mask = (1L << width) - 1;
    int perLong = Long.SIZE / width;
    for (int from = 0; from < list.size(); from += perLong) {
      int count = Math.min(perLong, list.size() - from);
      long fields = 0;
      for (int i = 0; i < count; i++) {
        fields |= ((list.get(from + i) >>> firstBit) & mask) << (i * width);
      }
      out.writeLowBytes(fields, Math.ceilDiv(count * width, Byte.SIZE));
    }
  }

  @Override
  public int decode(int from, int to, int[] batch, int limit) {
    int most = loadAhead(from, to, limit);
    int first = countBelow(from);
    int count = most - first >= limit ? limit : Math.clamp(countBelow(to) - first, 0, limit);
    read(from, first, batch, count);
    return count;
  }

  /** Loads about so many members of a range, and returns an index that is not past its end. */
  private int loadAhead(int from, int to, int count) {
    int least = bucketStart(Math.min(from, segmentSize - 1) >>> shift);
    int most = to >= segmentSize ? size : bucketStart(to >>> shift);
    if (!wide && most - least > MIN_LOADED_AHEAD) {
      long start = membersOffset + 2L * least;
      PrefetchBatch.keep(loadLines(start, start + 2L * Math.min(most - least, count)));
    }
    return most;
  }

  @Override
  int decodeByHeadlineBits(int from, int to, int[] batch, int limit) {
    var _ = loadAhead(from, to, MEMBERS_PER_HEADLINE * limit);
    int end = countBelow(to);
    int count = 0;
    for (int index = countBelow(from), window = from >>> WINDOW_SHIFT; index < end; ) {
      int windowEnd = wide ? end : Math.min(end, countBelowWindow(window + 1));
      int base = wide ? 0 : window++ << WINDOW_SHIFT;
      for (; index < windowEnd; index = Math.min(windowEnd, index + Integer.SIZE)) {
        long bits = bytes.longAt(headlineOffset + (index >>> 3)) >>> (index & 7);
        bits &= (1L << Math.min(Integer.SIZE, windowEnd - index)) - 1;
        for (; bits != 0; bits &= bits - 1) {
          batch[count++] = base | member(index + Long.numberOfTrailingZeros(bits));
          if (count == limit) {
            return count;
          }
        }
      }
    }
    return count;
  }

  @Override
  void orMembers(int firstWord, int count, long @Nullable [] words, long @Nullable [] inHeadline) {
    int from = firstWord << 6;
    int end = countBelow((int) Math.min(segmentSize, (long) (firstWord + count) << 6));
    for (int index = countBelow(from), window = from >>> WINDOW_SHIFT; index < end; window++) {
      int windowEnd = wide ? end : Math.min(end, countBelowWindow(window + 1));
      int base = (wide ? 0 : window << WINDOW_SHIFT) - from;
      if (words != null) {
        decodeBits(index, windowEnd, base, words);
      }
      if (inHeadline != null) {
        decodeHeadlineBits(index, windowEnd, base, inHeadline);
      }
      index = windowEnd;
    }
  }

  /** For each member between two indexes, sets the bit at the base plus that member. */
  private void decodeBits(int first, int end, int base, long[] words) {
    // Neighbours often share a word, and each would wait for the other's store.
    int half = wide ? 0 : (end - first) / 8 * 4;
    for (int index = first; index < first + half; index += 4) {
      long four = bytes.longAt(membersOffset + (long) index * Short.BYTES);
      long later = bytes.longAt(membersOffset + (long) (index + half) * Short.BYTES);
      for (int shift = 0; shift < Long.SIZE; shift += Short.SIZE) {
        setBit(base + (char) (four >>> shift), words);
        setBit(base + (char) (later >>> shift), words);
      }
    }
    for (int index = first + 2 * half; index < end; index++) {
      setBit(base + member(index), words);
    }
  }

  private void decodeHeadlineBits(int first, int end, int base, long[] words) {
    for (int index = first; index < end; index += BITS_PER_READ) {
      long bits = bytes.longAt(headlineOffset + (index >>> 3)) >>> (index & 7);
      bits &= (1L << Math.min(BITS_PER_READ, end - index)) - 1;
      for (; bits != 0; bits &= bits - 1) {
        setBit(base + member(index + Long.numberOfTrailingZeros(bits)), words);
      }
    }
  }

  private static void setBit(int bit, long[] words) {
    words[bit >>> 6] |= 1L << bit;
  }

  @Override
  public int load(int[] batch, int count, int link, boolean inHeadline) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int start = bucketStart(batch[i] >>> shift);
      sum += link == 0 ? start : loadMembers(start);
      if (link > 0 && inHeadline && headline == Headline.SOME) {
        sum += bytes.byteAt(headlineOffset + (start >>> 3));
      }
    }
    return sum;
  }

  @Override
  public int loadFrom(int doc, int link) {
    int start = bucketStart(doc >>> shift);
    return link == 0 ? start : loadMembers(start);
  }

  @Override
  public int loadFor(int probes) {
    return isReadThrough(segmentSize >>> shift, probes) ? loadLines(offset, headlineOffset) : 0;
  }

  @Override
  public int loadRange(int from, int to, int maxLines) {
    int memberShift = wide ? 2 : 1;
    long directory = offset + (long) (from >>> shift) * Integer.BYTES;
    long directoryEnd = offset + (long) ((to - 1) >>> shift) * Integer.BYTES;
    long start = membersOffset + ((long) bucketStart(from >>> shift) << memberShift);
    long end = membersOffset + ((long) bucketStart(((to - 1) >>> shift) + 1) << memberShift);
    long most = (long) maxLines * PrefetchBatch.LINE_BYTES;
    return loadLines(directory, Math.min(directoryEnd, directory + most))
        + loadLines(start, Math.min(end, start + most));
  }

  @Override
  public int loadHead() {
    int sum = 0;
    for (int line = 0; line < HEAD_LINES; line++) {
      sum += bytes.byteAt(Math.min(offset + (long) line * PrefetchBatch.LINE_BYTES, endOffset - 1));
    }
    return sum;
  }

  @Override
  int filter(int[] batch, int count, int invert) {
    if (wide || invert == 1) {
      loadBuckets(batch, count);
      return filterExactly(batch, count, invert);
    }
    return filterExactly(batch, count < MIN_SIFTED ? count : sift(batch, count), 0);
  }

  /** Keeps the members, and a few others. */
  private int sift(int[] batch, int count) {
    if (count >= MIN_PROBES_OF_COPY) {
      int least = batch[0];
      int most = batch[0];
      for (int i = 0; i < count; i++) {
        least = Math.min(least, batch[i]);
        most = Math.max(most, batch[i]);
      }
      int first = least >>> shift;
      int buckets = (most >>> shift) + 1 - first;
      BucketCopy copy = BucketCopy.ofThisThread();
      long entry = offset + (long) first * Integer.BYTES;
      if (buckets <= BUCKETS_PER_PROBE_OF_COPY * count
          && copy.fill(bytes.memory(), entry, buckets, membersOffset)) {
        return copy.sift(batch, count, shift, first);
      }
    }
    loadBuckets(batch, count);
    return siftInPlace(batch, count);
  }

  private int filterExactly(int[] batch, int count, int invert) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      batch[kept] = doc;
      kept += (~indexOf(doc) >>> (Integer.SIZE - 1)) ^ invert;
    }
    return kept;
  }

  /**
   * Keeps the docs that a probe finds anywhere, and those whose bucket is too long for one. The
   * searches that run it for long find little. Settling the finds within it halves its speed.
   */
  private int siftInPlace(int[] batch, int count) {
    MemorySegment memory = bytes.memory();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      long bounds = memory.get(CheckedBytes.U64, offset + (long) (doc >>> shift) * Integer.BYTES);
      int length = (int) (bounds >>> Integer.SIZE) - (int) bounds;
      if (length > VectorProbe.SHORTS
          || VectorProbe.hasShort(memory, membersOffset + 2L * (int) bounds, (short) doc)) {
        batch[kept++] = doc;
      }
    }
    return kept;
  }

  @Override
  int keepByHeadlineBits(int[] batch, int count) {
    loadWithHeadlineBits(batch, count);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      int index = indexOf(doc);
      batch[kept] = doc;
      kept += index < 0 ? 0 : bytes.bitAt(headlineOffset, index);
    }
    return kept;
  }

  @Override
  public void mark(int[] batch, int count, int[] marks, int mark) {
    loadWithHeadlineBits(batch, count);
    // A list without headline bits reads others in their place, and ignores them.
    long bits = headline == Headline.SOME ? headlineOffset : offset;
    int byBit = headline == Headline.SOME ? IN_HEADLINE : 0;
    int always = headline == Headline.ALL ? mark | IN_HEADLINE : mark;
    boolean isDone = !wide && markNarrow(batch, count, marks, always, bits, byBit);
    for (int i = 0; !isDone && i < count; i++) {
      int bucket = batch[i] >>> shift;
      if (wide || bucketStart(bucket + 1) - bucketStart(bucket) > VectorProbe.SHORTS) {
        int index = indexOf(batch[i]);
        marks[i] |= index < 0 ? 0 : always | (bytes.bitAt(bits, index) & byBit);
      }
    }
  }

  @Override
  void markByReading(int from, int to, DocMarks marks, int mark) {
    int first = countBelow(from);
    int end = Math.min(size, countBelow(to));
    int sum = headline == Headline.SOME ? loadHeadlineBits(first, end) : 0;
    if (!wide && end - first > MIN_LOADED_AHEAD) {
      sum += loadLines(membersOffset + 2L * first, membersOffset + 2L * end);
    }
    PrefetchBatch.keep(sum);
    int window = from >>> WINDOW_SHIFT;
    int windowEnd = wide ? end : countBelowWindow(window + 1);
    int[] likely = marks.members;
    boolean hasTable = marks.expect(end - first);
    for (int start = first; start < end; start += likely.length) {
      int count = Math.min(end - start, likely.length);
      if (hasTable) {
        count = decodeLikely(start, start + count, marks, likely);
      }
      for (int i = 0; i < count; i++) {
        int index = hasTable ? likely[i] : start + i;
        while (index >= windowEnd) {
          windowEnd = countBelowWindow(++window + 1);
        }
        marks.add((wide ? 0 : window << WINDOW_SHIFT) | member(index), mark | headlineBit(index));
      }
    }
  }

  /** Writes the indexes of those members between two that may be among the docs. */
  private int decodeLikely(int first, int end, DocMarks marks, int[] likely) {
    int count = 0;
    int index = first;
    for (; !wide && index + 4 <= end; index += 4) {
      long four = bytes.longAt(membersOffset + (long) index * Short.BYTES);
      for (int i = 0; i < 4; i++) {
        likely[count] = index + i;
        count += marks.mayHave((int) (four >>> (Short.SIZE * i)));
      }
    }
    for (; index < end; index++) {
      likely[count] = index;
      count += marks.mayHave(member(index));
    }
    return count;
  }

  /** A loop with no call. Returns false if some bucket was too long for its probe. */
  private boolean markNarrow(
      int[] batch, int count, int[] marks, int always, long bits, int byBit) {
    MemorySegment memory = bytes.memory();
    int room = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      long bounds = memory.get(CheckedBytes.U64, offset + (long) (doc >>> shift) * Integer.BYTES);
      int start = (int) bounds;
      int length = (int) (bounds >>> Integer.SIZE) - start;
      int lane =
          Long.numberOfTrailingZeros(
              VectorProbe.findShort(memory, membersOffset + 2L * start, (short) doc));
      int bit = (int) (memory.get(CheckedBytes.U64, bits + (start >>> 3)) >>> ((start & 7) + lane));
      marks[i] |=
          ((lane - Math.min(length, VectorProbe.SHORTS)) >> (Integer.SIZE - 1))
              & (always | (bit & byBit));
      room |= VectorProbe.SHORTS - length;
    }
    return room >= 0;
  }

  @Override
  public int decodePostings(int from, int[] batch) {
    int first = countBelow(from);
    int count = Math.min(size - first, batch.length);
    read(from, first, batch, count);
    for (int i = 0; i < count; i++) {
      batch[i] = PostingList.posting(batch[i], headlineBit(first + i));
    }
    return count;
  }

  /** Reads {@code count} members from index {@code first}, none of which is below {@code from}. */
  private void read(int from, int first, int[] batch, int count) {
    if (wide) {
      for (int i = 0; i < count; i++) {
        batch[i] = member(first + i);
      }
      return;
    }
    long start = membersOffset + (long) first * Short.BYTES;
    int window = from >>> WINDOW_SHIFT;
    MemorySegment memory = bytes.memory();
    // Most windows have few members, and a loop for each would be mispredicted as it ended.
    for (int i = 0; i < count; ) {
      int end = countBelowWindow(window + 1) - first;
      if (i + VectorProbe.SHORTS <= batch.length) {
        VectorProbe.widen(memory, start + 2L * i, window << WINDOW_SHIFT, batch, i);
        i = Math.min(end, i + VectorProbe.SHORTS);
      } else {
        batch[i] = (window << WINDOW_SHIFT) | member(first + i);
        i = Math.min(end, i + 1);
      }
      window += ~(i - end) >>> (Integer.SIZE - 1);
    }
  }

  /**
   * A probe is too many instructions for the misses of more than a few to overlap: see {@link
   * PrefetchBatch}.
   */
  private void loadBuckets(int[] batch, int count) {
    if (count < 2) {
      return;
    }
    int first = batch[0] >>> shift;
    int last = batch[count - 1] >>> shift;
    PrefetchBatch.keep(
        first <= last && isReadThrough(last - first, count)
            ? loadThrough(first, last + 1)
            : load(batch, count, 1, false));
  }

  private void loadWithHeadlineBits(int[] batch, int count) {
    if (count < 2) {
      return;
    }
    int first = batch[0] >>> shift;
    int last = batch[count - 1] >>> shift;
    if (first > last || last - first > Math.min(count, MAX_LINES_AHEAD)) {
      PrefetchBatch.keep(load(batch, count, 1, true));
    } else if (headline == Headline.SOME) {
      PrefetchBatch.keep(
          loadThrough(first, last + 1)
              + loadHeadlineBits(bucketStart(first), bucketStart(last + 1)));
    } else {
      PrefetchBatch.keep(loadThrough(first, last + 1));
    }
  }

  /** Whether so many probes read most lines of so many buckets. */
  private static boolean isReadThrough(int buckets, int count) {
    return buckets < BUCKETS_READ_THROUGH * count;
  }

  /** The processor would fetch lines ahead by itself, but only after it had waited for several. */
  private int loadThrough(int firstBucket, int endBucket) {
    long directory = offset + (long) firstBucket * Integer.BYTES;
    int memberShift = wide ? 2 : 1;
    long start = membersOffset + ((long) bucketStart(firstBucket) << memberShift);
    long end = membersOffset + ((long) bucketStart(endBucket) << memberShift);
    return loadLines(directory, offset + (long) endBucket * Integer.BYTES) + loadLines(start, end);
  }

  /** Those of the members between two indexes. */
  private int loadHeadlineBits(int first, int end) {
    return loadLines(headlineOffset + (first >>> 3), headlineOffset + (end >>> 3));
  }

  private int loadLines(long start, long end) {
    int sum = bytes.byteAt(end);
    int lines =
        (int) Math.min(MAX_LINES_AHEAD, Math.ceilDiv(end - start, PrefetchBatch.LINE_BYTES));
    for (int line = 0; line < lines; line++) {
      sum += bytes.byteAt(start + (long) line * PrefetchBatch.LINE_BYTES);
    }
    return sum;
  }

  /** The index of a member, or -1. */
  private int indexOf(int doc) {
    long bounds = bytes.longAt(offset + (long) (doc >>> shift) * Integer.BYTES);
    int start = (int) bounds;
    int length = (int) (bounds >>> Integer.SIZE) - start;
    if (length > (wide ? VectorProbe.INTS : VectorProbe.SHORTS)) {
      int index = countBelow(doc);
      return index < start + length && member(index) == asMember(doc) ? index : -1;
    }
    // Lanes past the bucket hold other bytes, so a match there counts for nothing.
    long equal =
        wide
            ? VectorProbe.findInt(bytes.memory(), membersOffset + 4L * start, doc)
            : VectorProbe.findShort(bytes.memory(), membersOffset + 2L * start, (short) doc);
    int lane = Long.numberOfTrailingZeros(equal);
    return (start + lane) | ~((lane - length) >> (Integer.SIZE - 1));
  }

  /** How many members are below the doc. */
  private int countBelow(int doc) {
    if (doc <= 0 || doc >= segmentSize) {
      return doc <= 0 ? 0 : size;
    }
    int low = bucketStart(doc >>> shift);
    int high = doc >>> shift << shift == doc ? low : bucketStart((doc >>> shift) + 1);
    if (!wide && low < high && high - low <= VectorProbe.SHORTS) {
      long bucket = membersOffset + 2L * low;
      return Math.min(
          high, low + VectorProbe.countShortsBelow(bytes.memory(), bucket, (short) doc));
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (member(middle) < asMember(doc)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int countBelowWindow(int window) {
    int doc = window << WINDOW_SHIFT;
    return doc >= segmentSize ? size : bucketStart(doc >>> shift);
  }

  /** Loads the lines of a probe that starts at this index. */
  private int loadMembers(int index) {
    long start = membersOffset + ((long) index << (wide ? 2 : 1));
    return bytes.byteAt(start) + bytes.byteAt(start + VectorProbe.BYTES - 1);
  }

  private int bucketStart(int bucket) {
    return bytes.intAt(offset + (long) bucket * Integer.BYTES);
  }

  private int member(int index) {
    return wide
        ? bytes.intAt(membersOffset + (long) index * Integer.BYTES)
        : bytes.shortAt(membersOffset + (long) index * Short.BYTES);
  }

  private int asMember(int doc) {
    return wide ? doc : (char) doc;
  }
}

package tessera.index.postings;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.LSBRadixSorter;
import org.jspecify.annotations.Nullable;
import tessera.index.io.SegmentOutput;

/**
 * Merges lists of a segment into one, which is laid out as the segment's own are, in memory that
 * lasts as long as the segment.
 */
public final class MergedPostings {
  private static final int MIN_DENSE_SHARE = 10;

  // Sorting fewer postings than these is quicker than passing over a bitmap of the segment.
  private static final int MIN_BITMAP_SHARE = 16;
  private static final int MAX_SORTED = 1 << 17;

  private static final long EVEN_BITS = 0x5555_5555_5555_5555L;

  private final ListContext context;

  /** A bit for each possible {@linkplain PostingList posting}, unless they are few. */
  private final long[] postings;

  /** Those few, as they were added. */
  private final IntsRefBuilder few = new IntsRefBuilder();

  /** Takes about how many postings will be added. */
  public MergedPostings(ListContext context, long count) {
    this.context = context;
    boolean areFew = count <= MAX_SORTED && count * MIN_BITMAP_SHARE < context.segmentSize();
    postings = new long[areFew ? 0 : 2 * Math.ceilDiv(context.segmentSize(), Long.SIZE)];
    few.grow(areFew ? (int) count : 0);
  }

  /** Whether a list of so many members is smaller as a bitmap, headline bits included. */
  public static boolean isDense(long size, int segmentSize) {
    return size * MIN_DENSE_SHARE >= segmentSize;
  }

  /** About the most that a merged list of so many members takes. */
  public static long bytesFor(long size, int segmentSize) {
    return isDense(size, segmentSize) ? segmentSize / 4 : 5 * size / 2;
  }

  public void add(int[] more, int count) {
    if (postings.length == 0) {
      few.grow(few.length() + count);
      System.arraycopy(more, 0, few.ints(), few.length(), count);
      few.setLength(few.length() + count);
      return;
    }
    for (int i = 0; i < count; i++) {
      postings[more[i] >>> 6] |= 1L << more[i];
    }
  }

  /** Returns null if the node has no memory to spare. At least one posting has been added. */
  public @Nullable Postings finish() {
    int size = sortFew();
    for (long pairs : postings) {
      size += Long.bitCount((pairs | (pairs >>> 1)) & EVEN_BITS);
    }
    boolean dense = postings.length > 0 && isDense(size, context.segmentSize());
    byte[] encoded = encode(size, dense);
    MemorySegment memory = context.bytes().takeMemory(encoded.length);
    if (memory == null) {
      return null;
    }
    memory.copyFrom(MemorySegment.ofArray(encoded));
    ListContext own = context.over(memory);
    var address =
        new ListedPostings.Address(size, ListedPostings.Headline.SOME, SegmentOutput.HEADER_BYTES);
    return dense ? new DensePostings(own, address) : new SparsePostings(own, address);
  }

  /** Leaves one posting for each doc, which is that in a headline if it has both. */
  private int sortFew() {
    int[] all = few.ints();
    int bits = Integer.SIZE + 1 - Integer.numberOfLeadingZeros(context.segmentSize());
    new LSBRadixSorter().sort(bits, all, few.length());
    int size = 0;
    for (int i = 0, last = -1; i < few.length(); i++) {
      size += PostingList.docOf(all[i]) == last ? 0 : 1;
      last = PostingList.docOf(all[i]);
      all[size - 1] = all[i];
    }
    few.setLength(size);
    return size;
  }

  private byte[] encode(int size, boolean dense) {
    var bytes = new ByteArrayOutputStream((int) bytesFor(size, context.segmentSize()) + 256);
    try (Arena scratch = Arena.ofConfined()) {
      SegmentOutput out = new SegmentOutput(bytes, context.bytes().version(), scratch);
      if (dense) {
        writeBitmaps(out);
      } else {
        SparsePostings.write(out, listed(size, scratch), context.segmentSize(), true);
      }
      out.finish();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes.toByteArray();
  }

  private void writeBitmaps(SegmentOutput out) throws IOException {
    for (int i = 0; i < postings.length; i++) {
      out.writeLowBytes(Long.compress(postings[i] | (postings[i] >>> 1), EVEN_BITS), Integer.BYTES);
    }
    for (int i = 0; i < postings.length; i++) {
      out.writeLowBytes(Long.compress(postings[i] >>> 1, EVEN_BITS), Integer.BYTES);
    }
  }

  private PostingList listed(int size, Arena scratch) {
    PostingList list = new PostingList(size, scratch);
    list.addAll(few.ints(), few.length());
    for (int i = 0; i < postings.length; i++) {
      // A doc that has one word in its headline and another outside counts as in the headline.
      long pairs = postings[i] & ~((postings[i] >>> 1) & EVEN_BITS);
      for (; pairs != 0; pairs &= pairs - 1) {
        list.add((i << 6) + Long.numberOfTrailingZeros(pairs));
      }
    }
    return list;
  }
}

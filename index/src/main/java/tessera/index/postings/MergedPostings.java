package tessera.index.postings;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import tessera.index.io.SegmentOutput;

/**
 * Merges lists of a segment into one, which is laid out as the segment's own are, in memory that
 * lasts as long as the segment.
 */
public final class MergedPostings {
  private static final int MIN_DENSE_SHARE = 10;
  private static final long EVEN_BITS = 0x5555_5555_5555_5555L;

  private final ListContext context;

  /** A bit for each possible {@linkplain PostingList posting}. */
  private final long[] postings;

  public MergedPostings(ListContext context) {
    this.context = context;
    postings = new long[2 * Math.ceilDiv(context.segmentSize(), Long.SIZE)];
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
    for (int i = 0; i < count; i++) {
      postings[more[i] >>> 6] |= 1L << more[i];
    }
  }

  /** Returns null if the node has no memory to spare. At least one posting has been added. */
  public @Nullable Postings finish() {
    int size = 0;
    for (long pairs : postings) {
      size += Long.bitCount((pairs | (pairs >>> 1)) & EVEN_BITS);
    }
    boolean dense = isDense(size, context.segmentSize());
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

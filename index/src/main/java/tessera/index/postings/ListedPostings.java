package tessera.index.postings;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.io.BlockBatch;
import tessera.index.io.CheckedBytes;

/**
 * A list outside the dictionary, as {@link tessera.index.write.PostingsWriter} lays it out. Its
 * members and headline bits are verified as it opens, so that its loops check nothing.
 */
public abstract sealed class ListedPostings extends Postings permits DensePostings, SparsePostings {
  public static final int SIZE_SHIFT = 2;

  /** Which members have the word in a headline field. Only {@link #SOME} needs bits. */
  public enum Headline {
    NONE(0),
    SOME(1),
    ALL(2),
    /** None, since the term is no word. */
    KEYWORD(3);

    private static final List<Headline> BY_CODE = List.of(values());

    private final int code;

    Headline(int code) {
      this.code = code;
    }

    public int code() {
      return code;
    }
  }

  final CheckedBytes bytes;
  final int segmentSize;
  final int size;
  final Headline headline;
  final long offset;
  final long headlineOffset;
  final long endOffset;

  /** Where a list is and what it holds. */
  record Address(int size, Headline headline, long offset) {}

  ListedPostings(ListContext context, Address address, long membersBytes, long headlineBytes) {

    bytes = context.bytes();
    segmentSize = context.segmentSize();
    size = address.size();
    headline = address.headline();
    offset = address.offset();
    headlineOffset = offset + membersBytes;
    endOffset = headlineOffset + (headline == Headline.SOME ? headlineBytes : 0);
    bytes.require(offset, endOffset - offset);
  }

  public static Postings open(long sizeAndHeadline, long offset, ListContext context) {
    Address address =
        new Address((int) (sizeAndHeadline >>> SIZE_SHIFT), headlineOf(sizeAndHeadline), offset);
    return DensePostings.suits(address.size(), context.segmentSize())
        ? new DensePostings(context, address)
        : new SparsePostings(context, address);
  }

  /** Adds the bytes that {@link #open} will require. */
  public static void expect(long sizeAndHeadline, long offset, ListContext context, BlockBatch to) {
    int size = (int) (sizeAndHeadline >>> SIZE_SHIFT);
    int segmentSize = context.segmentSize();
    boolean dense = DensePostings.suits(size, segmentSize);
    long membersBytes =
        dense
            ? DensePostings.bitmapBytes(segmentSize)
            : SparsePostings.membersBytes(size, segmentSize);
    long headlineBytes = dense ? membersBytes : Math.ceilDiv(size, Byte.SIZE);
    boolean hasBits = headlineOf(sizeAndHeadline) == Headline.SOME;
    to.add(context.bytes(), offset, membersBytes + (hasBits ? headlineBytes : 0));
  }

  private static Headline headlineOf(long sizeAndHeadline) {
    return Headline.BY_CODE.get((int) sizeAndHeadline & ((1 << SIZE_SHIFT) - 1));
  }

  @Override
  public final void requireAgain() {
    bytes.require(offset, endOffset - offset);
  }

  @Override
  public final int size() {
    return size;
  }

  @Override
  public final long addressIn(CheckedBytes segment) {
    return segment.equals(bytes) ? offset : NO_ADDRESS;
  }

  @Override
  public final boolean hasHeadline() {
    return headline == Headline.SOME || headline == Headline.ALL;
  }

  @Override
  public final boolean isAllInHeadline() {
    return headline == Headline.ALL;
  }

  @Override
  public final int keepHeadline(int[] batch, int count) {
    return switch (headline) {
      case NONE, KEYWORD -> 0;
      case SOME -> keepByHeadlineBits(batch, count);
      case ALL -> keep(batch, count);
    };
  }

  @Override
  public final int decodeHeadline(int from, int to, int[] batch, int limit) {
    return switch (headline) {
      case NONE, KEYWORD -> 0;
      case SOME -> decodeByHeadlineBits(from, to, batch, limit);
      case ALL -> decode(from, to, batch, limit);
    };
  }

  @Override
  public final void orWords(
      int firstWord, int count, long @Nullable [] words, long @Nullable [] inHeadline) {
    if (words != null || headline == Headline.SOME) {
      orMembers(firstWord, count, words, headline == Headline.SOME ? inHeadline : null);
    }
    if (inHeadline != null && headline == Headline.ALL) {
      orMembers(firstWord, count, inHeadline, null);
    }
  }

  /** As {@link #orWords}, going by the headline bits. */
  abstract void orMembers(
      int firstWord, int count, long @Nullable [] words, long @Nullable [] inHeadline);

  abstract int decodeByHeadlineBits(int from, int to, int[] batch, int limit);

  abstract int keepByHeadlineBits(int[] batch, int count);

  /** The headline bit of a member, given where it would be among the headline bits. */
  final int headlineBit(int index) {
    if (headline == Headline.SOME) {
      return bytes.bitAt(headlineOffset, index);
    }
    return headline == Headline.ALL ? 1 : 0;
  }
}

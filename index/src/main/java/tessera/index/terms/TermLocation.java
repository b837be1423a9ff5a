package tessera.index.terms;

import org.jspecify.annotations.Nullable;
import tessera.index.io.BlockBatch;
import tessera.index.io.Varints;
import tessera.index.postings.InlinePostings;
import tessera.index.postings.ListContext;
import tessera.index.postings.ListedPostings;
import tessera.index.postings.Postings;

/**
 * What looking up a term in one segment came to, as a long that can be kept. From the low end:
 *
 * <pre>
 * 0  nothing more if it is not known; or 1 if the term is absent
 * 1  the term's only posting
 * 2  the tag of its entry, in 8 bits; the offset of what follows that
 * 3  its list's size and headline code, in 27 bits; the list's offset
 * </pre>
 */
public final class TermLocation {
  public static final long UNKNOWN = 0;
  public static final long ABSENT = 4;

  private static final int KIND_BITS = 2;
  private static final int KIND_MASK = (1 << KIND_BITS) - 1;
  private static final int SINGLE = 1;
  private static final int ENTRY = 2;
  private static final int LIST = 3;
  private static final int ENTRY_SHIFT = KIND_BITS + Byte.SIZE;
  private static final int SIZE_BITS = 27;
  private static final int LIST_SHIFT = KIND_BITS + SIZE_BITS;

  private TermLocation() {}

  /** Of the entry with this tag, given a reader of what follows that. */
  static long of(long tag, Varints.Reader payload) {
    if ((tag & TermDictionary.SINGLE) != 0) {
      return ((tag >>> 1) << KIND_BITS) | SINGLE;
    }
    long start = payload.offset();
    if ((tag & TermDictionary.EXTERNAL) != 0) {
      long sizeAndHeadline = payload.nextLong();
      long offset = payload.nextLong();
      if (sizeAndHeadline >>> SIZE_BITS == 0 && offset >>> (Long.SIZE - LIST_SHIFT) == 0) {
        return (offset << LIST_SHIFT) | (sizeAndHeadline << KIND_BITS) | LIST;
      }
    }
    return (start << ENTRY_SHIFT) | ((tag & 0xFF) << KIND_BITS) | ENTRY;
  }

  public static boolean isPresent(long location) {
    return (location & KIND_MASK) != 0;
  }

  /** About how many docs have the term. */
  public static int likelySize(long location) {
    return switch ((int) location & KIND_MASK) {
      case LIST -> (int) (sizeAndHeadline(location) >>> ListedPostings.SIZE_SHIFT);
      case ENTRY -> isExternal(location) ? 1 << SIZE_BITS : InlinePostings.MAX_SIZE / 2;
      default -> (int) location & SINGLE;
    };
  }

  /** The offset that {@link #open} reads, or 0 if it reads none. */
  public static long entryOffset(long location) {
    return (location & KIND_MASK) == ENTRY ? location >>> ENTRY_SHIFT : 0;
  }

  /** Null unless the term is present. */
  public static @Nullable Postings open(long location, ListContext context) {
    return switch ((int) location & KIND_MASK) {
      case LIST -> ListedPostings.open(sizeAndHeadline(location), location >>> LIST_SHIFT, context);
      case ENTRY -> openEntry(location, context);
      case SINGLE -> InlinePostings.single((int) (location >>> KIND_BITS));
      default -> null;
    };
  }

  /** Adds the list that {@link #open} will require, if it lies outside the dictionary. */
  public static void expect(long location, ListContext context, BlockBatch to) {
    if ((location & KIND_MASK) == LIST) {
      ListedPostings.expect(sizeAndHeadline(location), location >>> LIST_SHIFT, context, to);
    }
  }

  private static Postings openEntry(long location, ListContext context) {
    Varints.Reader payload = new Varints.Reader(context.bytes(), location >>> ENTRY_SHIFT);
    long length = ((location >>> KIND_BITS) & 0xFF) >>> TermDictionary.LENGTH_SHIFT;
    // The location may have been found by an earlier search.
    context.bytes().require(payload.offset(), length);
    return isExternal(location)
        ? ListedPostings.open(payload.nextLong(), payload.nextLong(), context)
        : InlinePostings.open(payload, payload.offset() + length);
  }

  private static boolean isExternal(long entry) {
    return ((entry >>> KIND_BITS) & TermDictionary.EXTERNAL) != 0;
  }

  private static long sizeAndHeadline(long list) {
    return (list >>> KIND_BITS) & ((1 << SIZE_BITS) - 1);
  }
}

package tessera.index.postings;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Packed;
import tessera.index.schema.Field;

/**
 * The first docs of a list in order of one numeric field: by value, those without one last, ties by
 * doc. Every doc of the list that is not here comes after all of these.
 */
public final class SortedPrefix {
  static final int MAX_SIZE = 16_384;

  /** A shorter list is scanned, as a search must anyway do to count to 1,000. */
  private static final int MIN_LIST_SIZE = 1_024;

  /** Shoppers sort whole aisles, and a listing has few keywords, so their short lists pay too. */
  private static final int MIN_KEYWORD_LIST_SIZE = 128;

  private static final int MIN_SIZE = 16;

  /**
   * A search with 1,000 matches in the list finds about 31 in this share of it: enough for a page.
   */
  private static final int SHARE = 32;

  private final Packed docs;
  private final int size;

  private SortedPrefix(Packed docs, int size) {
    this.docs = docs;
    this.size = size;
  }

  /**
   * Opens one of the prefixes that {@link tessera.index.write.SortedPrefixWriter} wrote at the
   * offset, if it did.
   */
  public static @Nullable SortedPrefix open(
      ListContext context, long offset, int size, Field field, boolean descending) {
    int index = context.orders().indexOf(field, descending);
    if (size == 0 || index < 0) {
      return null;
    }
    int width = Packed.widthFor(context.segmentSize() - 1);
    long start = offset + (long) index * Math.ceilDiv(size * width, Byte.SIZE);
    return new SortedPrefix(new Packed(context.bytes(), start, width), size);
  }

  /** How many entries each prefix of a list has; 0 if it has none. */
  public static int sizeFor(int listSize, boolean ofKeyword) {
    int least = ofKeyword ? MIN_KEYWORD_LIST_SIZE : MIN_LIST_SIZE;
    return listSize < least ? 0 : Math.clamp(listSize / SHARE, MIN_SIZE, MAX_SIZE);
  }

  public int size() {
    return size;
  }

  /** Writes entries [from, from + count), which must exist, to the start of the batch. */
  public void read(int from, int[] batch, int count) {
    Objects.checkFromIndexSize(from, count, size);
    docs.read(from, batch, 0, count);
  }
}

package tessera.index.search.facet;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.index.io.OffHeapInts;
import tessera.index.schema.Field;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;

/**
 * Remembers the {@link ValueTable}'s id for those ordinals of one segment's field that facets have
 * met. It starts as zeroed memory, so a new segment costs a search only the values that it counts.
 *
 * <p>An entry holds an id under a tag that names the table. So nothing is cleared when the table is
 * replaced, and a search that still uses the old one misleads nobody by what it writes.
 */
final class OrdinalMap {
  private static final SegmentCache.Key<Shelf> KEY = new SegmentCache.Key<>();
  private static final int MAX_TAG = -1 >>> ValueTable.ID_BITS;
  private static final int UNKNOWN = -1;

  /** Remembers nothing. */
  private static final OrdinalMap NONE = new OrdinalMap(null, Long.MAX_VALUE);

  /** The maps of one segment, by field. */
  private static final class Shelf {
    volatile @Nullable OrdinalMap[] maps = {};

    @Nullable OrdinalMap find(Field field, long serial) {
      @Nullable OrdinalMap[] known = maps;
      OrdinalMap map = field.ordinal() < known.length ? known[field.ordinal()] : null;
      return map != null && serial - map.firstSerial < MAX_TAG ? map : null;
    }

    synchronized OrdinalMap add(Segment segment, Field field, long serial) {
      OrdinalMap map = find(field, serial);
      if (map != null) {
        return map;
      }
      long sizeBytes = (long) segment.keywords(field).valueCount() * Integer.BYTES;
      MemorySegment memory = segment.bytes().takeMemory(sizeBytes);
      if (memory == null) {
        return NONE;
      }
      map = new OrdinalMap(new OffHeapInts(memory), serial);
      @Nullable OrdinalMap[] more = Arrays.copyOf(maps, Math.max(maps.length, field.ordinal() + 1));
      more[field.ordinal()] = map;
      maps = more;
      return map;
    }
  }

  private final @Nullable OffHeapInts entries;

  /** The serial of the table whose tag is 1. */
  private final long firstSerial;

  private OrdinalMap(@Nullable OffHeapInts entries, long firstSerial) {
    this.entries = entries;
    this.firstSerial = firstSerial;
  }

  /** It remembers nothing if the reader does not last, or the table is not shared. */
  static OrdinalMap of(Segment segment, Field field, ValueTable table) {
    if (!table.isShared() || !segment.bytes().isLasting()) {
      return NONE;
    }
    Shelf shelf = segment.cache().get(KEY, Shelf::new);
    OrdinalMap map = shelf.find(field, table.serial);
    map = map == null ? shelf.add(segment, field, table.serial) : map;
    return table.serial >= map.firstSerial ? map : NONE;
  }

  static boolean isKnown(int id) {
    return id >>> ValueTable.ID_BITS == 0;
  }

  /**
   * Sets {@code ids[i]} for {@code ordinals[i]}, for a range of i, and returns whether they are all
   * {@linkplain #isKnown known}.
   */
  boolean get(int[] ordinals, int from, int to, int[] ids, ValueTable table) {
    if (entries == null) {
      Arrays.fill(ids, from, to, UNKNOWN);
      return from == to;
    }
    int tag = tagOf(table);
    int any = 0;
    for (int i = from; i < to; i++) {
      ids[i] = entries.get(ordinals[i]) ^ tag;
      any |= ids[i];
    }
    VarHandle.acquireFence();
    return isKnown(any);
  }

  void put(int ordinal, int id, ValueTable table) {
    if (entries != null) {
      // Whoever reads the id here must also see its entry in the table.
      VarHandle.releaseFence();
      entries.set(ordinal, tagOf(table) | id);
    }
  }

  private int tagOf(ValueTable table) {
    return (int) (table.serial - firstSerial + 1) << ValueTable.ID_BITS;
  }
}

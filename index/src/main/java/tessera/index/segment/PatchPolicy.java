package tessera.index.segment;

import java.util.List;
import tessera.index.columns.NumericColumn;
import tessera.index.listing.Numeral;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;

/**
 * Which changes are made in place. The others re-index their listing, with the same answers.
 *
 * <p>Some cannot be: a field that the listing lacks, a listing that might grow past its size limit,
 * and a move too long for a {@link tessera.index.updates.Slot}. The other rules keep searches quick
 * and memory bounded.
 */
public final class PatchPolicy {
  /** A value may move by one part in this many, so that sorted prefixes stay nearly in order. */
  private static final int BAND = 8;

  /** An integer may also move this far. It is usually a count, which leaps from 0 and back. */
  private static final int INTEGER_LEAP = 1024;

  /** A quarter of what a slot holds. */
  private static final long MAX_MOVE = 1 << 25;

  /**
   * The most entries that an old snapshot walks to read one value. It also moves the hottest
   * listings out of large segments, whose journals they would fill.
   */
  private static final int MAX_DEPTH = 64;

  // A journal that merges have failed to fold stops growing here.
  private static final long MAX_ENTRIES_PER_LISTING = 4;
  private static final long SPARE_ENTRIES = 1 << 20;
  private static final long MAX_ENTRIES = 1 << 27;

  private PatchPolicy() {}

  /** Whether a live listing takes all these values in place. */
  public static boolean allows(LiveSegment live, int doc, List<Numeral> numerals) {
    long room = SPARE_ENTRIES + MAX_ENTRIES_PER_LISTING * live.segment().size();
    if (live.patched() >= Math.min(room, MAX_ENTRIES) || live.segment().isLarge(doc)) {
      return false;
    }
    for (Numeral numeral : numerals) {
      if (!allows(live, doc, numeral)) {
        return false;
      }
    }
    return true;
  }

  private static boolean allows(LiveSegment live, int doc, Numeral numeral) {
    Field field = numeral.field();
    NumericColumn column = live.numbers(field);
    if (!column.has(doc)) {
      return false;
    }
    // A merge under way writes the present value, and carries the new one over as a move from it.
    // With both in the band that move is at most twice as long, however many merges follow.
    long written = column.written(doc);
    return isInBand(field, written, numeral.value())
        && isInBand(field, written, column.get(doc))
        && live.patches().depth(field.ordinal(), doc, live.patched()) < MAX_DEPTH;
  }

  private static boolean isInBand(Field field, long written, long value) {
    long leap = field.type() == FieldType.INTEGER ? INTEGER_LEAP : 0;
    long reach = Math.clamp(Math.abs(written / BAND), leap, MAX_MOVE);
    long distance = Math.max(value, written) - Math.min(value, written);
    return Long.compareUnsigned(distance, reach) <= 0;
  }
}

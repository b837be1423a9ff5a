package tessera.index.search.plan;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.search.request.Condition;
import tessera.index.segment.IndexView;
import tessera.index.segment.SearchCaches;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;

/**
 * Whether conditions on words held for the listings that were read for them lately. No patch has
 * text, so a verdict is true for every snapshot. Any thread.
 *
 * <p>A slot holds a verdict and 63 bits of a hash of the condition, the segment and the doc. A
 * second hash chooses a group of slots, in which a new verdict takes the place of the oldest.
 */
final class TextVerdicts {
  static final byte UNKNOWN = 2;

  private static final SegmentCache.Key<AtomicLongArray> KEY = new SegmentCache.Key<>();
  private static final int GROUP = 8;
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  /**
   * Those of one condition in one segment.
   *
   * @param slots null if none are kept
   */
  record Known(@Nullable AtomicLongArray slots, long tagSeed, long slotSeed) {
    /**
     * For each doc 1, 0 or {@link #UNKNOWN}. No look-up waits for another, so their misses overlap.
     */
    byte[] of(int[] docs, int count) {
      byte[] verdicts = new byte[count];
      Arrays.fill(verdicts, UNKNOWN);
      for (int i = 0; slots != null && i < count; i++) {
        int first = groupOf(docs[i], slots);
        long tag = tagOf(docs[i]);
        long verdict = UNKNOWN;
        for (int slot = first; slot < first + GROUP; slot++) {
          long difference = slots.getOpaque(slot) ^ tag;
          verdict = difference >>> 1 == 0 ? difference : verdict;
        }
        verdicts[i] = (byte) verdict;
      }
      return verdicts;
    }

    void put(int doc, int verdict) {
      if (slots != null) {
        int first = groupOf(doc, slots);
        for (int slot = first + GROUP - 1; slot > first; slot--) {
          slots.setOpaque(slot, slots.getOpaque(slot - 1));
        }
        slots.setOpaque(first, tagOf(doc) | verdict);
      }
    }

    private long tagOf(int doc) {
      return (tagSeed + doc) << 1;
    }

    private int groupOf(int doc, AtomicLongArray table) {
      return -GROUP
          & (int)
              (((slotSeed + doc) * MULTIPLIER) >>> Long.numberOfLeadingZeros(table.length() - 1L));
    }
  }

  private TextVerdicts() {}

  static Known of(IndexView view, Segment segment, Condition.Text condition) {
    // Each reader of a segment that does not last has a serial of its own.
    if (!SearchCaches.ARE_ON || !segment.bytes().isLasting()) {
      return new Known(null, 0, 0);
    }
    AtomicLongArray slots =
        view.cache()
            .get(
                KEY,
                () ->
                    new AtomicLongArray(
                        (int)
                            Long.highestOneBit(
                                HeapBudget.OF_THIS_JVM.textVerdictBytes() / Long.BYTES)));
    long place = segment.serial() << (Integer.SIZE - 1);
    return new Known(slots, condition.digest().high() + place, condition.digest().low() + place);
  }
}

package tessera.index.segment;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Finds a number among 64 bytes, in as many vector compares as this processor needs. The span is
 * fixed, so the format and the answers are the same at every vector width.
 */
final class VectorProbe {
  static final int BYTES = SegmentOutput.PADDING_BYTES;
  static final int SHORTS = BYTES / Short.BYTES;
  static final int INTS = BYTES / Integer.BYTES;

  private static final VectorSpecies<Short> SHORT_SPECIES =
      ShortVector.SPECIES_PREFERRED.length() > SHORTS
          ? ShortVector.SPECIES_512
          : ShortVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INT_SPECIES = SHORT_SPECIES.withLanes(int.class);

  private VectorProbe() {}

  /** A bit for each of the {@link #SHORTS} lanes that holds the value. */
  static long findShort(MemorySegment memory, long offset, short value) {
    long equal = 0;
    for (int lane = 0; lane < SHORTS; lane += SHORT_SPECIES.length()) {
      long at = offset + (long) lane * Short.BYTES;
      ShortVector lanes =
          ShortVector.fromMemorySegment(SHORT_SPECIES, memory, at, ByteOrder.LITTLE_ENDIAN);
      equal |= lanes.eq(value).toLong() << lane;
    }
    return equal;
  }

  /** A bit for each of the {@link #INTS} lanes that holds the value. */
  static long findInt(MemorySegment memory, long offset, int value) {
    long equal = 0;
    for (int lane = 0; lane < INTS; lane += INT_SPECIES.length()) {
      long at = offset + (long) lane * Integer.BYTES;
      IntVector lanes =
          IntVector.fromMemorySegment(INT_SPECIES, memory, at, ByteOrder.LITTLE_ENDIAN);
      equal |= lanes.eq(value).toLong() << lane;
    }
    return equal;
  }
}

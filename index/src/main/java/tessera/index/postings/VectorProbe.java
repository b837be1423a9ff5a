package tessera.index.postings;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import tessera.index.io.SegmentOutput;

/**
 * The vector work on a {@link SparsePostings}' members. A probe finds a number among 64 bytes, in
 * as many compares as this processor needs. The span is fixed, so the format and the answers are
 * the same at every vector width.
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

  /** As many lanes as there are of ints, or more if that would be below the narrowest vector. */
  private static final VectorSpecies<Short> HALF_SPECIES =
      SHORT_SPECIES.withShape(
          VectorShape.forBitSize(Math.max(Long.SIZE, SHORT_SPECIES.vectorBitSize() / 2)));

  private VectorProbe() {}

  /** Whether any of the {@link #SHORTS} lanes holds the value. Cheaper than finding which. */
  static boolean hasShort(MemorySegment memory, long offset, short value) {
    VectorMask<Short> equal = shorts(memory, offset).eq(value);
    for (int lane = SHORT_SPECIES.length(); lane < SHORTS; lane += SHORT_SPECIES.length()) {
      equal = equal.or(shorts(memory, offset + (long) lane * Short.BYTES).eq(value));
    }
    return equal.anyTrue();
  }

  static boolean hasShort(short[] array, int index, short value) {
    VectorMask<Short> equal = ShortVector.fromArray(SHORT_SPECIES, array, index).eq(value);
    for (int lane = SHORT_SPECIES.length(); lane < SHORTS; lane += SHORT_SPECIES.length()) {
      equal = equal.or(ShortVector.fromArray(SHORT_SPECIES, array, index + lane).eq(value));
    }
    return equal.anyTrue();
  }

  /** A bit for each of the {@link #SHORTS} lanes that holds the value. */
  static long findShort(MemorySegment memory, long offset, short value) {
    long equal = 0;
    for (int lane = 0; lane < SHORTS; lane += SHORT_SPECIES.length()) {
      equal |= shorts(memory, offset + (long) lane * Short.BYTES).eq(value).toLong() << lane;
    }
    return equal;
  }

  /** How many of the {@link #SHORTS} lanes come before the first that is not below an u16. */
  static int countShortsBelow(MemorySegment memory, long offset, short value) {
    long below = 0;
    for (int lane = 0; lane < SHORTS; lane += SHORT_SPECIES.length()) {
      ShortVector lanes = shorts(memory, offset + (long) lane * Short.BYTES);
      below |= lanes.compare(VectorOperators.ULT, value).toLong() << lane;
    }
    return Long.numberOfTrailingZeros(~below);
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

  /** Writes the base plus each of {@link #SHORTS} u16, from an index on. */
  static void widen(MemorySegment memory, long offset, int base, int[] into, int index) {
    for (int lane = 0; lane < SHORTS; lane += INT_SPECIES.length()) {
      long at = offset + (long) lane * Short.BYTES;
      ShortVector.fromMemorySegment(HALF_SPECIES, memory, at, ByteOrder.LITTLE_ENDIAN)
          .convertShape(VectorOperators.ZERO_EXTEND_S2I, INT_SPECIES, 0)
          .reinterpretAsInts()
          .or(base)
          .intoArray(into, index + lane);
    }
  }

  private static ShortVector shorts(MemorySegment memory, long offset) {
    return ShortVector.fromMemorySegment(SHORT_SPECIES, memory, offset, ByteOrder.LITTLE_ENDIAN);
  }
}

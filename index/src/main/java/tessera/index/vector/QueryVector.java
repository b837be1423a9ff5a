package tessera.index.vector;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** A {@linkplain Vectors code}, laid out to be compared with many others. Immutable. */
public final class QueryVector {
  /** A cosine is in millionths, rounded down. */
  public static final int ONE = 1_000_000;

  /** So many bytes after a code are read too, and count for nothing. */
  static final int SLACK_BYTES = 64;

  private static final VectorSpecies<Short> PAIRS =
      ShortVector.SPECIES_PREFERRED.vectorByteSize() <= SLACK_BYTES
          ? ShortVector.SPECIES_PREFERRED
          : ShortVector.SPECIES_512;
  private static final VectorSpecies<Integer> SUMS = PAIRS.withLanes(int.class);

  private final byte[] code;
  private final int squares;

  // The even dimensions and the odd ones, each filled up to whole vectors with zeros.
  private final short[] even;
  private final short[] odd;

  public QueryVector(byte[] code) {
    this.code = code;
    squares = Vectors.squaresOf(code);
    even = new short[Math.ceilDiv(code.length, PAIRS.vectorByteSize()) * PAIRS.length()];
    odd = new short[even.length];
    for (int i = 0; i < code.length; i++) {
      (i % 2 == 0 ? even : odd)[i / 2] = code[i];
    }
  }

  public byte[] code() {
    return code;
  }

  double length() {
    return Math.sqrt(squares);
  }

  /** With the code at an offset, which has this squared length. */
  int cosine(MemorySegment memory, long offset, int otherSquares) {
    double lengths = Math.sqrt((double) squares * otherSquares);
    return (int) Math.floor((double) ONE * dot(memory, offset) / lengths);
  }

  int dot(MemorySegment memory, long offset) {
    IntVector sums = IntVector.zero(SUMS);
    for (int i = 0; i < even.length; i += PAIRS.length()) {
      ShortVector pairs =
          ShortVector.fromMemorySegment(PAIRS, memory, offset + 2L * i, ByteOrder.LITTLE_ENDIAN);
      // Two products of bytes up to 127 fit in a short.
      IntVector products =
          pairs
              .lanewise(VectorOperators.LSHL, Byte.SIZE)
              .lanewise(VectorOperators.ASHR, Byte.SIZE)
              .mul(ShortVector.fromArray(PAIRS, even, i))
              .add(
                  pairs
                      .lanewise(VectorOperators.ASHR, Byte.SIZE)
                      .mul(ShortVector.fromArray(PAIRS, odd, i)))
              .reinterpretAsInts();
      sums =
          sums.add(
              products
                  .lanewise(VectorOperators.LSHL, Short.SIZE)
                  .lanewise(VectorOperators.ASHR, Short.SIZE)
                  .add(products.lanewise(VectorOperators.ASHR, Short.SIZE)));
    }
    return sums.reduceLanes(VectorOperators.ADD);
  }
}

package tessera.index.vector;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;

/**
 * A bit for each dimension of what a cell's centroid leaves of a vector, after a fixed rotation
 * that spreads it over all of them. This is RaBitQ's estimator: a query's cosine is about {@code
 * along} times its cosine with the centroid, plus {@code across} times its product with the signs.
 * Immutable.
 *
 * <pre>
 * sign code = u64* signs, i32 along, i32 across
 * </pre>
 */
final class SignCodes {
  private static final int ROUNDS = 2;

  /** The best step for a query's four bits, in deviations of a normal distribution. */
  private static final double STEP = 0.353;

  /** The dimensions, filled up to whole words. */
  private final int width;

  private final int[][] shuffles = new int[ROUNDS][];
  private final float[][] flips = new float[ROUNDS][];

  SignCodes(int dimensions) {
    width = Math.ceilDiv(dimensions, Long.SIZE) * Long.SIZE;
    Random random = new Random(1); // Its sequence is part of the JDK's specification.
    for (int round = 0; round < ROUNDS; round++) {
      shuffles[round] = new int[width];
      flips[round] = new float[width];
      for (int i = 0; i < width; i++) {
        int other = random.nextInt(i + 1);
        shuffles[round][i] = shuffles[round][other];
        shuffles[round][other] = i;
        flips[round][i] = (random.nextBoolean() ? 1 : -1) / (float) Math.sqrt(Long.SIZE);
      }
    }
  }

  int sizeBytes() {
    return width / Byte.SIZE + 2 * Integer.BYTES;
  }

  byte[] encode(byte[] code, byte[] centroidCode) {
    float[] vector = rotated(code);
    float[] centroid = rotated(centroidCode);
    float along = 0;
    for (int i = 0; i < width; i++) {
      along += vector[i] * centroid[i];
    }
    ByteBuffer out = ByteBuffer.allocate(sizeBytes()).order(ByteOrder.LITTLE_ENDIAN);
    float squares = 0;
    float sizes = Float.MIN_NORMAL;
    float lean = 0;
    for (int first = 0; first < width; first += Long.SIZE) {
      long word = 0;
      for (int i = first; i < first + Long.SIZE; i++) {
        float rest = vector[i] - along * centroid[i];
        int bit = ~Float.floatToRawIntBits(rest) >>> (Integer.SIZE - 1);
        squares += rest * rest;
        sizes += Math.abs(rest);
        lean += centroid[i] * (2 * bit - 1);
        word |= (long) bit << i;
      }
      out.putLong(word);
    }
    double across = squares / sizes;
    return out.putInt((int) Math.round((along - across * lean) * Centroids.ONE))
        .putInt((int) Math.round(across * step() * Centroids.ONE * Centroids.ONE))
        .array();
  }

  /** A query, as it is compared with sign codes. */
  Estimates estimatesOf(byte[] code) {
    float[] vector = rotated(code);
    double scale = 1 / step();
    int[] steps = new int[width];
    for (int i = 0; i < width; i++) {
      steps[i] = Math.clamp(Math.round(vector[i] * scale), -8, 7);
    }
    return new Estimates(steps);
  }

  private double step() {
    return STEP / Math.sqrt(width);
  }

  /** Of length one. Each round shuffles, flips signs, and applies Hadamard transforms. */
  private float[] rotated(byte[] code) {
    float[] vector = new float[width];
    float[] spare = new float[width];
    float scale = (float) (1 / Math.sqrt(Vectors.squaresOf(code)));
    for (int i = 0; i < code.length; i++) {
      vector[i] = code[i] * scale;
    }
    for (int round = 0; round < ROUNDS; round++) {
      for (int i = 0; i < width; i++) {
        spare[i] = vector[shuffles[round][i]] * flips[round][i];
      }
      for (int stage = 1; stage < Long.SIZE; stage *= 4) {
        butterflies(spare, vector);
        butterflies(vector, spare);
      }
      System.arraycopy(spare, 0, vector, 0, width);
    }
    return vector;
  }

  /** Every stage has this one shape, whose loop is long. Six of them mix 64 dimensions. */
  private void butterflies(float[] from, float[] to) {
    int half = width / 2;
    for (int i = 0; i < half; i++) {
      to[i] = from[2 * i] + from[2 * i + 1];
      to[half + i] = from[2 * i] - from[2 * i + 1];
    }
  }
}

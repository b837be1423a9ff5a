package tessera.index.vector;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import tessera.index.Refusal;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.NumberInput;
import tools.jackson.databind.JsonNode;

/**
 * Reads a client's vector as its <i>code</i>: a byte for each dimension, scaled so that the largest
 * is 127 or -127. A code, sent again, gives itself.
 */
public final class Vectors {
  /** The product of two codes' squared lengths is then exact as a double. */
  public static final int MAX_DIMENSIONS = 4096;

  private Vectors() {}

  /** Reads the value that starts at the parser's token, up to its last token, or refuses it. */
  public static byte[] read(JsonParser parser, int dimensions) {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return codeOf(fromBase64(parser.getString(), dimensions));
    }
    if (!parser.hasToken(JsonToken.START_ARRAY)) {
      throw wrongShape(dimensions, "");
    }
    double[] values = new double[dimensions];
    int count = 0;
    for (; parser.nextToken() != JsonToken.END_ARRAY; count++) {
      if (!parser.currentToken().isNumeric()) {
        throw wrongShape(dimensions, "");
      }
      if (count < dimensions) {
        values[count] = NumberInput.parseDouble(parser.getString(), /* useFastParser= */ true);
      }
    }
    if (count != dimensions) {
      throw wrongShape(dimensions, ", but has " + count);
    }
    return codeOf(values);
  }

  public static byte[] read(JsonNode value, int dimensions) {
    try (JsonParser parser = value.traverse(ObjectReadContext.empty())) {
      parser.nextToken();
      return read(parser, dimensions);
    }
  }

  static byte[] codeOf(double[] values) {
    double largest = 0;
    for (double value : values) {
      largest = Math.max(largest, Math.abs(value));
    }
    if (!Double.isFinite(largest)) {
      throw INVALID_REQUEST.because("holds a number that is not finite");
    }
    if (largest == 0) {
      throw INVALID_REQUEST.because("is all zeros, and so has no direction");
    }
    byte[] code = new byte[values.length];
    for (int i = 0; i < code.length; i++) {
      code[i] = (byte) Math.round(values[i] / largest * Byte.MAX_VALUE);
    }
    return code;
  }

  public static boolean isCode(byte[] bytes) {
    int largest = 0;
    for (byte value : bytes) {
      largest = Math.max(largest, Math.abs(value));
    }
    return largest == Byte.MAX_VALUE;
  }

  /** Its squared length. */
  static int squaresOf(byte[] code) {
    int sum = 0;
    for (byte value : code) {
      sum += value * value;
    }
    return sum;
  }

  private static double[] fromBase64(String text, int dimensions) {
    ByteBuffer bytes;
    try {
      bytes = ByteBuffer.wrap(Base64.getDecoder().decode(text)).order(ByteOrder.LITTLE_ENDIAN);
    } catch (IllegalArgumentException notBase64) {
      throw wrongShape(dimensions, "");
    }
    double[] values = new double[dimensions];
    if (bytes.capacity() == dimensions) {
      Arrays.setAll(values, bytes::get);
    } else if (bytes.capacity() == Float.BYTES * dimensions) {
      Arrays.setAll(values, i -> bytes.getFloat(Float.BYTES * i));
    } else {
      throw wrongShape(dimensions, ", but has " + bytes.capacity() + " bytes");
    }
    return values;
  }

  private static Refusal wrongShape(int dimensions, String found) {
    return INVALID_REQUEST.because(
        "must be a list of %d numbers, or base64 of as many little-endian floats or signed bytes%s"
            .formatted(dimensions, found));
  }
}

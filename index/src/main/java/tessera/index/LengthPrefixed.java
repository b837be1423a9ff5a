package tessera.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataInput;

/**
 * Reads what follows its own length. Memory is taken as the data proves to be there, so a false
 * length ends at the end of the input, and not in an array that the heap cannot hold.
 */
public final class LengthPrefixed {
  private static final int FIRST_STEP = 1 << 16;

  private LengthPrefixed() {}

  public static int length(DataInput in) throws IOException {
    int length = in.readVInt();
    if (length < 0) {
      throw new IOException("a length is negative");
    }
    return length;
  }

  /** How many of so many elements to make room for, once those that there is room for are read. */
  public static int nextCapacity(int filled, int length) {
    return (int) Math.min(length, Math.max(FIRST_STEP, 4L * filled));
  }

  public static byte[] bytes(DataInput in) throws IOException {
    int length = length(in);
    byte[] bytes = {};
    while (bytes.length < length) {
      int filled = bytes.length;
      bytes = Arrays.copyOf(bytes, nextCapacity(filled, length));
      in.readBytes(bytes, filled, bytes.length - filled);
    }
    return bytes;
  }

  public static String text(DataInput in) throws IOException {
    return new String(bytes(in), UTF_8);
  }
}

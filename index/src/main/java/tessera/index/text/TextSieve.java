package tessera.index.text;

/** A Bloom filter of some strings and all their starts. It is filled once, and then only read. */
final class TextSieve {
  private static final int CHARS_PER_LONG = 8;

  private final long[] bits;

  TextSieve(int charCount) {
    bits = new long[Integer.highestOneBit(1 + 2 * (charCount / CHARS_PER_LONG))];
  }

  void add(String text) {
    int hash = 0;
    for (int at = 0; at <= text.length(); at++) {
      hash = extend(hash, at < text.length() ? text.charAt(at) : 0);
      bits[indexOf(hash)] |= maskOf(hash);
    }
  }

  boolean mayHave(String text) {
    return has(extend(hashOf(text, text.length()), 0));
  }

  /** Whether one may start with so many of a text's first chars. */
  boolean mayHaveStart(String text, int length) {
    return length == 0 || has(hashOf(text, length));
  }

  private boolean has(int hash) {
    return (maskOf(hash) & ~bits[indexOf(hash)]) == 0;
  }

  private static int hashOf(String text, int length) {
    int hash = 0;
    for (int at = 0; at < length; at++) {
      hash = extend(hash, text.charAt(at));
    }
    return hash;
  }

  private static int extend(int hash, int next) {
    return (Integer.rotateLeft(hash, 5) + next + 1) * 0x9E37_79B9;
  }

  private int indexOf(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * bits.length) >>> Integer.SIZE);
  }

  /** A shift takes only the low six bits of its distance. */
  private static long maskOf(int hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
  }
}

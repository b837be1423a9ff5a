package tessera.index.text;

/** A Bloom filter of strings. It is filled once, and then read by any thread. */
final class TextSieve {
  private static final int TEXTS_PER_LONG = 4;

  private final long[] bits;

  TextSieve(int textCount) {
    bits = new long[Integer.highestOneBit(1 + 2 * textCount / TEXTS_PER_LONG)];
  }

  void add(String text) {
    long hash = hashOf(text);
    bits[indexOf(hash)] |= maskOf(hash);
  }

  boolean mayHave(String text) {
    long hash = hashOf(text);
    return (maskOf(hash) & ~bits[indexOf(hash)]) == 0;
  }

  private static long hashOf(String text) {
    return text.hashCode() * 0x9E37_79B9_7F4A_7C15L;
  }

  private int indexOf(long hash) {
    return (int) (hash >>> 24) & (bits.length - 1);
  }

  /** A shift takes only the low six bits of its distance. */
  private static long maskOf(long hash) {
    return (1L << (hash >>> 58)) | (1L << (hash >>> 52)) | (1L << (hash >>> 46));
  }
}

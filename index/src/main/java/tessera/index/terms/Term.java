package tessera.index.terms;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.io.HashIndex;
import tessera.index.schema.Field;

/**
 * A key into the term dictionary, hashed once and then looked up in every segment. Immutable.
 *
 * <p>A key is one byte for its kind, then its text. The kind of a keyword is its field's ordinal.
 * Words take 0, the ordinal of {@code id}, which has no terms.
 */
public final class Term {
  public static final int KIND_BYTES = 1;
  public static final int WORD = 0;

  // These end the keys of starts. UTF-8 has no such bytes, and none that sorts after them.
  private static final byte AND_MORE = (byte) 0xFF;

  /** Only format 4 has such starts, whose lists nothing reads. */
  private static final byte AND_MORE_AT_TOP = (byte) 0xFE;

  private final byte[] key;
  private final int hash;

  /** The key's last eight bytes, or all if it has fewer, with the first of them lowest. */
  private final long tail;

  private Term(int kind, BytesRef text) {
    key = new byte[KIND_BYTES + text.length];
    key[0] = (byte) kind;
    System.arraycopy(text.bytes, text.offset, key, KIND_BYTES, text.length);
    hash = HashIndex.hash(key, 0, key.length);
    long last = 0;
    for (int i = key.length - 1; i >= Math.max(0, key.length - Long.BYTES); i--) {
      last = (last << Byte.SIZE) | Byte.toUnsignedLong(key[i]);
    }
    tail = last;
  }

  /** A word of any searched field, as {@link tessera.index.text.Analysis} gives it. */
  public static Term word(BytesRef word) {
    return new Term(WORD, word);
  }

  /**
   * Every word that starts so. A segment has this term only if very many of its words do; otherwise
   * they are found through a {@link tessera.index.segment.WordIterator}.
   */
  public static Term start(BytesRef start) {
    return ended(start, AND_MORE);
  }

  private static Term ended(BytesRef start, byte last) {
    byte[] text = Arrays.copyOfRange(start.bytes, start.offset, start.offset + start.length + 1);
    text[start.length] = last;
    return new Term(WORD, new BytesRef(text));
  }

  /** One exact value, as UTF-8, of a keyword field. */
  public static Term keyword(Field field, BytesRef value) {
    if (!field.type().hasKeywords()) {
      throw new IllegalArgumentException(field.name() + " is not a keyword field");
    }
    return new Term(field.ordinal(), value);
  }

  public static int kindOf(BytesRef key) {
    return Byte.toUnsignedInt(key.bytes[key.offset]);
  }

  /** The text of a {@link #start}. */
  public BytesRef startText() {
    return new BytesRef(key, KIND_BYTES, key.length - KIND_BYTES - 1);
  }

  public static boolean isStart(BytesRef key) {
    return endsStart(key.bytes[key.offset + key.length - 1]);
  }

  /** Whether a key that ends with this byte is that of a start. */
  static boolean endsStart(byte last) {
    return last == AND_MORE || last == AND_MORE_AT_TOP;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Term term && Arrays.equals(key, term.key);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  public byte[] key() {
    return key;
  }

  /** Eight bytes of the key from an index on, with the first lowest and zeros after its end. */
  public long wordAt(int index) {
    int tailStart = Math.max(0, key.length - Long.BYTES);
    if (index < tailStart) {
      return (long) BitUtil.VH_LE_LONG.get(key, index);
    }
    return index - tailStart < Long.BYTES ? tail >>> (Byte.SIZE * (index - tailStart)) : 0;
  }

  public int hash() {
    return hash;
  }
}

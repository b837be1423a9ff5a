package tessera.index.segment;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;

/**
 * A key into the term dictionary, hashed once and then looked up in every segment. Immutable.
 *
 * <p>A key is one byte for its kind, then its text. The kind of a keyword is its field's ordinal.
 * Words take 0, the ordinal of {@code id}, which has no terms.
 */
public final class Term {
  static final int KIND_BYTES = 1;
  static final int WORD = 0;

  /** Ends the key of a start. UTF-8 has no such byte, and none that sorts after it. */
  private static final byte AND_MORE = (byte) 0xFF;

  private final byte[] key;
  private final int hash;

  private Term(int kind, BytesRef text) {
    key = new byte[KIND_BYTES + text.length];
    key[0] = (byte) kind;
    System.arraycopy(text.bytes, text.offset, key, KIND_BYTES, text.length);
    hash = HashIndex.hash(key, 0, key.length);
  }

  /** A word of any searched field, as {@link tessera.index.text.Analysis} gives it. */
  public static Term word(BytesRef word) {
    return new Term(WORD, word);
  }

  /**
   * Every word that starts so. A segment has this term only if very many of its words do; otherwise
   * they are found through a {@link Lexicon}. Its list must not be asked for {@link Postings#best}.
   */
  public static Term start(BytesRef start) {
    byte[] text = Arrays.copyOfRange(start.bytes, start.offset, start.offset + start.length + 1);
    text[start.length] = AND_MORE;
    return new Term(WORD, new BytesRef(text));
  }

  /** One exact value, as UTF-8, of a keyword field. */
  public static Term keyword(Field field, BytesRef value) {
    if (field.type() != FieldType.KEYWORD) {
      throw new IllegalArgumentException(field.name() + " is not a keyword field");
    }
    return new Term(field.ordinal(), value);
  }

  static int kindOf(BytesRef key) {
    return Byte.toUnsignedInt(key.bytes[key.offset]);
  }

  static boolean isStart(BytesRef key) {
    return key.bytes[key.offset + key.length - 1] == AND_MORE;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Term term && Arrays.equals(key, term.key);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  byte[] key() {
    return key;
  }

  int hash() {
    return hash;
  }
}

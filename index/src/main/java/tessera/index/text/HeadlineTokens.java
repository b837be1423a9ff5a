package tessera.index.text;

import java.util.BitSet;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.ShortBytes;
import tessera.index.io.Varints;

/**
 * Steps through the {@link Tokens} of one listing's headline, as a segment holds them. Each is its
 * own text, so it means the same in every segment, and comparing two is exact. One thread reuses
 * it.
 *
 * <pre>
 * headline  token*
 * token     varint length * 4 + 2 if it opens a value + 1 if that is a title; then its UTF-8
 * </pre>
 *
 * <p>A <i>title</i> is the value of a text field, as opposed to a keyword such as a brand. If the
 * schema is indexed by field, a <i>mark</i> comes before each value. It is a token that no query
 * has: the byte 0xFF, and the field's ordinal.
 */
public final class HeadlineTokens {
  /**
   * Of this layout, and of the rules that make the tokens. It changes whenever any text would give
   * other bytes. A segment's tokens of another version are not read, but made again.
   */
  public static final int VERSION = 1;

  public static final int IN_TITLE = 1;
  public static final int OPENS_VALUE = 2;
  public static final int LENGTH_SHIFT = 2;

  /** The longest token whose header is one byte. */
  static final int MAX_SHORT_BYTES = Byte.MAX_VALUE >>> LENGTH_SHIFT;

  private static final byte FIELD_SIGN = (byte) 0xFF;

  private byte[] bytes = BytesRef.EMPTY_BYTES;
  private int limit;
  private int header;
  private int offset;
  private int end;

  static void append(BytesRefBuilder headline, int flags, BytesRef token) {
    Varints.append(headline, ((long) token.length << LENGTH_SHIFT) | flags);
    headline.append(token);
  }

  static void appendFieldMark(BytesRefBuilder headline, int ordinal) {
    append(headline, OPENS_VALUE, new BytesRef(new byte[] {FIELD_SIGN, (byte) ordinal}));
  }

  /** Takes from a headline that has marks the values of all but some fields, given by ordinal. */
  public static void keepFields(BytesRefBuilder headline, BitSet ordinals) {
    byte[] bytes = headline.bytes();
    int kept = 0;
    for (int at = 0, end = headline.length(); at < end; ) {
      boolean isKept = ordinals.get(Byte.toUnsignedInt(bytes[at + 2]));
      int from = at + 3;
      for (at = from; at < end && (bytes[at] < 0 || bytes[at + 1] != FIELD_SIGN); ) {
        int header = headerAt(bytes, at);
        at += sizeOf(header) + (header >>> LENGTH_SHIFT);
      }
      if (isKept) {
        System.arraycopy(bytes, from, bytes, kept, at - from);
        kept += at - from;
      }
    }
    headline.setLength(kept);
  }

  /** Moves before the first token, and gives the builder {@linkplain ShortBytes#SLACK slack}. */
  public void reset(BytesRefBuilder headline) {
    bytes = ShortBytes.reserve(headline, 0);
    limit = headline.length();
    end = 0;
  }

  public boolean next() {
    if (end >= limit) {
      return false;
    }
    moveTo(end);
    return true;
  }

  /** Moves to the token that follows some other's {@link #end}, or with 0 to the first. */
  public void moveTo(int place) {
    header = headerAt(bytes, place);
    offset = place + sizeOf(header);
    end = offset + length();
  }

  public static int headerAt(byte[] bytes, int place) {
    int at = place;
    int bits = bytes[at] & Byte.MAX_VALUE;
    for (int shift = 7; bytes[at++] < 0; shift += 7) {
      bits |= (bytes[at] & Byte.MAX_VALUE) << shift;
    }
    return bits;
  }

  /** How many bytes a header takes. */
  public static int sizeOf(int header) {
    return header <= Byte.MAX_VALUE
        ? 1
        : Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(header), 7);
  }

  /** The place of the next token. */
  public int end() {
    return end;
  }

  /** The array that holds the token. */
  public byte[] bytes() {
    return bytes;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return header >>> LENGTH_SHIFT;
  }

  /** The token's first eight bytes, with the first lowest and zeros after its end. */
  public long head() {
    return ShortBytes.word(bytes, offset, length());
  }

  /** 1 in a title, and otherwise 0. */
  public int titleBit() {
    return header & IN_TITLE;
  }

  /** Whether it is the first of its value, and so no neighbour of the token before. */
  public boolean opensValue() {
    return (header & OPENS_VALUE) != 0;
  }
}

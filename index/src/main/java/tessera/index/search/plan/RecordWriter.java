package tessera.index.search.plan;

import org.apache.lucene.util.ArrayUtil;

/** Writes a key or a record of the {@link QueryCache}, 16 bits at a time. */
public final class RecordWriter {
  /** In place of a number that does not fit, which follows it whole. */
  static final char LARGE = Character.MAX_VALUE;

  char[] chars = new char[64];
  int length;

  public RecordWriter clear() {
    length = 0;
    return this;
  }

  /** Takes any, and the least room for one from 0 to 65,534. */
  public RecordWriter number(int value) {
    return value >= 0 && value < LARGE ? bits(value, 1) : bits(LARGE, 1).bits(value, 2);
  }

  /** So many times 16 of a number's lowest bits. */
  public RecordWriter bits(long value, int charCount) {
    if (length + charCount > chars.length) {
      chars = ArrayUtil.grow(chars, length + charCount);
    }
    for (int i = 0; i < charCount; i++) {
      chars[length++] = (char) (value >>> (Character.SIZE * i));
    }
    return this;
  }

  public RecordWriter text(String text) {
    number(text.length());
    chars = ArrayUtil.grow(chars, length + text.length());
    text.getChars(0, text.length(), chars, length);
    length += text.length();
    return this;
  }

  /** So many ascending docs. */
  public RecordWriter docs(int[] docs, int count) {
    number(count);
    char[] out = ArrayUtil.grow(chars, length + 3 * count);
    int at = length;
    for (int i = 0, before = 0; i < count; before = docs[i++]) {
      int gap = docs[i] - before;
      out[at++] = (char) Math.min(gap, LARGE);
      if (gap >= LARGE) {
        out[at++] = (char) gap;
        out[at++] = (char) (gap >>> Character.SIZE);
      }
    }
    chars = out;
    length = at;
    return this;
  }
}

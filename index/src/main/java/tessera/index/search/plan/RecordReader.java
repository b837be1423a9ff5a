package tessera.index.search.plan;

/** Reads back what a {@link RecordWriter} wrote. */
public final class RecordReader {
  private static final int[] NONE = {};

  private final char[] chars;
  private int next;

  RecordReader(char[] chars, int start) {
    this.chars = chars;
    next = start;
  }

  public int number() {
    char first = chars[next++];
    return first == RecordWriter.LARGE ? (int) bits(2) : first;
  }

  public long bits(int charCount) {
    long value = 0;
    for (int i = 0; i < charCount; i++) {
      value |= (long) chars[next++] << (Character.SIZE * i);
    }
    return value;
  }

  public String text() {
    int length = number();
    next += length;
    return new String(chars, next - length, length);
  }

  public int[] docs() {
    int count = number();
    int[] docs = count == 0 ? NONE : new int[count];
    char[] in = chars;
    int at = next;
    for (int i = 0, doc = 0; i < count; i++) {
      int gap = in[at++];
      if (gap == RecordWriter.LARGE) {
        gap = in[at] | (in[at + 1] << Character.SIZE);
        at += 2;
      }
      doc += gap;
      docs[i] = doc;
    }
    next = at;
    return docs;
  }
}

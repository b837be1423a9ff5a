package tessera.cli.feed;

import java.io.IOException;
import java.io.Reader;

/**
 * Gives a parser no more than one line at a time. So when the parser fails, it is known on which
 * line, and another can start at the next.
 */
final class LineFeed extends Reader {
  private final Reader text;
  private final char[] buffer = new char[1 << 16];
  private int from;
  private int to;
  private long line;
  private char last = '\n';

  LineFeed(Reader text) {
    this.text = text;
  }

  /** The line of the last character that was given out, from 1. */
  long line() {
    return line;
  }

  /** Drops what is left of that line. */
  void skipRestOfLine() throws IOException {
    char[] dropped = new char[1024];
    while (fill() && !isBetweenLines()) {
      var _ = read(dropped, 0, dropped.length);
    }
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (!fill()) {
      return -1;
    }
    line += isBetweenLines() ? 1 : 0;
    int limit = Math.min(to, from + length);
    int end = from;
    while (end < limit && buffer[end] != '\n' && buffer[end] != '\r') {
      end++;
    }
    if (end < limit) {
      end += buffer[end] == '\r' && end + 1 < limit && buffer[end + 1] == '\n' ? 2 : 1;
    }
    int count = end - from;
    System.arraycopy(buffer, from, into, offset, count);
    last = count == 0 ? last : buffer[end - 1];
    from = end;
    return count;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  private boolean isBetweenLines() {
    return last == '\n' || (last == '\r' && buffer[from] != '\n');
  }

  private boolean fill() throws IOException {
    if (from == to) {
      from = 0;
      to = Math.max(0, text.read(buffer));
    }
    return from < to;
  }
}

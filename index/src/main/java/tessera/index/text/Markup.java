package tessera.index.text;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.apache.lucene.util.BytesRef;
import tessera.index.ByteSearch;

/** What version 2 leaves of a seller's HTML. Later ones have {@link Html}. */
final class Markup {
  /** Text with none of these is taken as it is, so that {@code Shirt <XL>} keeps its size. */
  private static final Pattern SIGN =
      Pattern.compile(
          "</[a-z]|<(?:br|p|li|hr|img|div|span|font)[\\s/>]|<!--|&#?\\w{1,32};",
          Pattern.CASE_INSENSITIVE);

  /**
   * At a tag that never closes, the filter may read to the end of its input and go back. Giving it
   * so many tags at a time keeps text that is full of those from taking quadratic time.
   */
  private static final Pattern RUN_OF_TAGS = Pattern.compile("[^<]*+(?:<[^<]*+){0,1000}+");

  private Markup() {}

  /** Takes and gives UTF-8. */
  static BytesRef strip(BytesRef text) {
    if (!mayBeIn(text)) {
      return text;
    }
    String html = text.utf8ToString();
    if (!SIGN.matcher(html).find()) {
      return text;
    }
    String shown =
        RUN_OF_TAGS.matcher(html).results().map(run -> shown(run.group())).collect(joining());
    // Blocks become line ends. Only a space ends a stretch, and short stretches are the quick ones.
    return new BytesRef(shown.replace('\n', ' '));
  }

  private static String shown(String html) {
    try (Reader shown = new HTMLStripCharFilter(new Source(html))) {
      return shown.readAllAsString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * When one token has left the filter's buffer room for just one char, and that is half a pair,
   * the filter throws. It gets a space there, after which it enlarges the buffer.
   */
  private static final class Source extends Reader {
    private final String html;
    private int at;

    Source(String html) {
      this.html = html;
    }

    @Override
    public int read(char[] buffer, int offset, int length) {
      if (at == html.length()) {
        return -1;
      }
      if (length == 1 && Character.isHighSurrogate(html.charAt(at))) {
        buffer[offset] = ' ';
        return 1;
      }
      int count = Math.min(length, html.length() - at);
      html.getChars(at, at + count, buffer, offset);
      at += count;
      return count;
    }

    @Override
    public void close() {}
  }

  static boolean mayBeIn(BytesRef text) {
    return has(text, '<') || has(text, '&');
  }

  static boolean has(BytesRef text, char wanted) {
    int end = text.offset + text.length;
    return ByteSearch.indexOf(text.bytes, text.offset, end, wanted) < end;
  }
}

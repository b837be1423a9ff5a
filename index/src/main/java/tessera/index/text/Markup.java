package tessera.index.text;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.apache.lucene.util.BytesRef;
import tessera.index.ByteSearch;

/** Leaves of a seller's HTML what a browser would show. */
final class Markup {
  /** Text with none of these is taken as it is, so that {@code Shirt <XL>} keeps its size. */
  private static final Pattern SIGN =
      Pattern.compile(
          "</[a-z]|<(?:br|p|li|hr|img|div|span|font)[\\s/>]|<!--|&#?\\w{1,32};",
          Pattern.CASE_INSENSITIVE);

  private Markup() {}

  /** Takes and gives UTF-8. */
  static BytesRef strip(BytesRef text) {
    if (!has(text, '<') && !has(text, '&')) {
      return text;
    }
    String html = text.utf8ToString();
    if (!SIGN.matcher(html).find()) {
      return text;
    }
    try (Reader shown = new HTMLStripCharFilter(new StringReader(html))) {
      // Blocks become line ends. Only a space ends a stretch, and short stretches are the quick
      // ones.
      return new BytesRef(shown.readAllAsString().replace('\n', ' '));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean has(BytesRef text, char wanted) {
    int end = text.offset + text.length;
    return ByteSearch.indexOf(text.bytes, text.offset, end, wanted) < end;
  }
}

package tessera.cli.feed;

import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;

/**
 * Hides the name of a file's external DTD, which is never read. Knowing of one, the JDK's parser
 * drops an undeclared entity from an attribute without a word, and has no setting against that.
 */
final class ExternalDtd {
  private static final int MAX_PROLOG_CHARS = 1 << 16;
  private static final Pattern NAMED =
      Pattern.compile(
          "(?s)(?>\\s++|<\\?.*?\\?>|<!--.*?-->)*+<!DOCTYPE\\s++[^\\s\\[>]++\\s++"
              + "(?<name>(?:SYSTEM|PUBLIC)(?:\\s++(?:\"[^\"]*+\"|'[^']*+')){1,2})\\s*+[\\[>]");

  private ExternalDtd() {}

  /** The same text, line for line, with spaces for that name. */
  static Reader hiddenIn(Reader xml) throws IOException {
    char[] start = new char[MAX_PROLOG_CHARS];
    int length = IOUtils.read(xml, start);
    Matcher prolog = NAMED.matcher(CharBuffer.wrap(start, 0, length));
    if (prolog.lookingAt()) {
      for (int i = prolog.start("name"); i < prolog.end("name"); i++) {
        start[i] = start[i] == '\n' || start[i] == '\r' ? start[i] : ' ';
      }
    }
    var hidden = new PushbackReader(xml, MAX_PROLOG_CHARS);
    hidden.unread(start, 0, length);
    return hidden;
  }

  /** Takes the DOCTYPE that the parser met. */
  static void requireHidden(String doctype) throws IOException {
    if (NAMED.matcher(doctype).lookingAt()) {
      throw new IOException(
          "the DOCTYPE comes after over %d characters: remove it".formatted(MAX_PROLOG_CHARS));
    }
  }
}

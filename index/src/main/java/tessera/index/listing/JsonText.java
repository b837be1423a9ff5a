package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import tessera.index.ByteSearch;
import tessera.index.Json;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamLocation;

/** A parser of valid UTF-8, and the offsets in bytes of its tokens. */
final class JsonText implements AutoCloseable {
  static final int HAS_ESCAPES = -1;

  private final BytesRef text;
  private final String chars;
  private final JsonParser parser;

  /** The end of the last string that the parser was not asked to read. */
  private int skippedEnd;

  // The last place that was asked for, in chars and in bytes.
  private int charOffset;
  private int byteOffset;

  JsonText(BytesRef text) {
    this.text = text;
    this.chars = new String(text.bytes, text.offset, text.length, UTF_8);
    this.parser = Json.FACTORY.createParser(ObjectReadContext.empty(), chars);
  }

  JsonParser parser() {
    return parser;
  }

  @Override
  public void close() {
    parser.close();
  }

  /**
   * The length of the present string, or {@link #HAS_ESCAPES}. Without escapes its value is its own
   * bytes, so the parser is left to skip them.
   */
  int skipPlainString() {
    int from = text.offset + tokenStart() + 1;
    int limit = text.offset + text.length;
    int end = ByteSearch.endOfPlainText(text.bytes, from, limit);
    if (end >= limit || text.bytes[end] != '"') {
      return HAS_ESCAPES;
    }
    skippedEnd = end + 1 - text.offset;
    return end - from;
  }

  int tokenStart() {
    return byteOffsetOf(parser.currentTokenLocation());
  }

  int valueEnd() {
    return Math.max(skippedEnd, tokenEnd());
  }

  int tokenEnd() {
    return byteOffsetOf(parser.currentLocation());
  }

  /** Counts on from the last place, since the parser only goes forward. */
  private int byteOffsetOf(TokenStreamLocation location) {
    int wanted = (int) location.getCharOffset();
    if (chars.length() == text.length) {
      return wanted;
    }
    Objects.checkFromToIndex(charOffset, wanted, chars.length());
    byteOffset += UnicodeUtil.calcUTF16toUTF8Length(chars, charOffset, wanted - charOffset);
    charOffset = wanted;
    return byteOffset;
  }
}

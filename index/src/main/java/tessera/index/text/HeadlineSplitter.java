package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.text.HeadlineTokens.IN_TITLE;
import static tessera.index.text.HeadlineTokens.LENGTH_SHIFT;
import static tessera.index.text.HeadlineTokens.MAX_SHORT_BYTES;
import static tessera.index.text.HeadlineTokens.OPENS_VALUE;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.ShortBytes;

/**
 * Turns the values of one listing's headline fields into {@link HeadlineTokens}.
 *
 * <p>The primary does this for every listing, and {@link Tokens} takes microseconds. So plain ASCII
 * is split here, and only the <i>stretch</i> around anything else is left to those rules. A stretch
 * ends at a space beside an ASCII letter, across which no rule changes a token.
 */
public final class HeadlineSplitter {
  /** Of all of one listing's headline. Splitting a megabyte takes a tenth of a second. */
  private static final int MAX_CHARS = 10_000;

  private static final int LOWER_CASE = 0x20;

  private final Analysis analysis;
  private final BytesRefBuilder tokens;
  private int charsLeft = MAX_CHARS;

  /** Those of the next token. */
  private int flags;

  /** It replaces the builder's content. */
  public HeadlineSplitter(Analysis analysis, BytesRefBuilder tokens) {
    this.analysis = analysis;
    this.tokens = tokens;
    tokens.clear();
  }

  /**
   * Takes the next value, as UTF-8. It never throws, since a stored listing must be indexed
   * whatever it holds: if the rules or a library fail on a value, the rest of it has no tokens.
   */
  public void add(BytesRef value, boolean isTitle) {
    flags = OPENS_VALUE | (isTitle ? IN_TITLE : 0);
    try {
      addShown(takeShown(value));
    } catch (RuntimeException | StackOverflowError fault) {
      Analysis.reportFault(value, fault);
    }
  }

  /** Says which field the next value is of. Only a schema that is indexed by field does. */
  public void enterField(int ordinal) {
    HeadlineTokens.appendFieldMark(tokens, ordinal);
  }

  /** What {@link Tokens#of} gives, and sooner if the text is plain. */
  public static List<String> tokensOf(String shown, Analysis analysis) {
    BytesRefBuilder split = new BytesRefBuilder();
    new HeadlineSplitter(analysis, split).addShown(new BytesRef(shown));
    List<String> tokens = new ArrayList<>();
    HeadlineTokens token = new HeadlineTokens();
    for (token.reset(split); token.next(); ) {
      tokens.add(new String(token.bytes(), token.offset(), token.length(), UTF_8));
    }
    return tokens;
  }

  private void addShown(BytesRef text) {
    int end = text.offset + text.length;
    for (int at = text.offset; at < end; ) {
      at = addPlainThenStretch(text.bytes, at, end);
    }
  }

  /** What a shopper sees of as much of a value as there is still room for. */
  private BytesRef takeShown(BytesRef value) {
    if (value.length <= charsLeft && isShownAsItIs(value)) {
      charsLeft -= value.length;
      return value;
    }
    String text = value.utf8ToString();
    int end = 0;
    for (; end < text.length() && charsLeft > 0; charsLeft--) {
      end += Character.charCount(text.codePointAt(end));
    }
    return new BytesRef(analysis.shown(text.substring(0, end)));
  }

  private static boolean isShownAsItIs(BytesRef value) {
    for (int at = value.offset, end = at + value.length; at < end; at++) {
      byte each = value.bytes[at];
      if (each < 0 || each == '<' || (each == '&' && at + 1 < end && value.bytes[at + 1] != ' ')) {
        return false;
      }
    }
    return true;
  }

  /** Goes as far as the end of the first stretch that is not plain, and returns that place. */
  private int addPlainThenStretch(byte[] text, int from, int end) {
    // Each token has at least one byte, and one more for its header.
    byte[] out = ShortBytes.reserve(tokens, 2 * (end - from));
    int length = tokens.length();
    int nextFlags = flags;
    int stretch = from;
    int at = from;
    for (int afterSpace = from; at < end; ) {
      if (isLetter(text[at]) || isDigit(text[at])) {
        int runEnd = endOfRun(text, at, end);
        if (runEnd - at > MAX_SHORT_BYTES || runEnd - afterSpace >= Tokens.MAX_CHARS) {
          break;
        }
        out[length++] = (byte) (((runEnd - at) << LENGTH_SHIFT) | nextFlags);
        nextFlags &= ~OPENS_VALUE;
        while (at < runEnd) {
          out[length++] = (byte) (text[at++] | LOWER_CASE);
        }
      } else if (text[at] == ' ') {
        if (endsStretch(text, from, at, end)) {
          tokens.setLength(length);
          flags = nextFlags;
          stretch = at + 1;
        }
        afterSpace = ++at;
      } else if (isPlainBreak(text, at, end)) {
        at++;
      } else {
        break;
      }
    }
    if (at == end) {
      tokens.setLength(length);
      return end;
    }
    while (at < end && !(text[at] == ' ' && endsStretch(text, from, at, end))) {
      at++;
    }
    for (String token : Tokens.of(new String(text, stretch, at - stretch, UTF_8))) {
      HeadlineTokens.append(tokens, flags, new BytesRef(token));
      flags &= ~OPENS_VALUE;
    }
    return at + 1;
  }

  /** Of the letters, or of the digits with any decimal points, that start at a place. */
  private static int endOfRun(byte[] text, int from, int end) {
    int at = from + 1;
    if (isLetter(text[from])) {
      while (at < end && isLetter(text[at])) {
        at++;
      }
    } else {
      while (at < end && (isDigit(text[at]) || (text[at] == '.' && precedesDigit(text, at, end)))) {
        at++;
      }
    }
    return at;
  }

  private static boolean endsStretch(byte[] text, int from, int space, int end) {
    return (space > from && isLetter(text[space - 1]))
        || (space + 1 < end && isLetter(text[space + 1]));
  }

  /** False for what may be an apostrophe, part of a number, or not ASCII. */
  private static boolean isPlainBreak(byte[] text, int at, int end) {
    return switch (text[at]) {
      case '\'', '`' -> false;
      case ',', '.', '/' -> !precedesDigit(text, at, end);
      default -> text[at] > ' ';
    };
  }

  private static boolean precedesDigit(byte[] text, int at, int end) {
    return at + 1 < end && isDigit(text[at + 1]);
  }

  private static boolean isLetter(byte ascii) {
    return (char) ((ascii | LOWER_CASE) - 'a') <= 'z' - 'a';
  }

  private static boolean isDigit(byte ascii) {
    return (char) (ascii - '0') <= '9' - '0';
  }
}

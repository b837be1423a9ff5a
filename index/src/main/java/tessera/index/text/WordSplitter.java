package tessera.index.text;

import com.ibm.icu.text.UnicodeSet;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.jspecify.annotations.Nullable;
import tessera.index.text.TextPiece.Kind;

/**
 * Cuts folded text at Unicode word breaks, with two changes. Sellers leave out spaces, so all
 * punctuation but an apostrophe or a decimal point is a break ({@code colour:red}). And a run of an
 * unspaced script stays whole, apart from any letters and digits that it touches.
 */
final class WordSplitter {
  /** A longer word is cut into lengths of this many UTF-16 units. */
  static final int MAX_WORD_CHARS = 64;

  private static final UnicodeSet UNSPACED =
      new UnicodeSet(
              "[[[:scx=Han:][:scx=Hiragana:][:scx=Katakana:][:sc=Hangul:][:lb=SA:]]"
                  + "&[[:L:][:M:][:N:]]]")
          .freeze();
  private static final UnicodeSet TAKES_MARKS = new UnicodeSet("[:lb=SA:]").freeze();
  private static final UnicodeSet SPACED = new UnicodeSet("[[:L:][:M:][:N:]]").freeze();
  private static final UnicodeSet MARKS = new UnicodeSet("[:M:]").freeze();
  private static final UnicodeSet NEWER_MARKS = new UnicodeSet("[[:M:]-[:age=12.1:]]").freeze();
  private static final String EMOJI = StandardTokenizer.TOKEN_TYPES[StandardTokenizer.EMOJI];

  private static final ThreadLocal<StandardTokenizer> TOKENIZER =
      ThreadLocal.withInitial(
          () -> {
            StandardTokenizer tokenizer = new StandardTokenizer();
            tokenizer.setMaxTokenLength(MAX_WORD_CHARS);
            return tokenizer;
          });

  private final String text;
  private final List<TextPiece> pieces = new ArrayList<>();

  // The piece being gathered, which is complete once the gap after it is known.
  private @Nullable Kind kind;
  private int start;
  private int end;

  private WordSplitter(String text) {
    this.text = text;
  }

  static List<TextPiece> split(String folded) {
    return split(folded, folded, true);
  }

  /** Lucene's own tokens, which version 2 stems as they are written. */
  static List<TextPiece> tokensOf(String text) {
    return split(text, text, false);
  }

  /**
   * Lucene's tokenizer has tables of its own, which lack some of ICU's letters. So it is shown, for
   * each letter, one of the same kind and length that it knows.
   */
  static List<TextPiece> splitByIcu(String folded) {
    if (Folding.isAscii(folded)) {
      return split(folded);
    }
    StringBuilder known = new StringBuilder(folded.length());
    folded.codePoints().forEach(c -> known.appendCodePoint(standInFor(c)));
    List<TextPiece> pieces = split(folded, known.toString(), true);
    pieces.replaceAll(
        piece ->
            piece.kind() == Kind.UNSPACED
                    && piece.text().chars().anyMatch(WordSplitter::isUnspacedMark)
                ? new TextPiece(Kind.MARKED, piece.start(), piece.text(), piece.gap())
                : piece);
    return pieces;
  }

  /** Whether it is of Thai, Lao, Khmer, Burmese or a script like those. */
  static boolean takesMarks(int c) {
    return TAKES_MARKS.contains(c);
  }

  static boolean isUnspacedMark(int c) {
    return takesMarks(c) && MARKS.contains(c);
  }

  static boolean isUnspaced(int c) {
    return UNSPACED.contains(c);
  }

  private static int standInFor(int c) {
    if (c < 0x80 || !SPACED.contains(c)) {
      return c;
    }
    boolean isShort = Character.isBmpCodePoint(c);
    if (MARKS.contains(c)) {
      return !NEWER_MARKS.contains(c) ? c : isShort ? 0x0301 : 0x1D167;
    }
    return UNSPACED.contains(c) ? (isShort ? 0x4E00 : 0x20000) : (isShort ? 'a' : 0x10428);
  }

  /** Null unless the text is short runs of ASCII letters and digits, and spaces. */
  private static @Nullable List<TextPiece> splitAtSpaces(String folded) {
    for (int at = 0, start = 0; at < folded.length(); at++) {
      char c = folded.charAt(at);
      start = c == ' ' ? at + 1 : start;
      if (c != ' '
          && (!(Ascii.isLetter(c) || Ascii.isDigit(c)) || at - start >= MAX_WORD_CHARS - 1)) {
        return null;
      }
    }
    WordSplitter splitter = new WordSplitter(folded);
    for (int from = 0, to; from < folded.length(); from = to + 1) {
      to = folded.indexOf(' ', from);
      to = to < 0 ? folded.length() : to;
      if (from < to) {
        splitter.begin(Kind.WORD, from, to);
      }
    }
    splitter.finish(folded.length());
    return splitter.pieces;
  }

  private static List<TextPiece> split(String folded, String shown, boolean cutsTokens) {
    List<TextPiece> plain = splitAtSpaces(folded);
    if (plain != null) {
      return plain;
    }
    WordSplitter splitter = new WordSplitter(folded);
    try (StandardTokenizer tokens = TOKENIZER.get()) {
      OffsetAttribute offsets = tokens.getAttribute(OffsetAttribute.class);
      TypeAttribute type = tokens.getAttribute(TypeAttribute.class);
      tokens.setReader(new StringReader(shown));
      tokens.reset();
      while (tokens.incrementToken()) {
        if (type.type().equals(EMOJI)) {
          splitter.begin(Kind.EMOJI, offsets.startOffset(), offsets.endOffset());
        } else if (cutsTokens) {
          splitter.cut(offsets.startOffset(), offsets.endOffset());
        } else {
          splitter.begin(Kind.WORD, offsets.startOffset(), offsets.endOffset());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    splitter.finish(folded.length());
    return splitter.pieces;
  }

  private void cut(int tokenStart, int tokenEnd) {
    for (int at = tokenStart, next; at < tokenEnd; at = next) {
      int c = text.codePointAt(at);
      next = at + Character.charCount(c);
      Kind found = kindOf(c, at);
      if (found == null) {
        continue;
      }
      if (found == kind && at == end && (found == Kind.UNSPACED || at > tokenStart)) {
        end = next;
      } else {
        begin(found, at, next);
      }
    }
  }

  /** The kind of piece that a character within a token belongs to, or null if it is a break. */
  private @Nullable Kind kindOf(int c, int at) {
    if (Ascii.isLetter(c) || Ascii.isDigit(c)) {
      return Kind.WORD;
    }
    if (c == '.' || c == '\'') {
      boolean inWord = kind == Kind.WORD && at == end;
      return inWord && Ascii.isDigitAt(text, at - 1) == (c == '.') ? Kind.WORD : null;
    }
    return UNSPACED.contains(c) ? Kind.UNSPACED : SPACED.contains(c) ? Kind.WORD : null;
  }

  private void begin(Kind newKind, int newStart, int newEnd) {
    finish(newStart);
    kind = newKind;
    start = newStart;
    end = newEnd;
  }

  private void finish(int gapEnd) {
    if (kind != null) {
      pieces.add(
          new TextPiece(kind, start, text.substring(start, end), text.substring(end, gapEnd)));
    }
  }
}

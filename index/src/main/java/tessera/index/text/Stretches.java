package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Cuts a listing's text into stretches, each of which the rules of {@link Analysis} may take alone.
 *
 * <p>A <i>token</i> here is what lies between spaces. A rule reaches across a space only to or from
 * a digit. So the text is cut between tokens wherever, ASCII punctuation aside, there is an ASCII
 * letter on both sides. Most stretches are then <i>plain</i>, one run of letters with perhaps some
 * punctuation around it, and only the others need the rules.
 *
 * <p>From version 2 on, rules also reach across the x of a size and a lone ampersand, and a plus or
 * a sharp after a word is more than punctuation. From version 3 on, they reach back from "plus",
 * and across an ampersand or an x that has a space on one side only.
 */
abstract sealed class Stretches permits AnalysisFastPath, StretchTracer {
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  private static final int[] NONE = {};
  private static final byte[] PLUS = Symbols.PLUS.getBytes(UTF_8);

  final BytesRef text;
  final Analysis analysis;

  /** The text with its ASCII letters lowered, and zeros after it, which let a sink copy words. */
  final byte[] lowered;

  /** For each of its bytes, the chars before that; or nothing, if they are not counted. */
  private final int[] charsBefore;

  // The stretch so far, and whether it ends with an ASCII letter, punctuation aside.
  private int start;
  private int end;
  private boolean closesWithLetter = true;

  /** If so, its word lies between these two. It is empty before the first token. */
  private boolean plain = true;

  private int wordStart;
  private int wordEnd;

  /**
   * @param countsChars false if the text is ASCII, or if nothing will ask for {@link #charsBefore}
   */
  Stretches(BytesRef text, Analysis analysis, boolean countsChars) {
    this.text = text;
    this.analysis = analysis;
    charsBefore = countsChars ? charsBefore(text) : NONE;
    lowered = new byte[text.length + 2 * Long.BYTES];
    System.arraycopy(text.bytes, text.offset, lowered, 0, text.length);
    for (int at = 0; at < text.length; at++) {
      lowered[at] = Ascii.lower(lowered[at]);
    }
  }

  /** Takes the range of bytes of a plain stretch's word. */
  abstract void takePlain(int from, int to);

  /** Takes that of any other stretch. */
  abstract void takeOther(int from, int to);

  final int charsBefore(int offset) {
    return charsBefore.length == 0 ? offset : charsBefore[offset];
  }

  private static int[] charsBefore(BytesRef utf8) {
    int[] chars = new int[utf8.length + 1];
    for (int at = 0; at < utf8.length; at++) {
      int next = utf8.bytes[utf8.offset + at] & 0xFF;
      chars[at + 1] = chars[at] + (next >= 0xF0 ? 2 : (next & 0xC0) == 0x80 ? 0 : 1);
    }
    return chars;
  }

  final void run() {
    for (int from = 0, to; from < text.length; from = to + 1) {
      int lettersEnd = skipLetters(from);
      to = skipToSpace(lettersEnd);
      if (to == from + 1 && isInfix(from)) {
        extend(to, false);
      } else if (to == lettersEnd && from < to) {
        add(from, to, from, to, true);
      } else {
        addMixed(from, to);
      }
    }
    emitStretch();
  }

  /** Whether a token of one byte is the x of "30cm x 40cm", or the ampersand of "H &amp; M". */
  private boolean isInfix(int at) {
    return analysis.isExtended()
        && ((lowered[at] == 'x' && !plain) || text.bytes[text.offset + at] == '&');
  }

  private boolean isSign(int at, int tokenEnd) {
    return analysis.isExtended()
        && at < tokenEnd
        && (text.bytes[text.offset + at] == '+' || text.bytes[text.offset + at] == '#');
  }

  /** Takes a token that is more than letters, or is empty. */
  private void addMixed(int from, int to) {
    int first = to;
    int last = from - 1;
    for (int at = from; at < to; at++) {
      byte c = text.bytes[text.offset + at];
      if (c < 0 || Ascii.isLetter(lowered[at]) || Ascii.isDigit(c)) {
        first = Math.min(first, at);
        last = at;
      }
    }
    if (first < to && Ascii.isLetter(lowered[first])) {
      add(from, to, first, last + 1, skipLetters(first) == last + 1 && !isSign(last + 1, to));
    } else if (first < to) {
      extend(to, Ascii.isLetter(lowered[last]));
    } else if (!closesWithLetter) {
      extend(to, false);
    }
  }

  /**
   * Takes a token that, without the punctuation around it, lies in a range and starts with a
   * letter.
   */
  private void add(int from, int to, int wordFrom, int wordTo, boolean allLetters) {
    if (analysis.isRevised() && reachesBack(wordFrom)) {
      plain = false;
    } else if (closesWithLetter) {
      emitStretch();
      start = from;
      plain = to - from <= WordSplitter.MAX_WORD_CHARS && allLetters;
      wordStart = wordFrom;
      wordEnd = wordTo;
    }
    end = to;
    closesWithLetter = Ascii.isLetter(lowered[wordTo - 1]);
  }

  /** Whether the word at an index makes one with those before: "S24 Plus", "H& M", "3cm x4cm". */
  private boolean reachesBack(int at) {
    for (int before = at - 1; before >= 0 && !Ascii.isLetter(lowered[before]); before--) {
      if (lowered[before] == '&') {
        return true;
      }
    }
    return isPlus(at) || (lowered[at] == 'x' && !plain && !Ascii.isLetter(lowered[at + 1]));
  }

  private boolean isPlus(int at) {
    return lowered[at] == 'p' && Arrays.equals(lowered, at, skipLetters(at), PLUS, 0, PLUS.length);
  }

  private void extend(int to, boolean withLetter) {
    end = to;
    closesWithLetter = withLetter;
    plain = false;
  }

  /** Eight bytes at a time, which spares most words a mispredicted branch. */
  private int skipLetters(int from) {
    for (int at = from; ; at += Long.BYTES) {
      long bytes = (long) BitUtil.VH_LE_LONG.get(lowered, at);
      long low = bytes & (0x7F * EACH_BYTE);
      long fromA = low + (0x80 - 'a') * EACH_BYTE;
      long pastZ = low + (0x7F - 'z') * EACH_BYTE;
      long others = (bytes | ~fromA | pastZ) & (EACH_BYTE << 7);
      if (others != 0) {
        return at + Long.numberOfTrailingZeros(others) / Byte.SIZE;
      }
    }
  }

  private int skipToSpace(int from) {
    int at = from;
    while (at < text.length && text.bytes[text.offset + at] != ' ') {
      at++;
    }
    return at;
  }

  private void emitStretch() {
    if (!plain) {
      takeOther(start, end);
    } else if (wordStart < wordEnd) {
      takePlain(wordStart, wordEnd);
    }
  }
}

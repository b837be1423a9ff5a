package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Takes a listing's text through the rules of {@link Analysis}, and spares them most of it.
 *
 * <p>A <i>token</i> here is what lies between spaces. A rule reaches across a space only to or from
 * a digit. So the text is cut between tokens wherever, ASCII punctuation aside, there is an ASCII
 * letter on both sides. Most stretches are then <i>plain</i>, one run of letters with perhaps some
 * punctuation around it, and only the others go through the rules.
 *
 * <p>From version 2 on, rules also reach across the x of a size and a lone ampersand, and a plus or
 * a sharp after a word is more than punctuation. From version 3 on, they reach back from "plus",
 * and across an ampersand or an x that has a space on one side only.
 */
final class AnalysisFastPath {
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  private static final int[] NONE = {};
  private static final byte[] PLUS = Symbols.PLUS.getBytes(UTF_8);

  private final BytesRef text;

  /** The text with its ASCII letters lowered, and zeros after it, which let a sink copy words. */
  private final byte[] lowered;

  /** The same text if it is traced, and then for each of its bytes, the chars before that. */
  private final @Nullable TextPassage traced;

  private final int[] charsBefore;
  private final Analysis analysis;
  private final WordLimit wordLimit;
  private final Consumer<BytesRef> sink;
  private final BytesRef plainWord;
  private final BytesRefBuilder otherWord = new BytesRefBuilder();

  // The stretch so far, and whether it ends with an ASCII letter, punctuation aside.
  private int start;
  private int end;
  private boolean closesWithLetter = true;

  /** If so, {@link #plainWord} is its word, which is empty before the first token. */
  private boolean plain = true;

  AnalysisFastPath(
      BytesRef text,
      @Nullable TextPassage traced,
      Analysis analysis,
      WordLimit wordLimit,
      Consumer<BytesRef> sink) {
    this.traced = traced;
    charsBefore = traced == null ? NONE : charsBefore(text);
    this.wordLimit = wordLimit;
    this.text = text;
    this.analysis = analysis;
    this.sink = sink;
    lowered = new byte[text.length + 2 * Long.BYTES];
    System.arraycopy(text.bytes, text.offset, lowered, 0, text.length);
    for (int at = 0; at < text.length; at++) {
      lowered[at] = Ascii.lower(lowered[at]);
    }
    plainWord = new BytesRef(lowered, 0, 0);
  }

  private static int[] charsBefore(BytesRef utf8) {
    int[] chars = new int[utf8.length + 1];
    for (int at = 0; at < utf8.length; at++) {
      int next = utf8.bytes[utf8.offset + at] & 0xFF;
      chars[at + 1] = chars[at] + (next >= 0xF0 ? 2 : (next & 0xC0) == 0x80 ? 0 : 1);
    }
    return chars;
  }

  void run() {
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
      plainWord.offset = wordFrom;
      plainWord.length = wordTo - wordFrom;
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
      TextPassage stretch =
          traced == null
              ? TextPassage.of(new String(text.bytes, text.offset + start, end - start, UTF_8))
              : traced.rewrite().copy(charsBefore[start], charsBefore[end]).build();
      analysis.indexRules(stretch, wordLimit, this::emit);
    } else if (plainWord.length > 0) {
      int from = plainWord.offset;
      if (traced != null) {
        traced.point(charsBefore[from], charsBefore[from + plainWord.length]);
      }
      int length = Plurals.foldedLength(lowered, from, from + plainWord.length);
      if (length < 0) {
        String word = new String(lowered, from, plainWord.length, UTF_8);
        emit(Plurals.fold(word));
        if (analysis.isRevised()) {
          Plurals.hiddenStart(word).ifPresent(this::emit);
        }
      } else {
        plainWord.length = length;
        sink.accept(plainWord);
      }
    }
  }

  private void emit(String folded) {
    otherWord.copyChars(folded);
    sink.accept(otherWord.get());
  }
}

package tessera.index.text;

import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * A text on its way through the rules. For highlights it is <i>traced</i>: each character knows the
 * range of the original that it came from, and a rule {@linkplain #point points} at the characters
 * from which it makes its next words. For indexing it is only a string.
 */
final class TextPassage {
  /** Hears from which range of the original the next words come. */
  interface Pointer {
    void moveTo(int from, int to);
  }

  private static final int[] NONE = {};

  // Those of any original that is no longer.
  private static final int[] OWN_STARTS = IntStream.range(0, 1 << 10).toArray();
  private static final int[] OWN_ENDS = IntStream.rangeClosed(1, OWN_STARTS.length).toArray();

  private static final Normalizer2 NFKC = Normalizer2.getNFKCInstance();
  private static final UnicodeSet ATTACHED =
      new UnicodeSet("[[:M:][:Grapheme_Extend:][:Emoji_Modifier:]]").freeze();

  final String text;
  private final @Nullable Pointer pointer;
  private final int[] starts;
  private final int[] ends;

  private TextPassage(String text, @Nullable Pointer pointer, int[] starts, int[] ends) {
    this.text = text;
    this.pointer = pointer;
    this.starts = starts;
    this.ends = ends;
  }

  static TextPassage of(String text) {
    return new TextPassage(text, null, NONE, NONE);
  }

  static TextPassage traced(String original, Pointer pointer) {
    int length = original.length();
    return length <= OWN_STARTS.length
        ? new TextPassage(original, pointer, OWN_STARTS, OWN_ENDS)
        : new TextPassage(
            original,
            pointer,
            IntStream.range(0, length).toArray(),
            IntStream.rangeClosed(1, length).toArray());
  }

  /** Where a character of a traced passage ends in the original. */
  int endOf(int index) {
    return ends[index];
  }

  boolean isTraced() {
    return pointer != null;
  }

  void point(int from, int to) {
    if (pointer != null) {
      pointer.moveTo(starts[from], ends[to - 1]);
    }
  }

  void point(TextPiece piece) {
    point(piece.start(), piece.end());
  }

  /**
   * After a folding, which is traced by folding each character alone and finding it in the whole.
   * What only its neighbours bring about, such as the zero of .5, goes with the next character.
   */
  TextPassage folded(UnaryOperator<String> folding) {
    String whole = folding.apply(text);
    if (pointer == null || whole.equalsIgnoreCase(text)) {
      return new TextPassage(whole, pointer, starts, ends);
    }
    Builder folded = rewrite();
    Map<String, String> alone = new HashMap<>();
    int done = 0;
    for (int from = 0, to; from < text.length(); from = to) {
      to = endOfCharacter(from);
      String part = alone.computeIfAbsent(text.substring(from, to), folding).strip();
      int at = part.isEmpty() ? -1 : indexNear(part, whole, done);
      if (at >= 0) {
        folded.add(whole.substring(done, at + part.length()), from, to);
        done = at + part.length();
      }
    }
    return folded.add(whole.substring(done), text.length() - 1, text.length()).build();
  }

  private int endOfCharacter(int from) {
    int to = text.offsetByCodePoints(from, 1);
    while (to < text.length()
        && (ATTACHED.contains(text.codePointAt(to))
            || !NFKC.hasBoundaryBefore(text.codePointAt(to)))) {
      to = text.offsetByCodePoints(to, 1);
    }
    return to;
  }

  /** A point or a comma that is not at hand has been dropped from its number. */
  private static int indexNear(String part, String whole, int from) {
    int skips = part.equals(".") || part.equals(",") ? 1 : WordSplitter.MAX_WORD_CHARS;
    for (int at = from; at < whole.length() && skips >= 0; at++) {
      if (whole.startsWith(part, at)) {
        return at;
      }
      skips -= Character.isWhitespace(whole.charAt(at)) ? 0 : 1;
    }
    return -1;
  }

  TextPassage replaceAll(Pattern pattern, Function<MatchResult, String> replacement) {
    Builder replaced = rewrite();
    int done = 0;
    for (Matcher match = pattern.matcher(text); match.find(); done = match.end()) {
      replaced.copy(done, match.start()).add(replacement.apply(match), match.start(), match.end());
    }
    return replaced.copy(done, text.length()).build();
  }

  Builder rewrite() {
    return new Builder();
  }

  /** Makes another passage of this one's ranges. */
  final class Builder {
    private final StringBuilder built = new StringBuilder();
    private int[] builtStarts = NONE;
    private int[] builtEnds = NONE;

    Builder copy(int from, int to) {
      int at = built.length();
      built.append(text, from, to);
      if (pointer != null) {
        grow();
        System.arraycopy(starts, from, builtStarts, at, to - from);
        System.arraycopy(ends, from, builtEnds, at, to - from);
      }
      return this;
    }

    /** Adds what stands for a range, which is empty if the original has nothing for it. */
    Builder add(String other, int from, int to) {
      int at = built.length();
      built.append(other);
      if (pointer != null) {
        grow();
        Arrays.fill(builtStarts, at, built.length(), from < to ? starts[from] : 0);
        Arrays.fill(builtEnds, at, built.length(), from < to ? ends[to - 1] : 0);
      }
      return this;
    }

    TextPassage build() {
      return new TextPassage(built.toString(), pointer, builtStarts, builtEnds);
    }

    private void grow() {
      builtStarts = ArrayUtil.grow(builtStarts, built.length());
      builtEnds = ArrayUtil.grow(builtEnds, built.length());
    }
  }
}

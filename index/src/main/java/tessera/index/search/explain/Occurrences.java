package tessera.index.search.explain;

import com.ibm.icu.text.UnicodeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.index.schema.Field;
import tessera.index.search.fuzzy.SoughtWords;
import tessera.index.text.Analysis;
import tessera.index.text.Tokens;

/**
 * Finds where one text has a query's words.
 *
 * <p>Analysis gives words and no offsets, and it joins, splits and stems. So this cuts the text
 * into pieces, and analyses each to see whether it gives a word that is sought. For a word that no
 * piece gives, such as "wifi" in "Wi-Fi", it tries longer and longer runs of pieces.
 */
final class Occurrences {
  /** Analysis joins no more parts than this. */
  private static final int MAX_RUN = 8;

  private static final UnicodeSet IN_WORD = new UnicodeSet("[[:L:][:M:][:N:][:Cf:]]").freeze();
  private static final UnicodeSet ATTACHED =
      new UnicodeSet("[[:M:][:Grapheme_Extend:][:Emoji_Modifier:]]").freeze();
  private static final UnicodeSet BETWEEN = new UnicodeSet("[[:White_Space:][:P:]]").freeze();

  private record Piece(int start, int end) {}

  private final String text;
  private final Field field;
  private final Analysis analysis;
  private final Runnable checkpoint;

  Occurrences(String text, Field field, Analysis analysis, Runnable checkpoint) {
    this.text = text;
    this.field = field;
    this.analysis = analysis;
    this.checkpoint = checkpoint;
  }

  /** The characters that they cover. */
  BitSet of(SoughtWords sought) {
    BitSet marked = new BitSet();
    List<Set<String>> unfound = new ArrayList<>(sought.formsAmong(allWords()));
    unfound.removeIf(Set::isEmpty);
    List<Piece> pieces = unfound.isEmpty() ? List.of() : cut();
    for (int run = 1; run <= MAX_RUN && !unfound.isEmpty(); run++) {
      Set<String> forms = new HashSet<>();
      unfound.forEach(forms::addAll);
      Set<String> found = markRuns(pieces, run, forms, marked);
      unfound.removeIf(word -> !Collections.disjoint(word, found));
    }
    return marked;
  }

  /** Marks each run of so many pieces that gives any of some words, and returns those given. */
  private Set<String> markRuns(List<Piece> pieces, int run, Set<String> forms, BitSet marked) {
    Set<String> found = new HashSet<>();
    for (int first = 0; first + run <= pieces.size(); first++) {
      int start = pieces.get(first).start;
      int end = pieces.get(first + run - 1).end;
      analysis.indexWords(
          text.substring(start, end),
          field.language(),
          utf8 -> {
            String word = utf8.utf8ToString();
            if (forms.contains(word)) {
              found.add(word);
              marked.set(start, end);
            }
          });
      checkpoint.run();
    }
    return found;
  }

  private Set<String> allWords() {
    checkpoint.run();
    Set<String> words = new HashSet<>();
    analysis.indexWords(text, field.language(), word -> words.add(word.utf8ToString()));
    return words;
  }

  /** A piece is a word, a symbol, or one character of an unspaced script. */
  private List<Piece> cut() {
    List<Piece> pieces = new ArrayList<>();
    for (int at = 0, end; at < text.length(); at = end) {
      int first = text.codePointAt(at);
      end = at + Character.charCount(first);
      if (!BETWEEN.contains(first)) {
        while (end < text.length() && goesOn(isSpelt(first), end)) {
          end += Character.charCount(text.codePointAt(end));
        }
        pieces.add(new Piece(at, end));
      }
    }
    return pieces;
  }

  private boolean goesOn(boolean isWord, int at) {
    int c = text.codePointAt(at);
    boolean isApostrophe = (c == '\'' || c == '’') && at + 1 < text.length();
    return ATTACHED.contains(c) || (isWord && isSpelt(isApostrophe ? text.codePointAt(at + 1) : c));
  }

  private static boolean isSpelt(int c) {
    return IN_WORD.contains(c) && !Tokens.isUnspaced(c);
  }
}

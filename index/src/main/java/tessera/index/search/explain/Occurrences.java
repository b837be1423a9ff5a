package tessera.index.search.explain;

import com.ibm.icu.text.UnicodeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.index.schema.Field;
import tessera.index.text.Analysis;
import tessera.index.text.Tokens;
import tessera.index.text.Traces;

/**
 * Finds where one text has a query's words.
 *
 * <p>Analysis gives words and no offsets, and it joins, splits and stems. So this cuts the text
 * into pieces, and analyses each to see whether it gives a word that is sought. For a word that no
 * piece gives, such as "wifi" in "Wi-Fi", it tries longer and longer runs of pieces, also with the
 * punctuation that they touch. A word that none of those gives is closed in on from both ends. A
 * text has up to forty runs for each piece, so only those are analysed whose {@link Traces} allow
 * it.
 */
final class Occurrences {
  /** Analysis joins no more parts than this. */
  private static final int MAX_RUN = 8;

  private static final UnicodeSet IN_WORD = new UnicodeSet("[[:L:][:M:][:N:][:Cf:]]").freeze();
  private static final UnicodeSet ATTACHED =
      new UnicodeSet("[[:M:][:Grapheme_Extend:][:Emoji_Modifier:]]").freeze();
  private static final UnicodeSet BETWEEN = new UnicodeSet("[[:White_Space:][:P:]]").freeze();

  private static final UnicodeSet PUNCTUATION = new UnicodeSet("[:P:]").freeze();
  private static final Pattern ENTITY = Pattern.compile("&#?\\w{1,32};");

  /** Some may belong to a word: .177, C#, 27" and 27''. */
  private static final List<Margins> MARGINS =
      List.of(
          new Margins(0, 0),
          new Margins(0, 1),
          new Margins(1, 0),
          new Margins(1, 1),
          new Margins(0, 2));

  private record Piece(int start, int end) {}

  /** How many marks of punctuation are taken in before a run, and after it. */
  private record Margins(int before, int after) {}

  private final String text;

  /** Nothing is marked from here on. */
  private final int limit;

  private final BitSet marked = new BitSet();
  private final Field field;
  private final Analysis analysis;
  private final Runnable checkpoint;

  Occurrences(String text, int limit, Field field, Analysis analysis, Runnable checkpoint) {
    this.limit = limit;
    this.text = text;
    this.field = field;
    this.analysis = analysis;
    this.checkpoint = checkpoint;
  }

  /**
   * The characters that they cover.
   *
   * @param sought gives, for each word of the query, those of the text's words that count for it
   */
  BitSet of(Function<Set<String>, List<Set<String>>> sought) {
    List<Set<String>> unfound = new ArrayList<>(sought.apply(wordsIn(0, text.length())));
    unfound.removeIf(Set::isEmpty);
    if (unfound.isEmpty()) {
      return marked;
    }
    List<Piece> pieces = cut();
    Traces traces = new Traces(text, analysis);
    for (int run = 1; run <= MAX_RUN; run++) {
      for (int i = 0; i < MARGINS.size() && !unfound.isEmpty(); i++) {
        Set<String> forms = new HashSet<>();
        unfound.forEach(forms::addAll);
        Set<String> found = markRuns(pieces, run, MARGINS.get(i), forms, traces);
        unfound.removeIf(word -> !Collections.disjoint(word, found));
      }
    }
    unfound.forEach(forms -> markFirst(pieces, forms));
    return marked;
  }

  /** Marks each run of so many pieces that gives any of some words, and returns those given. */
  private Set<String> markRuns(
      List<Piece> pieces, int run, Margins margins, Set<String> forms, Traces traces) {
    checkpoint.run();
    Set<String> found = new HashSet<>();
    for (int first = 0; first + run <= pieces.size(); first++) {
      int start = pieces.get(first).start - margins.before;
      int end = pieces.get(first + run - 1).end + margins.after;
      if (isPunctuation(start, start + margins.before)
          && isPunctuation(end - margins.after, end)
          && forms.stream().anyMatch(word -> traces.mayGive(start, end, word))) {
        Set<String> given = wordsIn(start, end);
        given.removeIf(word -> !forms.contains(word));
        if (!given.isEmpty() && end <= limit) {
          found.addAll(given);
          marked.set(start, end);
        }
      }
    }
    return found;
  }

  private boolean isPunctuation(int from, int to) {
    return from >= 0 && to <= text.length() && PUNCTUATION.containsAll(text.substring(from, to));
  }

  /** Marks the first run, of any length, that gives one of some words. */
  private void markFirst(List<Piece> pieces, Set<String> forms) {
    int last = leastOf(pieces.size(), i -> gives(forms, 0, pieces.get(i).end));
    if (last < pieces.size() && pieces.get(last).end <= limit) {
      int end = pieces.get(last).end;
      int first = leastOf(last + 1, i -> !gives(forms, pieces.get(i).start, end)) - 1;
      marked.set(first < 0 ? 0 : pieces.get(first).start, end);
    }
  }

  /** A number that passes where the one before it does not, or the bound if it finds none. */
  private static int leastOf(int bound, IntPredicate test) {
    int low = 0;
    for (int high = bound; low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private boolean gives(Set<String> forms, int start, int end) {
    return !Collections.disjoint(wordsIn(start, end), forms);
  }

  private Set<String> wordsIn(int start, int end) {
    checkpoint.run();
    Set<String> words = new HashSet<>();
    analysis.indexWords(
        text.substring(start, end), field.language(), word -> words.add(word.utf8ToString()));
    return words;
  }

  /** A piece is a word, a symbol, an entity, or one character of an unspaced script. */
  private List<Piece> cut() {
    List<Piece> pieces = new ArrayList<>();
    Matcher entity = ENTITY.matcher(text);
    for (int at = 0, end; at < text.length(); at = end) {
      int first = text.codePointAt(at);
      end = at + Character.charCount(first);
      if (first == '&' && entity.region(at, text.length()).lookingAt()) {
        end = entity.end();
        pieces.add(new Piece(at, end));
      } else if (!BETWEEN.contains(first)) {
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

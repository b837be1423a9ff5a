package tessera.index.search.relevance;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.index.search.request.Signal;
import tessera.index.text.Analysis;
import tessera.index.text.Plurals;
import tessera.index.text.Tokens;

/** Compares one listing's headline after another with the {@link Tokens} of a query. */
final class HeadlineMatcher {
  private static final int NONE = -1;

  /** Of all of one listing's headline. Splitting a megabyte takes a tenth of a second. */
  private static final int MAX_CHARS = 10_000;

  /** The distinct tokens as typed, and the same with their plurals folded. */
  private final WeightedTokens forms = new WeightedTokens();

  private final WeightedTokens words = new WeightedTokens();

  /** Numbers the distinct pairs of neighbouring words. */
  private final Map<Long, Integer> pairs = new HashMap<>();

  /** The last token, if it may be the start of a word. */
  private final @Nullable String start;

  private final int lastWord;
  private final Analysis analysis;

  // Of the present listing.
  private final BitSet heldPairs = new BitSet();
  private int charsLeft = MAX_CHARS;
  private int titleTokens;
  private int titleTokensAsked;

  HeadlineMatcher(String query, boolean prefix, Analysis analysis) {
    this.analysis = analysis;
    List<String> tokens = Tokens.of(query);
    int previous = NONE;
    for (String token : tokens) {
      forms.add(token);
      int word = words.add(Plurals.fold(token));
      if (previous != NONE) {
        pairs.putIfAbsent(pair(previous, word), pairs.size());
      }
      previous = word;
    }
    lastWord = previous;
    boolean unfinished = prefix && !tokens.isEmpty() && query.equals(query.stripTrailing());
    start = unfinished ? tokens.getLast() : null;
  }

  int wordCount() {
    return words.count();
  }

  /**
   * Takes one value of a headline field.
   *
   * @param isTitle false for a keyword, such as a brand, whose length says nothing
   */
  void add(String text, boolean isTitle) {
    if (charsLeft == 0 || text.isEmpty()) {
      return;
    }
    int previous = NONE;
    for (String token : Tokens.of(analysis.shown(takeStartOf(text)))) {
      int word = words.hold(Plurals.fold(token));
      if (word != NONE) {
        forms.hold(token);
      } else if (start != null && token.startsWith(start)) {
        word = lastWord;
      }
      if (isTitle) {
        addToTitle(previous, word);
      }
      previous = word;
    }
  }

  /** Sets the parts of a score that come from the values given, and forgets those. */
  void finish(Score score) {
    score.set(Signal.WHOLE_WORD, words.takeHeldWeight(), words.totalWeight());
    score.set(Signal.EXACT_FORM, forms.takeHeldWeight(), forms.totalWeight());
    score.set(Signal.ADJACENT, heldPairs.cardinality(), pairs.size());
    score.set(Signal.TITLE_SHARE, titleTokensAsked, titleTokens);
    heldPairs.clear();
    charsLeft = MAX_CHARS;
    titleTokens = 0;
    titleTokensAsked = 0;
  }

  private String takeStartOf(String text) {
    int end = 0;
    for (; end < text.length() && charsLeft > 0; charsLeft--) {
      end += Character.charCount(text.codePointAt(end));
    }
    return text.substring(0, end);
  }

  private void addToTitle(int previous, int word) {
    titleTokens++;
    titleTokensAsked += word == NONE ? 0 : 1;
    Integer pair = word == NONE || previous == NONE ? null : pairs.get(pair(previous, word));
    if (pair != null) {
      heldPairs.set(pair);
    }
  }

  private static long pair(int first, int second) {
    return ((long) first << Integer.SIZE) | second;
  }
}

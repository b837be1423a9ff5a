package tessera.index.search.relevance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.search.request.Signal;
import tessera.index.text.HeadlineTokens;
import tessera.index.text.Plurals;
import tessera.index.text.Tokens;

/** Compares one listing's headline after another with the {@link Tokens} of a query. */
final class HeadlineMatcher {
  private static final int MAX_LETTERS = 8;
  private static final int NUMBER_BONUS = 4;

  /** A distinct token of the query, or a pair of neighbours, which counts once in a listing. */
  private static final class Sought {
    final int weight;

    /** For a word, the pairs that it begins, by their second word. */
    final IdentityHashMap<Sought, Sought> pairs = new IdentityHashMap<>(1);

    private int lastHolder;

    Sought(int weight) {
      this.weight = weight;
    }

    /** Its weight, unless this listing has had that. */
    int holdBy(int listing) {
      int gain = lastHolder == listing ? 0 : weight;
      lastHolder = listing;
      return gain;
    }
  }

  /**
   * A token that is one of the query's words, singular or plural.
   *
   * @param form null unless the query has it just so
   */
  private record Spelling(Sought word, @Nullable Sought form) {}

  private final List<Spelling> spellings = new ArrayList<>();

  /** Those, in their order. */
  private final TokenSet sought;

  private final HeadlineTokens token = new HeadlineTokens();

  /** The places of the headline's tokens that may be the query's. */
  private int[] likely = new int[64];

  private int wordsWeight;
  private int formsWeight;
  private int pairCount;
  private @Nullable Sought lastWord;

  /** The last token, if it may be the start of a word. */
  private final TokenSet.@Nullable Member start;

  private int listing;

  HeadlineMatcher(String query, boolean prefix) {
    List<String> tokens = Tokens.of(query);
    Map<String, Sought> forms = new HashMap<>();
    Map<String, Sought> words = new HashMap<>();
    for (String token : tokens) {
      forms.computeIfAbsent(token, HeadlineMatcher::weighed);
      Sought word = words.computeIfAbsent(Plurals.fold(token), HeadlineMatcher::weighed);
      if (lastWord != null && lastWord.pairs.putIfAbsent(word, new Sought(1)) == null) {
        pairCount++;
      }
      lastWord = word;
    }
    forms.values().forEach(form -> formsWeight += form.weight);
    List<String> spelt = new ArrayList<>();
    words.forEach(
        (folded, word) -> {
          wordsWeight += word.weight;
          for (String spelling : Plurals.spellings(folded)) {
            if (!spelling.equals(folded) || Plurals.fold(folded).equals(folded)) {
              spellings.add(new Spelling(word, forms.get(spelling)));
              spelt.add(spelling);
            }
          }
        });
    sought = new TokenSet(spelt);
    boolean isUnfinished = prefix && !tokens.isEmpty() && query.equals(query.stripTrailing());
    start = isUnfinished ? TokenSet.Member.of(tokens.getLast()) : null;
  }

  boolean hasWords() {
    return lastWord != null;
  }

  /** Sets the parts of a score that come from a listing's {@link HeadlineTokens}. */
  void score(BytesRefBuilder headline, Scores scores, int row) {
    likely = ArrayUtil.growNoCopy(likely, headline.length());
    int[] places = likely;
    int count = 0;
    // A keyword, such as a brand, has a length that says nothing.
    int titleTokens = 0;
    int anyMayCount = start == null ? 0 : 1;
    token.reset(headline);
    // Without a branch on what it reads, which a processor could not predict.
    for (int place = 0; token.next(); place = token.end()) {
      titleTokens += token.titleBit();
      places[count] = place;
      count += sought.mayHave(token.head()) | anyMayCount;
    }
    weigh(count, titleTokens, scores, row);
  }

  private void weigh(int count, int titleTokens, Scores scores, int row) {
    listing++;
    int heldWords = 0;
    int heldForms = 0;
    int heldPairs = 0;
    int titleTokensAsked = 0;
    Sought previous = null;
    for (int i = 0, previousEnd = 0; i < count; i++) {
      token.moveTo(likely[i]);
      int number = sought.find(token);
      Sought word;
      if (number == TokenSet.ABSENT) {
        word = start != null && start.isStartOf(token) ? lastWord : null;
      } else {
        Spelling spelling = spellings.get(number);
        word = spelling.word;
        heldWords += spelling.word.holdBy(listing);
        heldForms += spelling.form == null ? 0 : spelling.form.holdBy(listing);
      }
      if (word != null && token.titleBit() != 0) {
        boolean follows = previousEnd == likely[i] && !token.opensValue();
        Sought pair = previous != null && follows ? previous.pairs.get(word) : null;
        heldPairs += pair == null ? 0 : pair.holdBy(listing);
        titleTokensAsked++;
        previous = word;
        previousEnd = token.end();
      }
    }
    scores.shares(Signal.WHOLE_WORD)[row] = Scores.share(heldWords, wordsWeight);
    scores.shares(Signal.EXACT_FORM)[row] = Scores.share(heldForms, formsWeight);
    scores.shares(Signal.ADJACENT)[row] = Scores.share(heldPairs, pairCount);
    scores.shares(Signal.TITLE_SHARE)[row] = Scores.share(titleTokensAsked, titleTokens);
  }

  /**
   * Long words and numbers tend to be the rare ones, so they weigh more, and no other listing need
   * be asked.
   */
  private static Sought weighed(String token) {
    boolean isNumber = token.charAt(0) >= '0' && token.charAt(0) <= '9';
    int letters = token.codePointCount(0, token.length());
    return new Sought(Math.min(MAX_LETTERS, letters) + (isNumber ? NUMBER_BONUS : 0));
  }
}

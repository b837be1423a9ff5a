package tessera.index.search.relevance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Schema;
import tessera.index.search.request.Signal;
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
  private final PackedTokens spelt = new PackedTokens();

  private final TokenSet asText;
  private TokenSet asCodes;
  private LongUnaryOperator decoder = LongUnaryOperator.identity();

  /** Where the tokens start that may be the query's: twice the index, and one more in a title. */
  private int[] likely = new int[64];

  private int wordsWeight;
  private int formsWeight;
  private int pairCount;
  private @Nullable Sought lastWord;

  /** The last token, if it may be the start of a word. */
  private @Nullable PackedTokens start;

  private int listing;

  HeadlineMatcher(String query, boolean prefix, Schema schema) {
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
    asText = new TokenSet(spelt);
    asCodes = asText;
    if (prefix && !tokens.isEmpty() && query.equals(query.stripTrailing())) {
      start = new PackedTokens();
      start.add(tokens.getLast());
    }
  }

  boolean hasWords() {
    return lastWord != null;
  }

  /** Says whether it can then {@link #scoreCoded}. */
  boolean learn(TokenCodes codes) {
    PackedTokens coded = new PackedTokens();
    if (!codes.encode(spelt, coded)) {
      return false;
    }
    asCodes = new TokenSet(coded);
    decoder = codes::decode;
    return true;
  }

  /** Sets the parts of a score that come from a listing's headline. */
  void score(PackedTokens headline, Score score) {
    compare(headline, asText, LongUnaryOperator.identity(), score);
  }

  void scoreCoded(PackedTokens headline, Score score) {
    compare(headline, asCodes, decoder, score);
  }

  private void compare(
      PackedTokens headline, TokenSet sought, LongUnaryOperator toText, Score score) {
    likely = ArrayUtil.growNoCopy(likely, headline.length);
    int[] places = likely;
    long[] longs = headline.longs;
    int count = 0;
    int titleTokens = 0;
    int anyMayCount = start == null ? 0 : 1;
    // 0 in a keyword, such as a brand, whose length says nothing.
    int inTitle = 0;
    // Without a branch on what it reads, which a processor could not predict.
    for (int at = 0, follows = 0; at < headline.length; at++) {
      long part = longs[at];
      int opensTitle = isZero(part - PackedTokens.TITLE);
      int isMark = opensTitle | isZero(part - PackedTokens.KEYWORD);
      int isFirst = (isMark | follows) ^ 1;
      inTitle = (inTitle & ~isMark) | opensTitle;
      titleTokens += isFirst & inTitle;
      places[count] = 2 * at + inTitle;
      count += isFirst & (sought.mayStartWith(part) | anyMayCount);
      follows = isZero(part >>> (Long.SIZE - Byte.SIZE)) ^ 1;
    }
    weigh(longs, count, titleTokens, sought, toText, score);
  }

  private void weigh(
      long[] longs,
      int count,
      int titleTokens,
      TokenSet sought,
      LongUnaryOperator toText,
      Score score) {
    listing++;
    int heldWords = 0;
    int heldForms = 0;
    int heldPairs = 0;
    int titleTokensAsked = 0;
    Sought previous = null;
    for (int i = 0, previousEnd = 0; i < count; i++) {
      int at = likely[i] >>> 1;
      int number = sought.find(longs, at);
      Sought word;
      if (number == TokenSet.ABSENT) {
        word = hasStart(longs, at, toText) ? lastWord : null;
      } else {
        Spelling spelling = spellings.get(number);
        word = spelling.word;
        heldWords += spelling.word.holdBy(listing);
        heldForms += spelling.form == null ? 0 : spelling.form.holdBy(listing);
      }
      if (word != null && (likely[i] & 1) != 0) {
        Sought pair = previous == null || previousEnd != at ? null : previous.pairs.get(word);
        heldPairs += pair == null ? 0 : pair.holdBy(listing);
        titleTokensAsked++;
        previous = word;
        previousEnd = PackedTokens.endOf(longs, at);
      }
    }
    score.set(Signal.WHOLE_WORD, heldWords, wordsWeight);
    score.set(Signal.EXACT_FORM, heldForms, formsWeight);
    score.set(Signal.ADJACENT, heldPairs, pairCount);
    score.set(Signal.TITLE_SHARE, titleTokensAsked, titleTokens);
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

  private boolean hasStart(long[] longs, int at, LongUnaryOperator toText) {
    if (start == null) {
      return false;
    }
    int last = start.length - 1;
    for (int i = 0; i < last; i++) {
      if (start.longs[i] != toText.applyAsLong(longs[at + i])) {
        return false;
      }
    }
    long part = start.longs[last];
    int typedBits = Long.SIZE - (Long.numberOfLeadingZeros(part) & -Byte.SIZE);
    return (toText.applyAsLong(longs[at + last]) & ((1L << typedBits) - 1)) == part;
  }

  /** 1 or 0. */
  private static int isZero(long bits) {
    return Long.numberOfLeadingZeros(bits) / Long.SIZE;
  }
}

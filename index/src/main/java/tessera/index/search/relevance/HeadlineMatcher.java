package tessera.index.search.relevance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tessera.index.search.request.Signal;
import tessera.index.text.Plurals;
import tessera.index.text.Tokens;

/** Compares one listing's headline after another with the {@link Tokens} of a query. */
final class HeadlineMatcher {
  private static final long HASH_MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  /** Most tokens are none of the query's, and find their slot empty. */
  private static final int SLOTS_PER_SPELLING = 16;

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
   * @param at where it is among the packed spellings
   * @param form null unless the query has it just so
   */
  private record Spelling(int at, Sought word, @Nullable Sought form) {}

  private final PackedTokens spellings = new PackedTokens();
  private final @Nullable Spelling[] slots;
  private final int shift;
  private int wordsWeight;
  private int formsWeight;
  private int pairCount;
  private @Nullable Sought lastWord;

  /** The last token, if it may be the start of a word. */
  private @Nullable PackedTokens start;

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
    List<Spelling> all = new ArrayList<>();
    words.forEach(
        (folded, word) -> {
          wordsWeight += word.weight;
          for (String spelling : Plurals.spellings(folded)) {
            if (!spelling.equals(folded) || Plurals.fold(folded).equals(folded)) {
              all.add(new Spelling(spellings.length, word, forms.get(spelling)));
              spellings.add(spelling);
            }
          }
        });
    shift = Long.numberOfLeadingZeros(SLOTS_PER_SPELLING * (all.size() + 1L));
    slots = new Spelling[1 << -shift];
    all.forEach(this::insert);
    if (prefix && !tokens.isEmpty() && query.equals(query.stripTrailing())) {
      start = new PackedTokens();
      start.add(tokens.getLast());
    }
  }

  boolean hasWords() {
    return lastWord != null;
  }

  /** Sets the parts of a score that come from a listing's headline. */
  void score(PackedTokens headline, Score score) {
    listing++;
    long[] longs = headline.longs;
    int heldWords = 0;
    int heldForms = 0;
    int heldPairs = 0;
    int titleTokens = 0;
    int titleTokensAsked = 0;
    // 0 in a keyword, such as a brand, whose length says nothing.
    int inTitle = 0;
    Sought previous = null;
    for (int at = 0; at < headline.length; at = endOf(longs, at)) {
      if (longs[at] == PackedTokens.TITLE || longs[at] == PackedTokens.KEYWORD) {
        inTitle = longs[at] == PackedTokens.TITLE ? 1 : 0;
        previous = null;
        continue;
      }
      Spelling spelling = slots[slotOf(longs, at)];
      Sought word = spelling != null ? spelling.word : hasStart(longs, at) ? lastWord : null;
      if (spelling != null) {
        heldWords += spelling.word.holdBy(listing);
        heldForms += spelling.form == null ? 0 : spelling.form.holdBy(listing);
      }
      if (word != null) {
        Sought pair = previous == null || inTitle == 0 ? null : previous.pairs.get(word);
        heldPairs += pair == null ? 0 : pair.holdBy(listing);
        titleTokensAsked += inTitle;
      }
      titleTokens += inTitle;
      previous = word;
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

  private void insert(Spelling spelling) {
    slots[slotOf(spellings.longs, spelling.at)] = spelling;
  }

  /** Where the token at an index is, or would go. */
  private int slotOf(long[] longs, int at) {
    long hash = longs[at] * HASH_MULTIPLIER;
    for (int i = at; PackedTokens.goesOn(longs[i]); i++) {
      hash = (hash ^ longs[i + 1]) * HASH_MULTIPLIER;
    }
    int slot = (int) (hash >>> shift);
    for (Spelling there = slots[slot];
        there != null && !is(there, longs, at);
        there = slots[slot]) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean is(Spelling spelling, long[] longs, int at) {
    for (int i = 0; spellings.longs[spelling.at + i] == longs[at + i]; i++) {
      if (!PackedTokens.goesOn(longs[at + i])) {
        return true;
      }
    }
    return false;
  }

  private boolean hasStart(long[] longs, int at) {
    if (start == null) {
      return false;
    }
    int last = start.length - 1;
    for (int i = 0; i < last; i++) {
      if (start.longs[i] != longs[at + i]) {
        return false;
      }
    }
    long part = start.longs[last];
    int typedBits = Long.SIZE - (Long.numberOfLeadingZeros(part) & -Byte.SIZE);
    return (longs[at + last] & ((1L << typedBits) - 1)) == part;
  }

  private static int endOf(long[] longs, int at) {
    int last = at;
    while (PackedTokens.goesOn(longs[last])) {
      last++;
    }
    return last + 1;
  }
}

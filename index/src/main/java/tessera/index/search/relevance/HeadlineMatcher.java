package tessera.index.search.relevance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.text.HeadlineTokens.IN_TITLE;
import static tessera.index.text.HeadlineTokens.LENGTH_SHIFT;
import static tessera.index.text.HeadlineTokens.OPENS_VALUE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.ShortBytes;
import tessera.index.search.request.Signal;
import tessera.index.text.Analysis;
import tessera.index.text.HeadlineSplitter;
import tessera.index.text.HeadlineTokens;
import tessera.index.text.Plurals;
import tessera.index.text.Tokens;
import tessera.index.text.WordMemo;

/**
 * Compares one listing's headline after another with the {@link Tokens} of a query. The query's
 * distinct words, its forms of them and its pairs of neighbours each count once in a listing. They
 * share one range of numbers, in which 0 stands for none and weighs nothing.
 */
final class HeadlineMatcher {
  private static final int MAX_LETTERS = 8;
  private static final int NUMBER_BONUS = 4;
  private static final int SIGN_SHIFT = Integer.SIZE - 1;

  private static final WordMemo<List<String>> SPELLINGS = new WordMemo<>(1 << 13);

  // By number: what each weighs, and the last listing that had it.
  private final int[] weights;
  private final int[] lastHolders;
  private int numbered = 1;

  /** The tokens that are one of the query's words, singular or plural. */
  private final TokenSet spellings;

  // By a spelling's number: its word, and its form if the query has it just so.
  private final int[] wordOf;
  private final int[] formOf;

  // Open addressing: the two words of a pair, and its number.
  private final long[] pairKeys;
  private final int[] pairs;

  private int wordsWeight;
  private int formsWeight;
  private int pairCount;
  private int lastWord;

  /** The last token, if it may be the start of a word, and otherwise nothing. */
  private final byte[] start;

  private final long startHead;
  private int listing;

  /** Of the headline's tokens that may be the query's: the header, above where the text starts. */
  private long[] likely = new long[64];

  HeadlineMatcher(String query, boolean prefix, Analysis analysis) {
    List<String> tokens = HeadlineSplitter.tokensOf(query, analysis);
    weights = new int[1 + 3 * tokens.size()];
    lastHolders = new int[weights.length];
    pairKeys = new long[Integer.highestOneBit(16 * tokens.size() + 1)];
    pairs = new int[pairKeys.length];
    Map<String, Integer> forms = new HashMap<>();
    Map<String, Integer> words = new HashMap<>();
    for (String token : tokens) {
      forms.computeIfAbsent(token, form -> number(weightOf(form)));
      addAfterLast(words.computeIfAbsent(Plurals.fold(token), word -> number(weightOf(word))));
    }
    forms.values().forEach(form -> formsWeight += weights[form]);
    List<String> spelt = new ArrayList<>();
    List<Integer> meant = new ArrayList<>();
    words.forEach(
        (folded, word) -> {
          wordsWeight += weights[word];
          for (String spelling :
              SPELLINGS.of(folded, Plurals.class, HeadlineMatcher::spellingsOf)) {
            spelt.add(spelling);
            meant.add(word);
          }
        });
    spellings = new TokenSet(spelt);
    wordOf = new int[spelt.size() + 1];
    formOf = new int[wordOf.length];
    for (int i = 0; i < spelt.size(); i++) {
      wordOf[i + 1] = meant.get(i);
      formOf[i + 1] = forms.getOrDefault(spelt.get(i), 0);
    }
    boolean isUnfinished = prefix && !tokens.isEmpty() && query.equals(query.stripTrailing());
    start = isUnfinished ? tokens.getLast().getBytes(UTF_8) : new byte[0];
    startHead = ShortBytes.word(Arrays.copyOf(start, Long.BYTES), 0);
  }

  boolean hasWords() {
    return lastWord != 0;
  }

  /** Sets the parts of a row's score that come from its {@link HeadlineTokens}. */
  void score(BytesRefBuilder headline, Scores scores, int row) {
    byte[] bytes = ShortBytes.reserve(headline, 0);
    int limit = headline.length();
    if (likely.length < limit) {
      likely = ArrayUtil.growNoCopy(likely, limit);
    }
    long[] found = likely;
    long startMask = start.length == 0 ? 0 : -1L >>> -(Byte.SIZE * Math.min(start.length, 8));
    long wantedStart = start.length == 0 ? 1 : startHead;
    int count = 0;
    // A keyword, such as a brand, has a length that says nothing.
    int titleTokens = 0;
    // Without a branch on what it reads, which a processor could not predict.
    for (int at = 0; at < limit; ) {
      int header = bytes[at++];
      if (header < 0) {
        header = HeadlineTokens.headerAt(bytes, at - 1);
        at += HeadlineTokens.sizeOf(header) - 1;
      }
      int length = header >>> LENGTH_SHIFT;
      long head = ShortBytes.word(bytes, at, length);
      titleTokens += header & IN_TITLE;
      found[count] = ((long) header << Integer.SIZE) | at;
      long unlike = (head & startMask) ^ wantedStart;
      count +=
          spellings.mayHave(head, length) | (int) ((~unlike & (unlike - 1)) >>> (Long.SIZE - 1));
      at += length;
    }
    weigh(bytes, count, titleTokens, scores, row);
  }

  private void weigh(byte[] bytes, int count, int titleTokens, Scores scores, int row) {
    listing++;
    int heldWords = 0;
    int heldForms = 0;
    int heldPairs = 0;
    int titleTokensAsked = 0;
    for (int i = 0, previous = 0, previousEnd = 0; i < count; i++) {
      int at = (int) likely[i];
      int header = (int) (likely[i] >>> Integer.SIZE);
      int length = header >>> LENGTH_SHIFT;
      int spelling = spellings.find(bytes, at, length);
      int word = wordOf[spelling];
      heldWords += hold(word);
      heldForms += hold(formOf[spelling]);
      if (spelling == TokenSet.ABSENT && hasStart(bytes, at, length)) {
        word = lastWord;
      }
      word &= -(header & IN_TITLE);
      int gap = (at - HeadlineTokens.sizeOf(header) - previousEnd) | (header & OPENS_VALUE);
      heldPairs += hold(pairs[pairSlot(previous & ~(-gap >> SIGN_SHIFT), word)]);
      titleTokensAsked += -word >>> SIGN_SHIFT;
      previous = word;
      previousEnd = at + length;
    }
    scores.shares(Signal.WHOLE_WORD)[row] = Scores.share(heldWords, wordsWeight);
    scores.shares(Signal.EXACT_FORM)[row] = Scores.share(heldForms, formsWeight);
    scores.shares(Signal.ADJACENT)[row] = Scores.share(heldPairs, pairCount);
    scores.shares(Signal.TITLE_SHARE)[row] = Scores.share(titleTokensAsked, titleTokens);
  }

  /** Its weight, unless this listing has had that. */
  private int hold(int number) {
    int gain = weights[number] & ((lastHolders[number] - listing) >> SIGN_SHIFT);
    lastHolders[number] = listing;
    return gain;
  }

  private boolean hasStart(byte[] bytes, int at, int length) {
    return start.length > 0
        && start.length <= length
        && Arrays.equals(start, 0, start.length, bytes, at, at + start.length);
  }

  /** That of the pair, or else an empty one. */
  private int pairSlot(int first, int second) {
    long key = ((long) first << Integer.SIZE) | second;
    int slot = (first * 5 + second) & (pairs.length - 1);
    // One branch, which is taken only for the slot of another pair.
    while ((pairKeys[slot] ^ key) * (-pairs[slot] >>> SIGN_SHIFT) != 0) {
      slot = (slot + 1) & (pairs.length - 1);
    }
    return slot;
  }

  private void addAfterLast(int word) {
    int slot = pairSlot(lastWord, word);
    if (lastWord != 0 && pairs[slot] == 0) {
      pairKeys[slot] = ((long) lastWord << Integer.SIZE) | word;
      pairs[slot] = number(1);
      pairCount++;
    }
    lastWord = word;
  }

  private static List<String> spellingsOf(String folded) {
    List<String> all = Plurals.spellings(folded);
    return List.copyOf(all.subList(Plurals.fold(folded).equals(folded) ? 0 : 1, all.size()));
  }

  private int number(int weight) {
    weights[numbered] = weight;
    return numbered++;
  }

  /**
   * Long words and numbers tend to be the rare ones, so they weigh more, and no other listing need
   * be asked.
   */
  private static int weightOf(String token) {
    boolean isNumber = token.charAt(0) >= '0' && token.charAt(0) <= '9';
    int letters = token.codePointCount(0, token.length());
    return Math.min(MAX_LETTERS, letters) + (isNumber ? NUMBER_BONUS : 0);
  }
}

package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentCache;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;
import tessera.index.text.Alternative;
import tessera.index.text.Analysis;
import tessera.index.text.HalfTypedGuess;
import tessera.index.text.Language;
import tessera.index.text.ParsedQuery;
import tessera.index.text.QueryWord;
import tessera.index.text.WordGuesses;
import tessera.index.text.WordMemo;

/**
 * Rules out the {@link WordGuesses} that are no words of any segment, which is nearly all of them.
 * Most searches need this, so it asks the node's {@link Vocabulary}, and a segment's own dictionary
 * only about what that does not cover.
 */
final class GuessFilter implements WordGuesses.Sieve {
  private static final long NOT_LEARNT = 0;

  /**
   * A word's guesses. They hold in any snapshot that lacks the same spellings, since one guess too
   * many finds nothing.
   *
   * @param lacked the hashes of those that ruled out the others
   */
  private record Sifted(List<Alternative> guesses, long[] lacked) {}

  private record Rules(Analysis analysis, String form) {}

  private static final SegmentCache.Key<WordMemo<AtomicReference<@Nullable Sifted>>> OF_WORDS =
      new SegmentCache.Key<>();

  private final IndexView view;
  private final Analysis analysis;
  private final List<KnownWords> known = new ArrayList<>(1);
  private final List<LiveSegment> unlearnt = new ArrayList<>(0);

  private boolean isReady;

  // The spellings that the filters have ruled out, and whether anything else was ruled out too.
  private final Hashes lacked = new Hashes();
  private boolean hasRuledOutMore;

  /** One search uses it. It costs nothing until it is asked. */
  GuessFilter(IndexView view, Analysis analysis) {
    this.analysis = analysis;
    this.view = view;
  }

  List<Alternative> guessesAt(ParsedQuery query) {
    getReady();
    return WordGuesses.of(query, analysis, this, this::guessesAt);
  }

  private List<Alternative> guessesAt(QueryWord word) {
    AtomicReference<@Nullable Sifted> kept =
        view.cache()
            .get(OF_WORDS, () -> new WordMemo<>(1 << 14))
            .of(word.typed(), new Rules(analysis, word.word()), _ -> new AtomicReference<>());
    Sifted before = kept.get();
    if (before != null && lacksAll(before.lacked)) {
      return before.guesses;
    }
    lacked.count = 0;
    hasRuledOutMore = false;
    List<Alternative> guesses = List.copyOf(WordGuesses.ofWord(word, analysis, this));
    if (unlearnt.isEmpty() && !known.isEmpty() && !hasRuledOutMore) {
      kept.set(new Sifted(guesses, Arrays.copyOf(lacked.values, lacked.count)));
    }
    return guesses;
  }

  private boolean lacksAll(long[] hashes) {
    boolean mayHaveOne = !unlearnt.isEmpty();
    for (KnownWords words : known) {
      // No test waits for another, so their cache misses overlap.
      for (long hash : hashes) {
        mayHaveOne |= words.mayHaveSpelling(hash);
      }
    }
    return !mayHaveOne;
  }

  List<HalfTypedGuess> halfTypedGuessesAt(ParsedQuery query) {
    getReady();
    return WordGuesses.halfTyped(query, analysis, this);
  }

  private void getReady() {
    if (!isReady && !sortSegments()) {
      Vocabulary.of(view).learn(view.segments(), Vocabulary.LESSON_WORDS);
      var _ = sortSegments();
    }
    isReady = true;
  }

  @Override
  public void expect(Consumer<WordGuesses.Sieve> tests) {
    Rehearsal rehearsal = new Rehearsal();
    tests.accept(rehearsal);
    for (KnownWords words : known) {
      words.prefetch(rehearsal.asked.values, rehearsal.asked.count);
    }
  }

  /** Notes what will be asked, since each question alone would wait for its own cache miss. */
  private static final class Rehearsal implements WordGuesses.Sieve {
    final Hashes asked = new Hashes();

    @Override
    public boolean mayBeHeld(String text, int from, int to, String rest) {
      asked.add(hashOf(text, from, to, rest));
      return from > 0;
    }
  }

  private static final class Hashes {
    long[] values = new long[16];
    int count;

    void add(long hash) {
      values = ArrayUtil.grow(values, count + 1);
      values[count++] = hash;
    }
  }

  /** The hash of a range of one text followed by another, or {@link #NOT_LEARNT}. */
  private static long hashOf(String text, int from, int to, String rest) {
    // A short word of another alphabet may be among those that are not learnt.
    boolean isLearnt = text.charAt(from) < 0x80 || to - from > 2;
    long hash = WordFilter.EMPTY_HASH;
    for (int at = from; at < to + rest.length(); at++) {
      char letter = at < to ? text.charAt(at) : rest.charAt(at - to);
      isLearnt &= Vocabulary.learnsWordsWith(letter);
      hash = WordFilter.extend(hash, letter);
    }
    return isLearnt ? hash : NOT_LEARNT;
  }

  @Override
  public boolean mayBeHeld(String text, int from, int to, String rest) {
    long hash = hashOf(text, from, to, rest);
    boolean mayBe = hash == NOT_LEARNT || !unlearnt.isEmpty();
    for (int i = 0; i < known.size(); i++) {
      mayBe |= known.get(i).mayHaveSpelling(hash);
    }
    if (!mayBe) {
      lacked.add(hash);
    }
    return mayBe;
  }

  @Override
  public boolean mayBeStart(String start) {
    return !unlearnt.isEmpty()
        || !Vocabulary.learns(start)
        || known.stream().anyMatch(words -> words.mayHaveStart(start));
  }

  @Override
  public Set<String> among(List<String> words) {
    if (words.isEmpty()) {
      return Set.of();
    }
    List<String> learnable = new ArrayList<>(words.size());
    List<String> others = new ArrayList<>(0);
    for (String word : words) {
      (Language.isStem(word) || Vocabulary.learns(word) ? learnable : others).add(word);
    }
    Set<String> held = new HashSet<>();
    known.forEach(set -> addKnown(learnable, set, held));
    learnable.removeIf(held::contains);
    addFound(learnable, unlearnt, held);
    addFound(others, view.segments(), held);
    hasRuledOutMore |= !held.containsAll(others);
    return held;
  }

  /** Says whether all have been learnt. */
  private boolean sortSegments() {
    known.clear();
    unlearnt.clear();
    for (LiveSegment live : view.segments()) {
      KnownWords covering = Vocabulary.covering(live.segment());
      if (covering == null) {
        unlearnt.add(live);
      } else if (!known.contains(covering)) {
        known.add(covering);
      }
    }
    return unlearnt.isEmpty();
  }

  private void addKnown(List<String> words, KnownWords known, Set<String> held) {
    long[] hashes = new long[words.size()];
    Arrays.setAll(hashes, i -> WordFilter.hashOf(words.get(i)));
    known.prefetch(hashes, hashes.length);
    List<Term> likely = new ArrayList<>();
    for (int i = 0; i < hashes.length; i++) {
      if (!known.mayHaveSpelling(hashes[i])) {
        lacked.add(hashes[i]);
      } else if (Language.isStem(words.get(i))) {
        held.add(words.get(i));
      } else {
        likely.add(termOf(words.get(i)));
      }
    }
    if (!likely.isEmpty()) {
      Set<Term> found = new HashSet<>();
      known.sift(likely, found);
      hasRuledOutMore |= !found.containsAll(likely);
      found.forEach(term -> held.add(TypoCandidates.textOf(term)));
    }
  }

  private static void addFound(List<String> words, List<LiveSegment> segments, Set<String> held) {
    if (words.isEmpty() || segments.isEmpty()) {
      return;
    }
    // They would only crowd the cache of terms.
    TermFinder finder =
        TermFinder.ofEach(segments, words.stream().map(GuessFilter::termOf).toList());
    for (int term = 0; term < words.size(); term++) {
      for (int index = 0; index < segments.size(); index++) {
        if (finder.postings(index, term) != null) {
          held.add(words.get(term));
          break;
        }
      }
    }
  }

  private static Term termOf(String word) {
    return Term.word(new BytesRef(word));
  }
}

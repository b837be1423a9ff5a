package tessera.index.search.fuzzy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.MatchCache;
import tessera.index.search.plan.MatchCache.Shelf;
import tessera.index.search.plan.MatchKey;
import tessera.index.search.request.MatchOptions;
import tessera.index.segment.LiveSegment;

/**
 * What the {@link Levels} of one search's segments share. From the docs read so far it guesses how
 * many words will be given up. A wrong guess costs time, and changes no answer.
 */
final class LevelSurvey {
  /** Fewer matches are a poor guide to how many there are. */
  private static final int MIN_SAMPLE = 16;

  /** Allows for chance, and for deleted listings. */
  private static final int MARGIN = 2;

  /** Keeping more matches of one level costs more than reading the lists again. */
  private static final int MAX_KEPT = 6_000;

  /** Of a larger level, about so many of the first are kept: enough for a count and its facets. */
  private static final int KEPT_OF_LARGE = 1_400;

  private static final int MIN_DOCS_TO_READ = 1 << 10;

  /** A search box seldom shows many hits, or counts them. */
  private static final int LESS_FOR_A_KEYSTROKE = 16;

  private final SoughtTerms terms;
  private final List<QueryTerm> words;

  /** Once a word is given up, more are until so many listings match. */
  private final int wanted;

  private final int maxKept;
  private final int keptOfLarge;
  private final long docCount;

  // By the number of a level, plus one.
  private final long[] found;
  private final long[] read;

  // Each is made on first use, unless its key is too long.
  private @Nullable Shelf exactShelf;
  private @Nullable Shelf nearShelf;
  private boolean hasExactShelf;
  private boolean hasNearShelf;

  LevelSurvey(SoughtTerms terms, List<QueryTerm> words, MatchOptions options) {
    this.terms = terms;
    this.words = words;
    int wordCount = words.size();
    wanted = Math.max(MatchTiers.ENOUGH, options.candidates(wordCount));
    int divisor = options.prefix() && options.candidates(wordCount) == 0 ? LESS_FOR_A_KEYSTROKE : 1;
    maxKept = MAX_KEPT / divisor;
    keptOfLarge = KEPT_OF_LARGE / divisor;
    long docs = 0;
    for (LiveSegment live : terms.view.segments()) {
      docs += live.segment().size();
    }
    docCount = docs;
    found = new long[wordCount + 1];
    read = new long[wordCount + 1];
  }

  /** That of the exact level in the cache. Null if it is not to be kept. */
  @Nullable Shelf exactShelf() {
    exactShelf = hasExactShelf ? exactShelf : shelfOf(MatchKey.Kind.EXACT_LEVEL);
    hasExactShelf = true;
    return exactShelf;
  }

  /** That of the other levels, once it is decided which typos count. */
  @Nullable Shelf nearShelf() {
    nearShelf = hasNearShelf ? nearShelf : shelfOf(MatchKey.Kind.NEAR_LEVELS);
    hasNearShelf = true;
    return nearShelf;
  }

  /** Hears how many of some more docs are of a level. */
  void add(int level, int matches, int docs) {
    found[level + 1] += matches;
    read[level + 1] += docs;
  }

  /** A guess at the share of all docs that are of a level, or 0 if none has been read for it. */
  double shareOf(int level) {
    return read[level + 1] == 0 ? 0 : (found[level + 1] + 0.5) / (double) read[level + 1];
  }

  /** Whether a segment that has kept so many matches of a level should look for more. */
  boolean isWorthReading(int missing, int kept, int segmentSize) {
    long better = 0;
    for (int fewer = 1; fewer < missing; fewer++) {
      better += expected(fewer);
    }
    return better < (long) MARGIN * wanted
        && (expected(missing) <= maxKept || kept * docCount < (long) keptOfLarge * segmentSize);
  }

  /** About how many docs hold the matches that a segment should keep of a level. */
  long docsToRead(int missing, int segmentSize) {
    long docs =
        expected(missing) <= maxKept
            ? read[missing + 1]
            : (long) keptOfLarge * segmentSize / expected(missing);
    return Long.highestOneBit(Math.max(MIN_DOCS_TO_READ, docs));
  }

  private long expected(int level) {
    long matches = found[level + 1];
    return matches < MIN_SAMPLE ? matches : matches * docCount / read[level + 1];
  }

  private @Nullable Shelf shelfOf(MatchKey.Kind kind) {
    MatchKey.Builder spelling = MatchKey.of(kind);
    for (QueryTerm word : words) {
      spelling.add(word.exact.key());
      if (kind == MatchKey.Kind.NEAR_LEVELS) {
        word.spellInexact(spelling, words);
      }
    }
    MatchKey key = spelling.build();
    return key == null ? null : MatchCache.ofQueries(terms.view).shelf(key, terms.view.segments());
  }
}

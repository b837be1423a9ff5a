package tessera.index.search.fuzzy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.MatchCache;
import tessera.index.search.plan.MatchCache.Shelf;
import tessera.index.search.plan.MatchKey;
import tessera.index.search.request.MatchOptions;
import tessera.index.segment.LiveSegment;

/**
 * What the {@link SegmentMatcher}s of one search's segments share. From the docs read so far it
 * guesses how many words will be given up. A wrong guess costs time, and changes no answer.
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

  /** See {@link #nearNumber}. */
  static final long UNNUMBERED = -1;

  private static final long WITHOUT_INEXACT = -2;

  /** No match that is sought has a better one. */
  final int leastGrade;

  final List<WordForms> wholeWords;
  final boolean isKeystroke;
  private final boolean mayGiveUp;
  private final SoughtTerms terms;
  private final List<QueryTerm> words;

  /** Once a word is given up, more are until so many listings match. */
  private final int wanted;

  private final int maxKept;
  private final int keptOfLarge;
  private final long docCount;

  // By level.
  private final long[] found;
  private final long[] read;

  // Each is made on first use, unless its key is too long.
  private @Nullable Shelf shelf;
  private boolean hasShelf;
  private long nearNumber;

  /**
   * @param isLiteral whether only the near matches are sought
   */
  LevelSurvey(
      SoughtTerms terms,
      List<QueryTerm> words,
      List<WordForms> wholeWords,
      MatchOptions options,
      boolean isLiteral) {
    this.wholeWords = wholeWords;
    leastGrade = isLiteral ? Grade.NEAR : wholeWords.isEmpty() ? Grade.IN_HEADLINE : Grade.WHOLE;
    isKeystroke = options.prefix();
    mayGiveUp = options.most();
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
    found = new long[1 + Math.clamp(wordCount, 1, MatchOptions.MAX_NEAR_WORDS + 1)];
    read = new long[found.length];
  }

  /** Whether it is one word, with one exact form. */
  boolean isOneTerm() {
    return words.size() == 1
        && wholeWords.isEmpty()
        && !words.getFirst().exact.hasUnlisted()
        && words.getFirst().exact.forms().size() == 1;
  }

  int levelCount() {
    return found.length;
  }

  /** The search's place in the cache. Null if it is not to be kept. */
  @Nullable Shelf shelf() {
    if (!hasShelf) {
      MatchKey.Builder spelling =
          MatchKey.of(MatchKey.Kind.MATCHES).add(leastGrade).add(words.size());
      for (QueryTerm word : words) {
        spelling.add(word.exact.key()).add(word.letters()).add(word.isTelling);
      }
      wholeWords.forEach(word -> spelling.add(word.key()));
      MatchKey key = spelling.build();
      shelf =
          key == null ? null : MatchCache.ofQueries(terms.view).shelf(key, terms.view.segments());
      hasShelf = true;
    }
    return shelf;
  }

  /**
   * Tells this search's typos and guesses from all others, once it is decided which count. It is
   * never 0, and {@link #UNNUMBERED} if they are too many.
   */
  long nearNumber() {
    if (nearNumber == 0 && words.stream().noneMatch(QueryTerm::hasInexact)) {
      nearNumber = WITHOUT_INEXACT;
    } else if (nearNumber == 0) {
      MatchKey.Builder spelling = MatchKey.of(MatchKey.Kind.INEXACT_FORMS);
      words.forEach(word -> word.spellInexact(spelling, words));
      MatchKey key = spelling.build();
      Shelf own = shelf();
      // Numbers mean nothing in the cache that replaces this one.
      nearNumber = own == null || key == null ? UNNUMBERED : own.numberOf(key);
    }
    return nearNumber;
  }

  /** If so, one pass may as well find those with every word too. It takes decided typos. */
  boolean expectsGivingUp() {
    return mayGiveUp
        && found[0] < MatchTiers.ENOUGH / 2
        && 2 * read[0] > docCount
        && words.stream().noneMatch(QueryTerm::mayHaveTypos);
  }

  /** Hears how many of some more docs are of a level. */
  void add(int level, int matches, int docs) {
    found[level] += matches;
    read[level] += docs;
  }

  /** A guess at the share of all docs that are of a level or better, or 0 if none has been read. */
  double shareUpTo(int level) {
    double share = 0;
    for (int each = 0; each <= level; each++) {
      share += read[each] == 0 ? 0 : (found[each] + 0.5) / (double) read[each];
    }
    return share;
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

  private long expected(int missing) {
    long matches = found[missing + 1];
    return matches < MIN_SAMPLE ? matches : matches * docCount / Math.max(1, read[missing + 1]);
  }
}

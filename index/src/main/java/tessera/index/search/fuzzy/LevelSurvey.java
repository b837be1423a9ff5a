package tessera.index.search.fuzzy;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.MatchCache;
import tessera.index.search.request.MatchOptions;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SearchCaches;
import tessera.index.segment.Segment;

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

  /** A smaller one is quickly read, and soon merged away. */
  private static final int MIN_CACHED_SEGMENT = 4_096;

  private static final int MIN_DOCS_TO_READ = 1 << 10;

  /** A search box seldom shows many hits, or counts them. */
  private static final int LESS_FOR_A_KEYSTROKE = 16;

  private final IndexView view;
  private final Supplier<long[]> wording;
  private final boolean most;

  /** Once a word is given up, more are until so many listings match. */
  private final int wanted;

  private final int maxKept;
  private final int keptOfLarge;
  private final long docCount;

  // By the number of a level, plus one.
  private final long[] found;
  private final long[] read;

  private long @Nullable [] exactWording;
  private long @Nullable [] nearWording;

  LevelSurvey(IndexView view, int wordCount, MatchOptions options, Supplier<long[]> wording) {
    this.view = view;
    this.wording = wording;
    most = options.most();
    wanted = Math.max(MatchTiers.ENOUGH, options.candidates(wordCount));
    int divisor = options.prefix() && options.candidates(wordCount) == 0 ? LESS_FOR_A_KEYSTROKE : 1;
    maxKept = MAX_KEPT / divisor;
    keptOfLarge = KEPT_OF_LARGE / divisor;
    long docs = 0;
    for (LiveSegment live : view.segments()) {
      docs += live.segment().size();
    }
    docCount = docs;
    found = new long[wordCount + 1];
    read = new long[wordCount + 1];
  }

  MatchCache cache() {
    return MatchCache.of(view);
  }

  /** That of a segment's exact level in the cache. Null if it is not to be kept. */
  long @Nullable [] keyOfExact(Segment segment) {
    if (!isWorthKeeping(segment)) {
      return null;
    }
    exactWording = exactWording == null ? wording.get() : exactWording;
    return keyOf(segment, 0, exactWording);
  }

  /** The same for its other levels. */
  long @Nullable [] keyOfNear(Segment segment) {
    if (!isWorthKeeping(segment)) {
      return null;
    }
    nearWording = nearWording == null ? wording.get() : nearWording;
    return keyOf(segment, most ? wanted : 1, nearWording);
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

  private static boolean isWorthKeeping(Segment segment) {
    return SearchCaches.ARE_ON
        && segment.size() >= MIN_CACHED_SEGMENT
        && segment.bytes().isLasting();
  }

  private static long @Nullable [] keyOf(Segment segment, int kind, long[] words) {
    long[] key = new long[2 + words.length];
    key[0] = segment.serial();
    // Negative, as no list's address is.
    key[1] = ~kind;
    System.arraycopy(words, 0, key, 2, words.length);
    return words.length == 0 ? null : key;
  }
}

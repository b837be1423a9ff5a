package tessera.index.search.fuzzy;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.MatchCache;
import tessera.index.search.request.MatchOptions;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SearchCaches;
import tessera.index.segment.Segment;

/**
 * What the {@link NearMatches} of one search's segments share. From the docs read so far it guesses
 * how many words will be given up. A wrong guess costs time, and changes no answer.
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

  /** A search box seldom shows many hits, or counts them. */
  private static final int LESS_FOR_A_KEYSTROKE = 16;

  private final IndexView view;
  private final Supplier<long[]> wording;
  private final boolean most;

  /**
   * Such a search has one level, and seldom repeats. A plan then costs less than grading it all.
   */
  final boolean isPlainKeystroke;

  /** Once a word is given up, more are until so many listings match. */
  private final int wanted;

  private final int maxKept;
  private final int keptOfLarge;
  private final long docCount;
  private final DocBatch batch;

  // By the number of words missing.
  private final long[] found;
  private final long[] read;

  private @Nullable WordBitmaps bitmaps;
  private long @Nullable [] words;

  LevelSurvey(
      IndexView view,
      int wordCount,
      MatchOptions options,
      Supplier<long[]> wording,
      DocBatch batch) {
    this.view = view;
    this.wording = wording;
    most = options.most();
    isPlainKeystroke = options.prefix() && !most;
    wanted = Math.max(MatchTiers.ENOUGH, options.candidates(wordCount));
    int divisor = options.prefix() && options.candidates(wordCount) == 0 ? LESS_FOR_A_KEYSTROKE : 1;
    maxKept = MAX_KEPT / divisor;
    keptOfLarge = KEPT_OF_LARGE / divisor;
    this.batch = batch;
    long docs = 0;
    for (LiveSegment live : view.segments()) {
      docs += live.segment().size();
    }
    docCount = docs;
    found = new long[wordCount];
    read = new long[wordCount];
  }

  WordBitmaps bitmaps() {
    if (bitmaps == null) {
      bitmaps = new WordBitmaps(found.length, batch);
    }
    return bitmaps;
  }

  MatchCache cache() {
    return MatchCache.of(view);
  }

  /** That of a segment's levels in the cache. Null if they are not to be kept. */
  long @Nullable [] keyOf(Segment segment) {
    if (!SearchCaches.ARE_ON
        || segment.size() < MIN_CACHED_SEGMENT
        || !segment.bytes().isLasting()) {
      return null;
    }
    words = words == null ? wording.get() : words;
    long[] key = new long[2 + words.length];
    key[0] = segment.serial();
    // Negative, as no list's address is.
    key[1] = most ? -wanted : -1;
    System.arraycopy(words, 0, key, 2, words.length);
    return words.length == 0 ? null : key;
  }

  /** Hears how many of some more docs lack just so many words. */
  void add(int missing, int matches, int docs) {
    found[missing] += matches;
    read[missing] += docs;
  }

  /** False once it seems that enough listings have every word. */
  boolean mayGiveUpWords() {
    return most && found[0] < MIN_SAMPLE;
  }

  /** Whether a segment that has kept so many matches of a level should look for more. */
  boolean isWorthReading(int missing, int kept, int segmentSize) {
    long better = 0;
    for (int fewer = 1; fewer < missing; fewer++) {
      better += expected(fewer);
    }
    return (missing == 0 || mayGiveUpWords())
        && better < (long) MARGIN * wanted
        && (expected(missing) <= maxKept || kept * docCount < (long) keptOfLarge * segmentSize);
  }

  /** About how many docs hold the matches that a segment should keep of a level. */
  long docsToRead(int missing, int segmentSize) {
    return read[missing] == 0
        ? 0
        : expected(missing) <= maxKept
            ? read[missing]
            : (long) keptOfLarge * segmentSize / expected(missing);
  }

  private long expected(int missing) {
    return found[missing] < MIN_SAMPLE ? found[missing] : found[missing] * docCount / read[missing];
  }
}

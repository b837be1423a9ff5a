package tessera.index.search.fuzzy;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.UnionScratch;
import tessera.index.segment.LiveSegment;

/**
 * The docs of a segment that have the most of some words, from one pass over all the words' lists.
 * It counts 64 docs at a time, with one bitmap for each binary digit of the counts, so its cost
 * does not depend on how many words must be given up.
 */
final class WordCounts {
  // Rough costs, in members read.
  private static final int COST_PER_WORD = 50;
  private static final int DIGIT_LONGS_PER_COST = 3;

  /** Beyond these, plans that can stop early are quicker than grading each doc. */
  private static final int KEPT_PER_SQUARED_WORD = 4;

  private static final int MAX_KEPT = 1 << 14;

  private final LiveSegment live;
  private final int digitCount;
  private final int maxKept;

  /** By count. Null where there are none. */
  private final @Nullable IntsRefBuilder[] docs;

  /** The least count for which every doc is kept. It rises as better docs turn up. */
  private int least = 1;

  // How many live docs are kept for each count above the least, and for them all.
  private final int[] liveCounts;
  private int betterCount;

  /** About what counting takes, in members read. */
  static long cost(List<UnionPostings> words, int segmentSize) {
    long perWord =
        COST_PER_WORD
            + (long) digitsOf(words.size()) * segmentSize / Long.SIZE / DIGIT_LONGS_PER_COST;
    long cost = 0;
    for (UnionPostings word : words) {
      cost += perWord + word.bitsCost();
    }
    return cost;
  }

  WordCounts(
      LiveSegment live, List<UnionPostings> words, UnionScratch scratch, SearchContext context) {
    this.live = live;
    digitCount = digitsOf(words.size());
    maxKept = Math.min(MAX_KEPT, KEPT_PER_SQUARED_WORD * words.size() * words.size());
    docs = new IntsRefBuilder[words.size() + 1];
    liveCounts = new int[docs.length];
    long[][] digits = scratch.bitmaps(digitCount + 1);
    long[] spare = digits[digitCount];
    int longs = Math.ceilDiv(live.segment().size(), Long.SIZE);
    for (int first = 0; first < longs && least < words.size(); first += spare.length) {
      int count = Math.min(spare.length, longs - first);
      for (int digit = 0; digit < digitCount; digit++) {
        Arrays.fill(digits[digit], 0, count, 0);
      }
      for (int word = 0; word < words.size(); word++) {
        context.check();
        words.get(word).readBits(first, spare, count);
        for (int digit = 0; digit < digitsOf(word + 1); digit++) {
          addWithCarry(digits[digit], spare, count);
        }
      }
      collect(digits, first, count);
    }
    least += least == words.size() ? 1 : 0;
  }

  /** The docs with just so many words, ascending; null if they were not all kept. */
  int @Nullable [] docsWith(int wordCount) {
    if (wordCount < least) {
      return null;
    }
    IntsRefBuilder kept = wordCount < docs.length ? docs[wordCount] : null;
    return kept == null ? new int[0] : Arrays.copyOf(kept.ints(), kept.length());
  }

  private static int digitsOf(int number) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(number);
  }

  /** Adds bits to a digit, and leaves in their place what is carried to the next. */
  private static void addWithCarry(long[] digit, long[] bits, int count) {
    for (int i = 0; i < count; i++) {
      long carry = digit[i] & bits[i];
      digit[i] ^= bits[i];
      bits[i] = carry;
    }
  }

  private void collect(long[][] digits, int firstLong, int count) {
    long[] enough = digits[digitCount];
    markEnough(digits, enough, count);
    for (int i = 0, marked = least; i < count; i++) {
      for (long bits = enough[i]; bits != 0; bits &= bits - 1) {
        int bit = Long.numberOfTrailingZeros(bits);
        int wordCount = 0;
        for (int digit = 0; digit < digitCount; digit++) {
          wordCount |= ((int) (digits[digit][i] >>> bit) & 1) << digit;
        }
        offer(((firstLong + i) << 6) + bit, wordCount);
      }
      if (least > marked && least < docs.length) {
        marked = least;
        markAtLeast(least, digits, enough, count);
      }
    }
  }

  /** Marks the docs with the least count or more, once counts with too many docs are let go. */
  private void markEnough(long[][] digits, long[] into, int count) {
    int marked = markAtLeast(least, digits, into, count);
    while (marked > maxKept && least < docs.length - 1) {
      int better = markAtLeast(least + 1, digits, into, count);
      if (marked - better <= maxKept) {
        markAtLeast(least, digits, into, count);
        return;
      }
      raiseLeast();
      marked = better;
    }
  }

  /**
   * Compares from the lowest digit up, so that each digit overrules those before it. Returns how
   * many docs it marked.
   */
  private int markAtLeast(int number, long[][] digits, long[] into, int count) {
    Arrays.fill(into, 0, count, -1L);
    for (int digit = 0; digit < digitCount; digit++) {
      long[] bits = digits[digit];
      long unlessSet = ((number >>> digit) & 1) - 1L;
      for (int i = 0; i < count; i++) {
        into[i] = (into[i] & bits[i]) | ((into[i] | bits[i]) & unlessSet);
      }
    }
    int marked = 0;
    for (int i = 0; i < count; i++) {
      marked += Long.bitCount(into[i]);
    }
    return marked;
  }

  /** No search gives up more words once enough listings match, so lesser counts are let go. */
  private void offer(int doc, int wordCount) {
    if (wordCount < least) {
      return;
    }
    IntsRefBuilder peers = docs[wordCount];
    if (peers == null) {
      peers = new IntsRefBuilder();
      docs[wordCount] = peers;
    }
    peers.append(doc);
    if (wordCount > least && live.isLive(doc)) {
      liveCounts[wordCount]++;
      betterCount++;
    }
    while (betterCount >= MatchTiers.ENOUGH || keptWith(least) > maxKept) {
      raiseLeast();
    }
  }

  private void raiseLeast() {
    least++;
    betterCount -= least < docs.length ? liveCounts[least] : 0;
  }

  private int keptWith(int wordCount) {
    IntsRefBuilder kept = wordCount < docs.length ? docs[wordCount] : null;
    return kept == null ? 0 : kept.length();
  }
}

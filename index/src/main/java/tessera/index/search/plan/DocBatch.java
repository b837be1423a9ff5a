package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** The docs being worked on, and room for the work. One search or export uses it at a time. */
public final class DocBatch {
  public static final int CAPACITY = 2048;

  /** How many candidates a scan asks for at first. It doubles that while it needs more. */
  public static final int FIRST_WANT = 32;

  private static final VectorSpecies<Long> WORDS = LongVector.SPECIES_PREFERRED;

  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  /** Processors with narrower vectors have no quick way to pack their lanes. */
  private static final boolean COMPRESSES = INTS.vectorBitSize() >= 256;

  public final int[] docs = new int[CAPACITY];
  public int count;

  /** Those that the running search names in its {@code also}. */
  public @Nullable FoundIds foundIds;

  /** For use within one step. */
  final int[] spare = new int[CAPACITY + 1];

  final long[] bits = new long[512];
  final long[] spareBits = new long[bits.length];

  final IntsRefBuilder ordinals = new IntsRefBuilder();
  final long[] places = new long[CAPACITY];
  final BytesRefBuilder key = new BytesRefBuilder();
  private final List<int[]> nested = new ArrayList<>(0);
  private final Sweep sweep = new Sweep(this);

  private @Nullable UnionScratch aside;
  private @Nullable TextTester text;
  private @Nullable List<Runnable> keepings;

  /** Runs something at the end of {@link #keepFindings}, and never outside that. */
  public void keepLater(Runnable keeping) {
    if (keepings != null) {
      keepings.add(keeping);
    }
  }

  /** Does some work, and then keeps what it has found for later searches, if it has not thrown. */
  public <T> T keepFindings(Supplier<T> work) {
    List<Runnable> own = new ArrayList<>();
    keepings = own;
    T result;
    try {
      result = work.get();
    } finally {
      keepings = null;
      foundIds = null;
    }
    own.forEach(Runnable::run);
    return result;
  }

  public Sweep sweep() {
    return sweep;
  }

  public UnionScratch aside() {
    if (aside == null) {
      aside = new UnionScratch();
    }
    return aside;
  }

  /** How much its tests of stored text have allocated and dropped. */
  public long garbageBytes() {
    return text == null ? 0 : text.garbage.bytes();
  }

  TextTester text() {
    if (text == null) {
      text = new TextTester();
    }
    return text;
  }

  public static int nextWant(int want) {
    return Math.min(CAPACITY, 2 * want);
  }

  /** Keeps, in their order, the docs that the filter would have dropped. */
  public int keepRejected(DocFilter filter, int[] from, int fromCount) {
    return new Complement(filter, spare).keep(from, fromCount);
  }

  /** Room for a {@link Complement} that lies within so many others. */
  int[] nested(int depth) {
    while (nested.size() <= depth) {
      nested.add(new int[spare.length]);
    }
    return nested.get(depth);
  }

  /** The index of the first of some ascending docs, between two indexes, that is at least this. */
  public static int lowerBound(int[] docs, int from, int to, int doc) {
    if (from == to || docs[to - 1] < doc) {
      return to;
    }
    // Without a branch on what it reads, which a processor could not predict.
    int low = from;
    for (int length = to - from; length > 1; ) {
      int half = length >>> 1;
      low += half & ((docs[low + half - 1] - doc) >> (Integer.SIZE - 1));
      length -= half;
    }
    return low;
  }

  /**
   * Puts earlier docs before its own, and returns the first doc that it then does not speak for.
   */
  int prepend(int[] earlier, int earlierCount, int next) {
    if (earlierCount == 0) {
      return next;
    }
    int kept = Math.min(count, CAPACITY - earlierCount);
    int first = kept < count ? docs[kept] : next;
    System.arraycopy(docs, 0, docs, earlierCount, kept);
    System.arraycopy(earlier, 0, docs, 0, earlierCount);
    count = earlierCount + kept;
    return first;
  }

  /**
   * Adds the docs of as many words as surely fit, and returns how many words those are. The array's
   * length is a multiple of 64.
   */
  public int addBits(long[] words, int firstWord, int wordCount) {
    int next = count;
    for (int group = 0; group < wordCount; group += Long.SIZE) {
      long occupied = occupied(words, group) & (-1L >>> Math.max(0, group + Long.SIZE - wordCount));
      for (; occupied != 0; occupied &= occupied - 1) {
        int i = group + Long.numberOfTrailingZeros(occupied);
        if (next > CAPACITY - Long.SIZE) {
          count = next;
          return i;
        }
        // Most words have a doc or two, and a branch on which would often be mispredicted.
        long word = words[i];
        int base = (firstWord + i) << 6;
        int end = next + Long.bitCount(word);
        do {
          docs[next] = base + Long.numberOfTrailingZeros(word);
          word &= word - 1;
          docs[next + 1] = base + Long.numberOfTrailingZeros(word);
          word &= word - 1;
          docs[next + 2] = base + Long.numberOfTrailingZeros(word);
          word &= word - 1;
          docs[next + 3] = base + Long.numberOfTrailingZeros(word);
          word &= word - 1;
          next += 4;
        } while (word != 0);
        next = end;
      }
    }
    count = next;
    return wordCount;
  }

  /** A bit for each of 64 words that is not 0. Where common words have few matches, most are. */
  private static long occupied(long[] bits, int first) {
    long occupied = 0;
    for (int i = 0; i < Long.SIZE; i += WORDS.length()) {
      LongVector words = LongVector.fromArray(WORDS, bits, first + i);
      occupied |= words.compare(VectorOperators.NE, 0).toLong() << i;
    }
    return occupied;
  }

  /** Keeps, with their scores in the aside, the docs whose score is in a range. */
  public void keepScoring(int least, int most) {
    count = keepScoring(docs, aside().scores, count, least, most);
  }

  /** The same for any docs and scores. Returns how many they are. */
  public static int keepScoring(int[] docs, int[] scores, int count, int least, int most) {
    return copyScoring(docs, scores, 0, count, least, most, docs, scores, 0);
  }

  /**
   * The same for a range of them, into arrays that have room for all from an index on. Returns the
   * index after the last. They may be the same arrays, if that index is not past the range's start.
   */
  public static int copyScoring(
      int[] docs,
      int[] scores,
      int from,
      int to,
      int least,
      int most,
      int[] intoDocs,
      int[] intoScores,
      int start) {
    int kept = start;
    int i = from;
    for (; COMPRESSES && i + INTS.length() <= to; i += INTS.length()) {
      IntVector own = IntVector.fromArray(INTS, scores, i);
      VectorMask<Integer> passes = own.max(least).min(most).eq(own);
      IntVector.fromArray(INTS, docs, i).compress(passes).intoArray(intoDocs, kept);
      own.compress(passes).intoArray(intoScores, kept);
      kept += passes.trueCount();
    }
    for (; i < to; i++) {
      int score = scores[i];
      intoDocs[kept] = docs[i];
      intoScores[kept] = score;
      kept += ~((score - least) | (most - score)) >>> (Integer.SIZE - 1);
    }
    return least > most ? start : kept;
  }

  /** Keeps, with their scores in the aside, the docs that pass a filter. */
  public void keepScored(DocFilter filter) {
    int[] scores = aside().scores;
    int[] passed = aside().passing(filter, docs, count);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = docs[i];
      docs[kept] = doc;
      scores[kept] = scores[i];
      kept += doc == passed[kept] ? 1 : 0;
    }
    count = kept;
  }

  /** As {@link Clause#read}, from some ascending docs. */
  public int copy(int[] source, int sourceCount, int from, int to, int want) {
    int first = from == 0 ? 0 : lowerBound(source, 0, sourceCount, from);
    int available = lowerBound(source, first, sourceCount, to) - first;
    count = Math.min(want, available);
    System.arraycopy(source, first, docs, 0, count);
    return count == available ? to : source[first + count];
  }
}

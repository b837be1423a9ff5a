package tessera.index.search.fuzzy;

import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.UnionScratch;

/**
 * Who has each of a query's words in one range of a segment, as bitmaps: exactly, in any way, and
 * in the headline. Each list is read once, and words are then counted for hundreds of docs in an
 * instruction. One search uses it.
 */
final class WordBitmaps {
  static final int MAX_DOCS = UnionScratch.BITMAP_LONGS * Long.SIZE;

  private static final VectorSpecies<Long> LANES = LongVector.SPECIES_PREFERRED;

  /** Grading one doc costs about as much as sifting so many longs. */
  private static final int LONGS_PER_GRADE = 8;

  /** Probing for one doc costs about as much as reading the headline bits of so many. */
  private static final int DOCS_PER_FEW = 400;

  /** In members read. */
  private static final int COST_PER_SHORTLISTED = 48;

  /** Their lists' lines are then still in the processor's cache. */
  private static final int ENOUGH_SHORTLISTED = 512;

  /** How many docs of the last few ranges were found. At first it is neither low nor high. */
  private static final class Yield {
    private long finds;
    private long docs;

    void add(int moreFinds, int moreDocs) {
      finds = finds / 2 + moreFinds;
      docs = docs / 2 + moreDocs;
    }

    boolean isLow() {
      return finds * DOCS_PER_FEW < docs;
    }

    boolean isHigh() {
      return (finds - ENOUGH_SHORTLISTED / 4) * DOCS_PER_FEW > docs;
    }
  }

  private final DocBatch batch;

  // By word. One that can be had only exactly has the same bitmap in the first two.
  private final long[][] exact;
  private final long[][] loose;
  private final long[][] inHeadline;
  private final long[][] roomForLoose;

  private final long[] found;
  private final long[] passing;
  private final long[] spare;
  private int firstLong;
  private int longCount;

  private final Yield byWords = new Yield();
  private final Yield byHeadline = new Yield();

  WordBitmaps(int wordCount, DocBatch batch) {
    this.batch = batch;
    long[][] room = batch.aside().bitmaps(3 * wordCount + 3);
    found = room[0];
    passing = room[1];
    spare = room[2];
    exact = Arrays.copyOfRange(room, 3, 3 + wordCount);
    inHeadline = Arrays.copyOfRange(room, 3 + wordCount, 3 + 2 * wordCount);
    roomForLoose = Arrays.copyOfRange(room, 3 + 2 * wordCount, 3 + 3 * wordCount);
    loose = exact.clone();
  }

  /**
   * Fills the batch with the near matches of a range that lack just so many words. Returns the
   * first doc that it does not speak for.
   */
  int list(SegmentTerms terms, int from, int to, int missing) {
    read(terms, from, to, false);
    markAtLeast(exact.length - missing, loose, found);
    if (missing == 0) {
      markAtLeast(exact.length, exact, spare);
    } else {
      markAtLeast(exact.length - missing + 1, loose, spare);
    }
    for (int i = 0; i < longCount; i++) {
      found[i] &= ~spare[i];
    }
    return listFound(from, to);
  }

  /**
   * The same for all that may have a grade or a better one. The aside's scores get their grades.
   */
  int grade(SegmentTerms terms, int from, int to, int worst) {
    read(terms, from, to, true);
    int missing = Grade.wordsMissing(worst);
    markAtLeast(exact.length - missing, loose, found);
    int count = countFound();
    byWords.add(count, to - from);
    if (worst < Grade.worstLacking(missing) && count * LONGS_PER_GRADE > longCount) {
      sift(terms, worst);
    }
    int next = listFound(from, to);
    Arrays.fill(batch.aside().scores, 0, batch.count, terms.gradeOfNone());
    for (int word = 0; word < exact.length; word++) {
      addToGrades(word, Grade.ofHaving(terms.letters(word)));
    }
    return next;
  }

  /** Whether so few docs have passed of late that a {@link #shortlist} is the quicker. */
  boolean suits(Shortlist test) {
    return test.thick.isEmpty() || (test.needsHeadline ? !byHeadline.isHigh() : byWords.isLow());
  }

  /**
   * Fills the batch with the docs that pass a test, from any number of ranges. Returns the first
   * doc that it does not speak for.
   */
  int shortlist(Shortlist test, int from, int to) {
    batch.count = 0;
    int next = from;
    while (next < to && batch.count < ENOUGH_SHORTLISTED) {
      int end = Math.min(to, (next + MAX_DOCS) & -MAX_DOCS);
      moveTo(next, end);
      findAmongThick(test);
      for (UnionPostings holders : test.thin) {
        holders.orWords(firstLong, longCount, found, null);
      }
      next = addFound(next, end);
    }
    (test.needsHeadline ? byHeadline : byWords).add(batch.count, next - from);
    return next;
  }

  private void findAmongThick(Shortlist test) {
    List<UnionPostings> words = test.thick;
    if (test.enough > words.size()) {
      Arrays.fill(found, 0, longCount, 0);
    } else if (test.enough == words.size()) {
      words.getFirst().setWords(firstLong, longCount, found, test.needsHeadline);
      for (int i = 1; i < words.size() && isWorthReading(test, i); i++) {
        words.get(i).andWords(firstLong, longCount, found, test.needsHeadline, spare);
      }
    } else {
      int spared = words.size() - test.enough;
      for (int i = 0; i < words.size() && (i < spared + 2 || isWorthReading(test, i)); i++) {
        words.get(i).setWords(firstLong, longCount, exact[i], test.needsHeadline);
        if (i > spared || i == words.size() - 1) {
          markAtLeast(i + 1 - spared, Arrays.copyOf(exact, i + 1), found);
        }
      }
    }
  }

  /** Whether a thick list costs less than to probe for all that have been found without it. */
  private boolean isWorthReading(Shortlist test, int index) {
    return (long) COST_PER_SHORTLISTED * countFound() > test.costOf(index, longCount * Long.SIZE);
  }

  private void moveTo(int from, int to) {
    firstLong = from >>> 6;
    longCount = ((to - 1) >>> 6) - firstLong + 1;
  }

  private void read(SegmentTerms terms, int from, int to, boolean withHeadlines) {
    moveTo(from, to);
    for (int word = 0; word < exact.length; word++) {
      long[] headlines = withHeadlines ? inHeadline[word] : null;
      if (headlines != null) {
        Arrays.fill(headlines, 0, longCount, 0);
      }
      Arrays.fill(exact[word], 0, longCount, 0);
      terms.exact(word).orWords(firstLong, longCount, exact[word], headlines);
      loose[word] = exact[word];
      if (!terms.inexact(word).isEmpty()) {
        loose[word] = roomForLoose[word];
        System.arraycopy(exact[word], 0, loose[word], 0, longCount);
        terms.inexact(word).orWords(firstLong, longCount, loose[word], headlines);
      }
    }
  }

  /** Drops most of those found that are worse than a grade and lack as many words. */
  private void sift(SegmentTerms terms, int worst) {
    int held = exact.length - Grade.wordsMissing(worst);
    int inside = held - Grade.wordsOutside(worst);
    markAtLeast(inside, inHeadline, passing);
    int[] needed = new GradeCover(terms).wordsThatAddLetters(worst);
    if (needed != null) {
      long[][] some = new long[needed.length][];
      Arrays.setAll(some, i -> loose[needed[i]]);
      markAtLeast(1, some, spare);
      and(passing, spare);
      if (inside < held) {
        markAtLeast(inside + 1, inHeadline, spare);
        or(passing, spare);
      }
    }
    if (Grade.hasTypo(worst)) {
      markAtLeast(held, exact, spare);
      or(passing, spare);
    } else if (!Arrays.equals(exact, loose)) {
      markAtLeast(held, exact, spare);
      and(passing, spare);
    }
    and(found, passing);
  }

  private void addToGrades(int word, int ofHaving) {
    int[] docs = batch.docs;
    int[] grades = batch.aside().scores;
    long[] anyhow = loose[word];
    long[] exactly = exact[word];
    long[] headlines = inHeadline[word];
    for (int i = 0, count = batch.count, first = firstLong; i < count; i++) {
      int doc = docs[i];
      int at = (doc >>> 6) - first;
      int has = (int) (anyhow[at] >>> doc) & 1;
      int needsTypo = has & ~(int) (exactly[at] >>> doc);
      int isInside = (int) (headlines[at] >>> doc) & 1;
      grades[i] =
          (grades[i] + (-has & ofHaving) - isInside * Grade.OUTSIDE_HEADLINE)
              | (needsTypo * Grade.TYPO);
    }
  }

  private int listFound(int from, int to) {
    batch.count = 0;
    return addFound(from, to);
  }

  private int addFound(int from, int to) {
    found[0] &= -1L << from;
    found[longCount - 1] &= -1L >>> -to;
    int listed = batch.addBits(found, firstLong, longCount);
    return listed == longCount ? to : (firstLong + listed) << 6;
  }

  private int countFound() {
    int count = 0;
    for (int i = 0; i < longCount; i++) {
      count += Long.bitCount(found[i]);
    }
    return count;
  }

  private void markAtLeast(int least, long[][] bitmaps, long[] into) {
    if (least <= 0) {
      Arrays.fill(into, 0, longCount, -1L);
    } else if (least == bitmaps.length && least > 4) {
      // An unfinished word may repeat another, and make one more than six bits can count.
      Arrays.fill(into, 0, longCount, -1L);
      for (long[] bitmap : bitmaps) {
        and(into, bitmap);
      }
    } else if (least <= 4) {
      markOverflowsOfTwoBits(-least, bitmaps, into, longCount);
    } else {
      markOverflows(-least, bitmaps, into, longCount);
    }
  }

  /**
   * Each doc has a counter of six bits, one in each of six vectors. It starts as far below zero as
   * there must be words, so it overflows if there are. Lanes past the count get rubbish.
   */
  private static void markOverflows(int start, long[][] bitmaps, long[] into, int count) {
    for (int i = 0; i < count; i += LANES.length()) {
      LongVector ones = LongVector.broadcast(LANES, -(start & 1L));
      LongVector twos = LongVector.broadcast(LANES, -((start >> 1) & 1L));
      LongVector fours = LongVector.broadcast(LANES, -((start >> 2) & 1L));
      LongVector eights = LongVector.broadcast(LANES, -((start >> 3) & 1L));
      LongVector sixteens = LongVector.broadcast(LANES, -((start >> 4) & 1L));
      LongVector top = LongVector.broadcast(LANES, -((start >> 5) & 1L));
      LongVector over = LongVector.zero(LANES);
      for (long[] bitmap : bitmaps) {
        LongVector bits = LongVector.fromArray(LANES, bitmap, i);
        LongVector toTwos = ones.and(bits);
        LongVector toFours = twos.and(toTwos);
        LongVector toEights = fours.and(toFours);
        LongVector toSixteens = eights.and(toEights);
        LongVector toTop = sixteens.and(toSixteens);
        over = over.or(top.and(toTop));
        ones = ones.lanewise(XOR, bits);
        twos = twos.lanewise(XOR, toTwos);
        fours = fours.lanewise(XOR, toFours);
        eights = eights.lanewise(XOR, toEights);
        sixteens = sixteens.lanewise(XOR, toSixteens);
        top = top.lanewise(XOR, toTop);
      }
      over.intoArray(into, i);
    }
  }

  /** The same in a third of the instructions, for the usual few words. */
  private static void markOverflowsOfTwoBits(int start, long[][] bitmaps, long[] into, int count) {
    for (int i = 0; i < count; i += LANES.length()) {
      LongVector ones = LongVector.broadcast(LANES, -(start & 1L));
      LongVector twos = LongVector.broadcast(LANES, -((start >> 1) & 1L));
      LongVector over = LongVector.zero(LANES);
      for (long[] bitmap : bitmaps) {
        LongVector bits = LongVector.fromArray(LANES, bitmap, i);
        LongVector toTwos = ones.and(bits);
        over = over.or(twos.and(toTwos));
        ones = ones.lanewise(XOR, bits);
        twos = twos.lanewise(XOR, toTwos);
      }
      over.intoArray(into, i);
    }
  }

  private void and(long[] bits, long[] others) {
    for (int i = 0; i < longCount; i++) {
      bits[i] &= others[i];
    }
  }

  private void or(long[] bits, long[] others) {
    for (int i = 0; i < longCount; i++) {
      bits[i] |= others[i];
    }
  }
}

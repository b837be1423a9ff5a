package tessera.index.search.fuzzy;

import static tessera.index.search.fuzzy.Grade.EXACT;
import static tessera.index.search.fuzzy.Grade.MISSING_WORD;
import static tessera.index.search.fuzzy.Grade.WITH_ALL;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.SearchProfile;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.MatchCache;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Sieve;

/**
 * Finds one segment's matches of any {@link Grade}, whatever the filters. A {@link Sieve} lists
 * candidates, the {@link Grader} grades them, and they join the {@link GradedDocs}. So the lists
 * are read once for every count, filter and page of a search, and not at all for what an earlier
 * search has left in the {@link MatchCache}. See journal/one-graded-list.md.
 *
 * <pre>
 * entry  the number of the near matches' key; the worst grade asked for; a {@link Near};
 *        a grade and its cost; the matches of each level; the docs
 * </pre>
 */
@SuppressWarnings("EnumOrdinal") // An entry outlasts no process.
final class SegmentMatcher {
  /** A pass has a cost of its own, so it goes on for at least so many members read. */
  private static final int MIN_COST_OF_PASS = 1_500;

  /** Later ones are found again by each pass that needs them. */
  private static final int MAX_KNOWN = Matches.MAX_SWEPT + 2 * DocBatch.CAPACITY;

  /** Fewer matches are seldom those of words that all have bitmaps. */
  private static final long DOCS_PER_DENSE_MATCH = 400;

  private static final int HEADER_INTS = 6;

  /** Whether a listing here may have every word, and yet not exactly. */
  private enum Near {
    UNKNOWN,
    NONE,
    SOME
  }

  private static final Near[] NEARS = Near.values();

  /**
   * @param withExact whether the sieve lets the exact matches through
   */
  private record Demand(int worst, boolean withExact, Sieve sieve) {}

  final SegmentTerms terms;
  final GradedDocs known;
  final int segmentSize;
  final LevelSurvey survey;
  private final SearchContext context;
  private final DocBatch batch;

  /** Whether later searches are to have what is found. */
  private final boolean isKept;

  /** Whether an earlier search has found some docs, so that this one may need no list. */
  private boolean isRecalled;

  /** By level, the known matches before its frontier. Only a guide. */
  private final int[] found;

  /** That of the key for which the near matches are known. */
  private long nearNumber;

  private Near near = Near.UNKNOWN;
  private int worstAsked = EXACT;

  // What a sieve for one grade has cost, in this search or an earlier one.
  private int gradeOfCost = Grade.ANY;
  private int cost;

  private boolean isWidened;
  private boolean hasSurveyed;
  private boolean hasNews;

  /** Those made so far, which have learnt from what they have read. */
  private final List<Demand> demands = new ArrayList<>(0);

  SegmentMatcher(SegmentTerms terms, LevelSurvey survey, DocBatch batch, SearchContext context) {
    this.terms = terms;
    this.survey = survey;
    this.context = context;
    this.batch = batch;
    segmentSize = terms.live.segment().size();
    known = new GradedDocs(segmentSize, Grade.before(survey.leastGrade));
    found = new int[survey.levelCount()];
    // One list is as quick to read as an entry.
    isKept = MatchCache.serves(terms.live.segment()) && !survey.isOneTerm();
    if (isKept && survey.leastGrade <= EXACT) {
      recall();
    }
  }

  boolean isRecalled() {
    return isRecalled;
  }

  /**
   * Call it before asking for a grade, once it is decided which typos count in that. It takes a
   * first look, and may overwrite the batch.
   */
  void prepare(int worst) {
    if (worst > EXACT && !isWidened) {
      widen();
    }
    worstAsked = Math.max(worstAsked, worst);
    int frontier = known.frontier(worst);
    if (frontier == segmentSize || (frontier > 0 && isRecalled)) {
      return;
    }
    if (!terms.mayHaveEnough(narrowed(worst))) {
      known.raise(Integer.MIN_VALUE, worst == EXACT && near == Near.NONE ? WITH_ALL : worst);
      noteNews();
      return;
    }
    boolean mayLackWords = worst >= MISSING_WORD || (worst == WITH_ALL && survey.expectsGivingUp());
    if (mayLackWords && !hasSurveyed) {
      hasSurveyed = true;
      readLikelyLevels(Math.max(1, Grade.wordsMissing(worst)));
    }
    // Most such have no match, and then need no plan.
    frontier = known.frontier(worst);
    if (frontier < segmentSize
        && terms.wordCount() > 1
        && terms.areGauged(narrowed(worst) > EXACT)
        && costOf(worst) < MIN_COST_OF_PASS) {
      for (int step = 0; frontier < segmentSize && step < 2; step++) {
        frontier = readNew(frontier, segmentSize, worst, DocBatch.CAPACITY);
      }
    }
  }

  /**
   * Whether the words' own lists may be quicker to read than what is known of the exact matches.
   */
  boolean suitsPlainWords() {
    return terms.wordCount() == 1
        || (!hasAll(EXACT)
            && (!isRecalled || found[0] * DOCS_PER_DENSE_MATCH > known.frontier(EXACT)));
  }

  /** Whether all those of a grade or better are known. */
  private boolean hasAll(int worst) {
    return known.frontier(worst) == segmentSize;
  }

  boolean hasNone(int worst) {
    return hasAll(worst) && known.count(worst) == 0;
  }

  /** Whether those of a grade or better are just the exact matches. */
  boolean areExact(int worst) {
    return survey.leastGrade <= EXACT && narrowed(worst) == EXACT;
  }

  /**
   * Fills the batch with about so many matches of a range, down to the worst grade of a level, and
   * the aside's scores with their grades. Returns the first doc that it has not examined.
   */
  int read(int from, int to, int worst, int want) {
    int frontier = known.frontier(worst);
    if (from == frontier && known.count() < MAX_KNOWN) {
      Sieve sieve = demand(known.boundAt(from), narrowed(worst)).sieve;
      long leastDocs = (long) MIN_COST_OF_PASS * segmentSize / (sieve.cost() + 1);
      int end = (int) Math.min(segmentSize, Math.max(to, from + leastDocs));
      frontier = readNew(from, end, worst, Math.max(want, DocBatch.CAPACITY / 16));
    }
    return from < frontier
        ? known.copy(from, Math.min(to, frontier), survey.leastGrade, worst, want, batch)
        : siftAnew(from, to, worst, want);
  }

  /** As {@link #readNew}, for the known ones too. It keeps nothing. */
  int siftAnew(int from, int to, int worst, int want) {
    return sift(from, to, Grade.before(survey.leastGrade), worst, want);
  }

  /** What {@link #siftAnew} takes for all the segment. See {@link Sieve#cost}. */
  long costOfSifting(int worst) {
    int sought = narrowed(worst);
    int bound = Grade.before(survey.leastGrade);
    return isRuledOut(bound, sought) ? 0 : demand(bound, sought).sieve.cost();
  }

  /**
   * The same, for those that are not known yet, from the grade's frontier or later. Unless the
   * grade is a level's worst, it may leave out those of better levels.
   */
  int readNew(int from, int to, int worst, int want) {
    int bound = known.boundAt(from);
    int next = sift(from, Math.min(to, known.endOfStepAt(from)), bound, worst, want);
    int level = Grade.levelOf(worst);
    boolean isAll =
        level == 0 || worst == Grade.worstOf(level) || bound >= Grade.worstOf(level - 1);
    if (isAll && from == known.frontier(worst) && known.count() < MAX_KNOWN) {
      int reached = near == Near.NONE && narrowed(worst) == EXACT ? WITH_ALL : worst;
      tally(bound, reached, next - from);
      known.add(next, reached, batch);
      noteNews();
    }
    return next;
  }

  /** Keeps those of some ascending docs that are of a grade or better, with their grades. */
  int keep(int[] docs, int[] grades, int count, int worst) {
    if (count == 0 || docs[count - 1] < known.frontier(worst)) {
      return known.keep(docs, grades, count, worst);
    }
    int kept = grader().keep(docs, grades, count, narrowed(worst), null);
    return survey.leastGrade <= EXACT
        ? kept
        : DocBatch.keepScoring(docs, grades, kept, survey.leastGrade, worst);
  }

  /** The live matches down to the worst grade of a level, or any number from enough up to that. */
  int countLive(int worst, int enough) {
    int count = 0;
    int want = Math.clamp(2L * enough, DocBatch.FIRST_WANT, DocBatch.CAPACITY);
    for (int next = 0; next < segmentSize && count < enough; want = DocBatch.nextWant(want)) {
      next = read(next, segmentSize, worst, want);
      count += batch.count == 0 ? 0 : terms.live.keepLive(batch.docs, batch.count);
    }
    return count;
  }

  /** See {@link Sieve#cost}. */
  int costOf(int worst) {
    if (gradeOfCost != worst || !isRecalled) {
      gradeOfCost = worst;
      cost = (int) Math.min(Integer.MAX_VALUE, sieveAtFrontier(worst).cost());
    }
    return cost;
  }

  /** A guess at how many matches of a grade or better lie past its frontier. */
  long likelyBeyond(int worst) {
    double share = survey.shareUpTo(Grade.levelOf(worst));
    return share > 0
        ? (long) (share * (segmentSize - known.frontier(worst)))
        : demand(Grade.before(survey.leastGrade), narrowed(worst)).sieve.likelySize();
  }

  private Sieve sieveAtFrontier(int worst) {
    return demand(known.boundAt(known.frontier(worst)), narrowed(worst)).sieve;
  }

  private Grader grader() {
    return new Grader(terms, batch.aside());
  }

  /** A grade that the same matches reach, and that takes less work. */
  private int narrowed(int worst) {
    return near == Near.NONE && worst > EXACT && worst <= WITH_ALL ? EXACT : worst;
  }

  /** Drops what was found for other typos or guesses, and sees whether there are any here. */
  private void widen() {
    isWidened = true;
    boolean mayHaveInexact = terms.mayHaveInexact();
    if (isKept && survey.leastGrade > EXACT) {
      if (!mayHaveInexact) {
        known.raise(EXACT, WITH_ALL);
        return;
      }
      recall();
    }
    if (isKept && nearNumber != survey.nearNumber()) {
      forgetNear(survey.nearNumber());
    }
    for (int level = 1; level < found.length; level++) {
      survey.add(level, found[level], known.frontier(Grade.worstOf(level)));
    }
    if (near == Near.UNKNOWN) {
      near = mayHaveInexact && terms.mayHaveNearWithAll() ? Near.SOME : Near.NONE;
      if (near == Near.NONE) {
        known.raise(EXACT, WITH_ALL);
      }
      if (mayHaveInexact) {
        noteNews();
      }
    }
  }

  private void forgetNear(long number) {
    nearNumber = number;
    known.limit(EXACT);
    near = Near.UNKNOWN;
    worstAsked = EXACT;
    Arrays.fill(found, 1, found.length, 0);
  }

  /**
   * One pass for every level that is small and likely to be needed, and the first of the others.
   */
  private void readLikelyLevels(int fewest) {
    int from = known.frontier(Grade.worstLacking(fewest));
    for (int most = terms.wordCount() - 1; most >= fewest && from < segmentSize; ) {
      int worst = Grade.worstLacking(most);
      if (known.frontier(worst) != from
          || known.count() >= MAX_KNOWN
          || !survey.isWorthReading(most, found[most + 1], segmentSize)) {
        most--;
        continue;
      }
      int end = (int) Math.min(segmentSize, from + survey.docsToRead(most, segmentSize));
      from = readNew(from, end, worst, DocBatch.CAPACITY);
    }
  }

  /** Counts the batch's matches of each level that has just been read for so many docs. */
  private void tally(int bound, int reached, int docs) {
    int[] grades = batch.aside().scores;
    for (int level = 0; level < found.length && Grade.worstOf(level) <= reached; level++) {
      int worst = Grade.worstOf(level);
      if (worst > bound) {
        int best = Grade.bestOf(level);
        int outside = 0;
        for (int i = 0; i < batch.count; i++) {
          outside += ((grades[i] - best) | (worst - grades[i])) >>> (Integer.SIZE - 1);
        }
        found[level] += batch.count - outside;
        survey.add(level, batch.count - outside, docs);
      }
    }
  }

  /** Reads the lists, for the matches that are worse than one grade and no worse than another. */
  private int sift(int from, int to, int bound, int worst, int want) {
    context.check();
    int sought = narrowed(worst);
    if (isRuledOut(bound, sought)) {
      batch.count = 0;
      return to;
    }
    Sieve sieve = demand(bound, sought).sieve;
    int next = sieve.read(from, to, want, batch);
    context.profile().add(SearchProfile.Count.GRADED, batch.count);
    batch.count = grader().keep(batch.docs, batch.aside().scores, batch.count, sought, sieve);
    if (bound >= Math.min(survey.leastGrade, EXACT)) {
      batch.keepScoring(bound + 1, sought);
    }
    return next;
  }

  private boolean isRuledOut(int bound, int sought) {
    return sought <= bound || (sought < EXACT && !terms.mayHaveAllInHeadline(sought));
  }

  private Demand demand(int bound, int worst) {
    boolean withExact = bound < EXACT || worst != WITH_ALL;
    for (int i = demands.size() - 1; i >= 0; i--) {
      if (demands.get(i).worst == worst && demands.get(i).withExact == withExact) {
        return demands.get(i);
      }
    }
    demands.add(new Demand(worst, withExact, Shortlist.of(terms, worst, withExact)));
    return demands.getLast();
  }

  private void recall() {
    MatchCache.Shelf shelf = survey.shelf();
    int[] entry = shelf == null ? null : shelf.get(terms.live.segment());
    if (entry == null) {
      return;
    }
    context.profile().add(SearchProfile.Count.RECALLED, 1);
    isRecalled = true;
    nearNumber = Integer.toUnsignedLong(entry[0]) | ((long) entry[1] << Integer.SIZE);
    worstAsked = entry[2];
    near = NEARS[entry[3]];
    gradeOfCost = entry[4];
    cost = entry[5];
    System.arraycopy(entry, HEADER_INTS, found, 0, found.length);
    known.readFrom(entry, HEADER_INTS + found.length);
    survey.add(0, found[0], known.frontier(EXACT));
  }

  /** Has what is known kept, once the search has ended. */
  private void noteNews() {
    if (isKept && !hasNews) {
      hasNews = true;
      batch.keepLater(this::keep);
    }
  }

  private void keep() {
    MatchCache.@Nullable Shelf shelf = survey.shelf();
    if (shelf == null) {
      return;
    }
    if (nearNumber == LevelSurvey.UNNUMBERED) {
      forgetNear(0);
    }
    // A survey has also read the start of levels that were not needed.
    known.limit(near == Near.NONE ? Math.max(worstAsked, WITH_ALL) : worstAsked);
    IntsRefBuilder entry = batch.aside().emptyPool();
    entry.append((int) nearNumber);
    entry.append((int) (nearNumber >>> Integer.SIZE));
    entry.append(worstAsked);
    entry.append(near.ordinal());
    entry.append(gradeOfCost);
    entry.append(cost);
    for (int level = 0; level < found.length; level++) {
      entry.append(Grade.worstOf(level) <= worstAsked ? found[level] : 0);
    }
    if (known.writeTo(entry)) {
      shelf.put(terms.live.segment(), entry.ints(), entry.length());
    }
  }
}

package tessera.index.search.fuzzy;

import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.WordClause;

/**
 * One segment's matches under a search's filters, with their {@linkplain Grade grades}. Each is
 * given by either {@link #readKnown} or {@link #readNew}, if those are called in that order. Both
 * fill the batch and the aside's scores, and return the first doc that they have not examined.
 */
public final class GradedMatches {
  /** A plan's shortcuts are worth more than its grades, if under one doc in so many passes. */
  private static final int MAX_DROPPED = 16;

  /** A shorter lead is read in about the time that weighing a sieve against it takes. */
  private static final int MIN_LISTED = 500;

  public final Matches matches;

  /** None has a worse grade. */
  public final int worst;

  private final SegmentMatcher matcher;

  /** Null if the plan has the words' own lists. */
  private final @Nullable WordClause clause;

  private final DocBatch batch;

  /** Whether all are known, with their filters tested, so that only their grades are lacking. */
  private boolean isComplete;

  /** Whether the best docs by their words are put to the filters, and not the other way round. */
  private boolean wordsLead;

  GradedMatches(
      Matches matches,
      SegmentMatcher matcher,
      @Nullable WordClause clause,
      int worst,
      DocBatch batch) {
    this.matches = matches;
    this.matcher = matcher;
    this.clause = clause;
    this.worst = worst;
    this.batch = batch;
  }

  /** None has a better grade. */
  public int best() {
    return matcher.survey.leastGrade;
  }

  /** Whether its plan has one list for each word, whose headline bits are all that grades need. */
  public boolean isPlain() {
    return clause == null && matches.plan.unions().isEmpty() && best() == Grade.IN_HEADLINE;
  }

  /** Chooses how to read. Call it before each series of reads. */
  public void start() {
    Plan plan = matches.plan;
    isComplete = matches.isComplete();
    wordsLead =
        !isComplete
            && (clause == null
                ? 2L * plan.lead().size() >= matcher.terms.sizeOfRarest()
                : plan.plainLead().equals(clause))
            && (!plan.hasShortcuts() || doManyPass());
  }

  /** About so many of those that take no list to find, in a range of docs and of grades. */
  public int readKnown(int from, int to, int best, int worst, int want) {
    if (isComplete) {
      return readFiltered(from, to, best, worst, want);
    }
    if (!wordsLead) {
      batch.count = 0;
      return to;
    }
    int next = matcher.known.copy(from, to, best, worst, want, batch);
    filter();
    return next;
  }

  /** {@link #readNew} has none of a grade or better before this doc. */
  public int frontier(int worst) {
    return isComplete ? matcher.segmentSize : wordsLead ? matcher.known.frontier(worst) : 0;
  }

  /** About so many of the others, from the frontier or later. The grades are of one level. */
  public int readNew(int from, int to, int best, int worst, int want) {
    if (!wordsLead) {
      return areFewOfGrade(from, worst)
          ? readByWords(from, to, best, worst, want)
          : readFiltered(from, to, best, worst, want);
    }
    int next = matcher.readNew(from, to, worst, want);
    batch.keepScoring(best, worst);
    filter();
    return next;
  }

  /** Whether one of them lacks a word. */
  boolean anyLacksWord(boolean amongKnown) {
    Plan plan = matches.plan;
    for (int level = 2; level <= Grade.levelOf(worst); level++) {
      int least = Grade.bestOf(level);
      int most = Grade.worstOf(level);
      int next = amongKnown ? plan.start() : Math.max(plan.start(), frontier(most));
      for (int want = DocBatch.FIRST_WANT; next < plan.end(); want = DocBatch.nextWant(want)) {
        next =
            amongKnown
                ? readKnown(next, plan.end(), least, most, want)
                : readNew(next, plan.end(), least, most, want);
        if (batch.count > 0) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean doManyPass() {
    return matches.knownCount() > 0
        && matches.frontier() <= matcher.known.frontier(worst)
        && (long) matches.knownCount() * MAX_DROPPED >= matcher.known.count(worst);
  }

  /** A filter may be narrower than the words, and yet far wider than their best grades. */
  private boolean areFewOfGrade(int from, int wanted) {
    Plan plan = matches.plan;
    int listed = plan.lead().size();
    return wanted < worst
        && from >= matches.frontier()
        && listed >= MIN_LISTED
        && matcher.costOfSifting(wanted) < listed;
  }

  private int readByWords(int from, int to, int best, int worst, int want) {
    int next = matcher.siftAnew(from, to, worst, want);
    batch.keepScoring(best, worst);
    batch.keepScored((docs, count) -> matches.plan.keepMatches(docs, count, DocFilter.ALL));
    return next;
  }

  private int readFiltered(int from, int to, int best, int worst, int want) {
    int next = matches.read(from, to, want, batch);
    batch.count = matcher.keep(batch.docs, batch.aside().scores, batch.count, worst);
    batch.keepScoring(best, worst);
    return next;
  }

  private void filter() {
    Plan plan = matches.plan;
    batch.keepScored(
        (docs, count) ->
            clause == null
                ? plan.keepMatches(docs, count, DocFilter.ALL)
                : DocFilter.keepAll(plan.filters(), docs, count));
  }
}

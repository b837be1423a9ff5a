package tessera.index.search.fuzzy;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.plan.Clause;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.UnionPostings;

/**
 * The docs of one segment that lack some of a query's words, whatever the filters. Those that lack
 * just so many are a {@link Level}.
 *
 * <p>One pass finds and grades the docs of every level that is small and likely to be needed, and
 * the first of the others. Counts, facets and the page all use those. A range is read as {@link
 * WordBitmaps}, unless a few short lists must hold all that is sought. See journal/near-matches.md.
 */
final class PartialMatches {
  // Rough costs, in members read.
  private static final int COST_PER_PROBE = 5;
  private static final int COST_PER_BATCH = 400;
  private static final int DOCS_PER_COST_OF_A_WORD = 300;

  private static final int MIN_STEP_DOCS = 1 << 10;

  private final SegmentTerms terms;
  private final LevelSurvey survey;
  private final DocBatch batch;
  private final SearchContext context;
  private final int segmentSize;

  /** Of reading all the segment as bitmaps. */
  private final long costOfBitmaps;

  /** By the number of words missing. The first stands for none, and stays empty. */
  private final Level[] levels;

  /** Holds every doc of {@link #coveredGrade} or better that lacks as many words. */
  private @Nullable UnionPostings cover;

  private int coveredGrade;

  PartialMatches(SegmentTerms terms, LevelSurvey survey, DocBatch batch, SearchContext context) {
    this.terms = terms;
    this.survey = survey;
    this.batch = batch;
    this.context = context;
    segmentSize = terms.live.segment().size();
    long cost = 0;
    for (UnionPostings word : terms.present()) {
      cost += word.bitsCost() + segmentSize / DOCS_PER_COST_OF_A_WORD;
    }
    costOfBitmaps = cost;
    levels = new Level[terms.wordCount()];
    Arrays.setAll(levels, Level::new);
    readLikelyLevels();
  }

  Level level(int missing) {
    return levels[missing];
  }

  private void readLikelyLevels() {
    int fewest = Math.max(1, levels.length - terms.present().size());
    int from = 0;
    for (int most = levels.length - 1; most >= fewest && from < segmentSize; ) {
      if (!survey.isWorthReading(most, levels[most].count, segmentSize)) {
        most--;
        continue;
      }
      long step = survey.docsToRead(most, segmentSize);
      int next = grade(from, segmentSize, step, Grade.worstLacking(most));
      int[] grades = batch.aside().scores;
      for (int i = 0; i < batch.count; i++) {
        if (grades[i] >= Grade.MISSING_WORD) {
          levels[Grade.wordsMissing(grades[i])].add(batch.docs[i], grades[i]);
        }
      }
      for (int missing = fewest; missing <= most; missing++) {
        levels[missing].advanceTo(next);
      }
      from = next;
    }
  }

  /** As {@link WordBitmaps#grade}, for about so many docs. */
  private int grade(int from, int to, long step, int worst) {
    context.check();
    UnionPostings candidates = cheapCover(worst);
    if (candidates == null) {
      return survey.bitmaps().grade(terms, from, endOfStep(from, to, step), worst);
    }
    int next = candidates.read(from, to, wantOf(candidates, step), batch);
    terms.gradeByProbing(Grade.wordsMissing(worst));
    return next;
  }

  /** Null if bitmaps cost less than probing the other lists for each member. */
  private @Nullable UnionPostings cheapCover(int worst) {
    if (costOfBitmaps < (long) COST_PER_BATCH * levels.length) {
      return null;
    }
    if (cover == null || coveredGrade != worst) {
      cover = terms.cover(worst);
      coveredGrade = worst;
    }
    long probes = (long) cover.size() * (Grade.wordsMissing(worst) + 2);
    return probes * COST_PER_PROBE < costOfBitmaps ? cover : null;
  }

  private int wantOf(UnionPostings candidates, long step) {
    long members = Math.min(step, segmentSize) * candidates.size() / segmentSize;
    return Math.clamp(members, DocBatch.CAPACITY / 8, DocBatch.CAPACITY);
  }

  /** Steps end at round numbers, where a list is quickest to find its place. */
  private static int endOfStep(int from, int to, long step) {
    int docs = Integer.highestOneBit(Math.clamp(step, MIN_STEP_DOCS, WordBitmaps.MAX_DOCS));
    return (int) Math.min(to, ((long) from + docs) & -docs);
  }

  /** The docs that lack just so many words, deleted or not. */
  final class Level implements Clause {
    private static final int[] NONE = {};

    private final int missing;

    // All those before the frontier.
    private int[] docs = NONE;
    private int[] grades = NONE;
    private int count;
    private int frontier;

    private int surveyedCount;

    Level(int missing) {
      this.missing = missing;
    }

    /** A guess, unless all are known. It is 0 only if there are none. */
    @Override
    public int size() {
      if (frontier == segmentSize) {
        return count;
      }
      return frontier == 0
          ? terms.cover(Grade.worstLacking(missing)).size()
          : (int) Math.min(segmentSize, (count + 1L) * segmentSize / frontier);
    }

    @Override
    public int read(int from, int to, int want, DocBatch into) {
      if (!into.equals(batch)) {
        throw new IllegalArgumentException("a level is read only into its own search's batch");
      }
      if (from < frontier) {
        return batch.copy(docs, count, from, Math.min(to, frontier), want);
      }
      long step = stepFor(want);
      UnionPostings candidates = cheapCover(Grade.worstLacking(missing));
      if (candidates == null) {
        return survey.bitmaps().list(terms, from, endOfStep(from, to, step), missing);
      }
      int next = candidates.read(from, to, wantOf(candidates, step), batch);
      batch.count = keep(batch.docs, batch.count);
      return next;
    }

    @Override
    public int keep(int[] some, int someCount) {
      DocFilter test =
          frontier == segmentSize
              ? DocFilter.where(doc -> Arrays.binarySearch(docs, 0, count, doc) >= 0)
              : new MinimumMatch(terms.present(), levels.length - missing, batch.aside());
      return test.keep(some, someCount);
    }

    /** As {@link #read}, for those of a grade or better. The aside's scores get their grades. */
    int readGraded(int from, int to, int want, int worst) {
      int bound = Math.min(worst, Grade.worstLacking(missing));
      int next;
      if (from < frontier) {
        next = batch.copy(docs, count, from, Math.min(to, frontier), want);
        int first = batch.count == 0 ? 0 : Arrays.binarySearch(docs, 0, count, batch.docs[0]);
        System.arraycopy(grades, first, batch.aside().scores, 0, batch.count);
      } else {
        // Once a page is full, few docs pass however many are read.
        next = grade(from, to, bound == worst ? from : stepFor(want), bound);
      }
      batch.keepScoring(missing * Grade.MISSING_WORD, bound);
      return next;
    }

    private long stepFor(int want) {
      return 2L * want * segmentSize / Math.max(1, size());
    }

    private void add(int doc, int grade) {
      if (count == docs.length) {
        docs = Arrays.copyOf(docs, 2 * count + 8);
        grades = Arrays.copyOf(grades, docs.length);
      }
      docs[count] = doc;
      grades[count++] = grade;
    }

    private void advanceTo(int next) {
      survey.add(missing, count - surveyedCount, next - frontier);
      surveyedCount = count;
      frontier = next;
    }
  }
}

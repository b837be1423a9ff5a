package tessera.index.search.fuzzy;

import java.nio.IntBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.plan.Clause;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.UnionPostings;

/**
 * The near matches of one segment, whatever the filters. Those that lack just so many words are a
 * {@link Level}.
 *
 * <p>One pass finds and grades the docs of every level that is small and likely to be needed, and
 * the first of the others. Counts, facets and the page all use those, and so do later searches for
 * the same words. Docs are graded by probing, if a few short lists or a {@link Shortlist} leave
 * few, and otherwise from {@link WordBitmaps}. See journal/near-matches.md and
 * journal/results-page-cost.md.
 */
final class NearMatches {
  // Rough costs, in members read.
  private static final int COST_PER_PROBE = 12;
  private static final int COST_PER_BATCH = 400;
  private static final int DOCS_PER_COST_OF_A_WORD = 300;
  private static final int MAX_COST_FOR_GUESSES = 10_000;

  /** The first level gets a pass of its own if that costs so many times less than one for all. */
  private static final int GAIN_OF_OWN_PASS = 4;

  private static final int MIN_STEP_DOCS = 1 << 10;

  private static final int MIN_SHORTLISTED_SEGMENT = 1 << 14;
  private static final int RANGES_PER_SHORTLIST = 8;

  private final SegmentTerms terms;
  private final LevelSurvey survey;
  private final DocBatch batch;
  private final SearchContext context;
  private final int segmentSize;

  /** Of reading all the segment as bitmaps. */
  private final long costOfBitmaps;

  /** By the number of words missing. */
  private final Level[] levels;

  /** Null unless later searches are to have what is found. */
  private final long @Nullable [] keyToKeep;

  /** Holds every doc of {@link #coveredGrade} or better that lacks as many words. */
  private @Nullable UnionPostings cover;

  private int coveredGrade;

  /** How many of the levels a pass has been made for. */
  private int surveyed;

  NearMatches(SegmentTerms terms, LevelSurvey survey, DocBatch batch, SearchContext context) {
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
    long[] key = survey.keyOf(terms.live.segment());
    int[] kept = key == null ? null : survey.cache().numbersOf(key);
    keyToKeep = kept == null ? null : key;
    if (kept != null && kept.length > 0) {
      IntBuffer in = IntBuffer.wrap(kept);
      surveyed = in.get();
      for (Level level : levels) {
        level.readFrom(in);
      }
    }
  }

  /** The first is asked for before the others, if at all. */
  Level get(int missing) {
    if (missing >= surveyed && (missing > 0 || isWorthAPass())) {
      boolean isAlone =
          missing == 0
              && (terms.hasOnlyGuesses()
                  || !survey.mayGiveUpWords()
                  || costOfProbing(Grade.worstLacking(0)) * GAIN_OF_OWN_PASS < costOfBitmaps);
      surveyed = isAlone ? 1 : levels.length;
      readLikelyLevels(Math.max(missing, levels.length - terms.present().size()), surveyed - 1);
      if (keyToKeep != null) {
        survey.cache().put(keyToKeep, encode());
      }
    }
    return levels[missing];
  }

  /** Beside many exact matches, a search needs only the first few of those by a common guess. */
  private boolean isWorthAPass() {
    return keyToKeep != null
        || !terms.hasOnlyGuesses()
        || Math.min(costOfBitmaps, costOfProbing(Grade.worstLacking(0))) < MAX_COST_FOR_GUESSES;
  }

  private int[] encode() {
    int length = 1;
    for (Level level : levels) {
      length += 2 + 2 * level.count;
    }
    IntBuffer out = IntBuffer.allocate(length).put(surveyed);
    for (Level level : levels) {
      out.put(level.count)
          .put(level.docs, 0, level.count)
          .put(level.grades, 0, level.count)
          .put(level.frontier);
    }
    return out.array();
  }

  private void readLikelyLevels(int fewest, int deepest) {
    int from = 0;
    for (int most = deepest; most >= fewest && from < segmentSize; ) {
      if (!survey.isWorthReading(most, levels[most].count, segmentSize)) {
        most--;
        continue;
      }
      long step = survey.docsToRead(most, segmentSize);
      int next = grade(from, segmentSize, step, Grade.worstLacking(most));
      int[] grades = batch.aside().scores;
      for (int i = 0; i < batch.count; i++) {
        if (grades[i] >= Grade.bestLacking(fewest)) {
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
    Shortlist test = candidates == null ? cheapShortlist(worst) : null;
    int next;
    if (candidates != null) {
      next = candidates.read(from, to, wantOf(candidates, step), batch);
      if (Grade.wordsMissing(worst) == 0) {
        batch.count = terms.keepLikelyWithAll(candidates, batch.docs, batch.count);
      }
    } else if (test != null) {
      int end = endOfStep(from, to, step, RANGES_PER_SHORTLIST * WordBitmaps.MAX_DOCS);
      next = survey.bitmaps().shortlist(test, from, end);
    } else {
      int end = endOfStep(from, to, step, WordBitmaps.MAX_DOCS);
      return survey.bitmaps().grade(terms, from, end, worst);
    }
    terms.gradeByProbing(Grade.wordsMissing(worst));
    return next;
  }

  /** Null if it costs less to read all that a grade needs. */
  private @Nullable Shortlist cheapShortlist(int worst) {
    Shortlist test = segmentSize < MIN_SHORTLISTED_SEGMENT ? null : new Shortlist(terms, worst);
    return test != null && survey.bitmaps().suits(test) ? test : null;
  }

  /** Null if bitmaps cost less than probing the other lists for each member. */
  private @Nullable UnionPostings cheapCover(int worst) {
    return costOfProbing(worst) < costOfBitmaps ? cover : null;
  }

  private long costOfProbing(int worst) {
    if (costOfBitmaps < (long) COST_PER_BATCH * levels.length && !terms.hasListsToFind()) {
      return costOfBitmaps;
    }
    if (cover == null || coveredGrade != worst) {
      cover = new GradeCover(terms).of(worst);
      cover.gauge();
      coveredGrade = worst;
    }
    return (long) COST_PER_PROBE * cover.size() * (Grade.wordsMissing(worst) + 2);
  }

  private int wantOf(UnionPostings candidates, long step) {
    long members = Math.min(step, segmentSize) * candidates.size() / segmentSize;
    return Math.clamp(members, DocBatch.CAPACITY / 8, DocBatch.CAPACITY);
  }

  /** Steps end at round numbers, where a list is quickest to find its place. */
  private static int endOfStep(int from, int to, long step, int maxDocs) {
    int docs = Integer.highestOneBit(Math.clamp(step, MIN_STEP_DOCS, maxDocs));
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
    private int coverSize = -1;

    Level(int missing) {
      this.missing = missing;
    }

    /** A guess, unless all are known. It is 0 only if there are none. */
    @Override
    public int size() {
      if (frontier == segmentSize) {
        return count;
      }
      if (frontier > 0) {
        return (int) Math.min(segmentSize, (count + 1L) * segmentSize / frontier);
      }
      if (coverSize < 0) {
        coverSize = new GradeCover(terms).of(Grade.worstLacking(missing)).size();
      }
      return coverSize;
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
        return survey
            .bitmaps()
            .list(terms, from, endOfStep(from, to, step, WordBitmaps.MAX_DOCS), missing);
      }
      int next = candidates.read(from, to, wantOf(candidates, step), batch);
      batch.count = terms.keepLacking(missing, candidates, batch.docs, batch.count);
      return next;
    }

    @Override
    public int keep(int[] some, int someCount) {
      return frontier == segmentSize
          ? DocFilter.where(doc -> Arrays.binarySearch(docs, 0, count, doc) >= 0)
              .keep(some, someCount)
          : terms.keepLacking(missing, null, some, someCount);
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
      batch.keepScoring(Grade.bestLacking(missing), bound);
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

    private void readFrom(IntBuffer in) {
      count = in.get();
      docs = new int[count];
      grades = new int[count];
      advanceTo(in.get(docs).get(grades).get());
    }

    private void advanceTo(int next) {
      survey.add(missing, count - surveyedCount, next - frontier);
      surveyedCount = count;
      frontier = next;
    }
  }
}

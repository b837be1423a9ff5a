package tessera.index.search.fuzzy;

import java.nio.IntBuffer;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import tessera.index.search.plan.Clause;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.UnionScratch;
import tessera.index.search.plan.WordClause;

/**
 * The docs of one segment, deleted or not, that match a query's words exactly, or that are near
 * matches and lack just so many. It remembers the first of them with their grades, for every
 * filter, count and page of one search.
 */
final class Level implements WordClause {
  /** The number of the exact matches' level. That of any other is how many words it lacks. */
  static final int EXACT = -1;

  private static final int[] NONE = {};

  /** Later ones are found again by each pass that needs them. */
  private static final int MAX_REMEMBERED = Matches.MAX_SWEPT + 2 * DocBatch.CAPACITY;

  /** Testing a doc that a filter has listed costs about as much as reading so many members. */
  private static final int READS_PER_TEST = 24;

  private static final int NEARBY = 8;

  final int number;
  final int bestGrade;
  final int worstGrade;

  private final Levels levels;
  private final int segmentSize;

  // All those before the frontier.
  private int[] docs = NONE;
  private int[] grades = NONE;
  private int count;
  private int frontier;

  Level(Levels levels, int number, int segmentSize) {
    this.levels = levels;
    this.number = number;
    this.segmentSize = segmentSize;
    bestGrade = number == EXACT ? Grade.IN_HEADLINE : Grade.bestLacking(number);
    worstGrade = number == EXACT ? Grade.EXACT : Grade.worstLacking(number);
  }

  int frontier() {
    return frontier;
  }

  int knownCount() {
    return count;
  }

  /** Whether it has more docs to find, and room for them. */
  boolean isOpen() {
    return frontier < segmentSize && count < MAX_REMEMBERED;
  }

  /**
   * Unless all are known, it is a guess, and no less than the docs that could be tested at the cost
   * of finding the rest. So a narrow filter leads. It is 0 only if there are none.
   */
  @Override
  public int size() {
    if (frontier == segmentSize) {
      return count;
    }
    long tests = levels.costOf(this) * (segmentSize - frontier) / segmentSize / READS_PER_TEST;
    return Math.clamp(Math.max(likelySize(), tests), 1, segmentSize);
  }

  @Override
  public double likelyShare() {
    return frontier == segmentSize ? 1 : Math.min(1, (double) likelySize() / size());
  }

  @Override
  public boolean isGauged() {
    return levels.areGauged();
  }

  @Override
  public boolean mayHaveHeadline() {
    return levels.mayHaveHeadline();
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    return readGraded(from, to, want, worstGrade, batch);
  }

  /** As {@link #read}, for those of a grade or better. The aside's scores get their grades. */
  int readGraded(int from, int to, int want, int worst, DocBatch batch) {
    if (from == frontier && worst >= worstGrade && isOpen()) {
      levels.extend(this, to, want, batch);
    }
    int next;
    if (from < frontier) {
      next = batch.copy(docs, count, from, Math.min(to, frontier), want);
      int first = batch.count == 0 ? 0 : indexOf(batch.docs[0], 0);
      System.arraycopy(grades, first, batch.aside().scores, 0, batch.count);
      if (worst >= worstGrade) {
        return next;
      }
    } else {
      next = levels.readBeyond(this, from, to, want, Math.min(worst, worstGrade), batch);
    }
    batch.keepScoring(bestGrade, Math.min(worst, worstGrade));
    return next;
  }

  @Override
  public Clause towardsHeadline() {
    return new Clause() {
      @Override
      public int size() {
        return Level.this.size();
      }

      @Override
      public int read(int from, int to, int want, DocBatch batch) {
        return readGraded(from, to, want, Grade.IN_HEADLINE, batch);
      }

      @Override
      public int keep(int[] some, int someCount) {
        return keepHeadline(some, someCount);
      }
    };
  }

  @Override
  public int keep(int[] some, int someCount) {
    return keep(some, someCount, worstGrade);
  }

  @Override
  public int keepHeadline(int[] some, int someCount) {
    return keep(some, someCount, Grade.IN_HEADLINE);
  }

  /** Keeps those of some ascending docs that are of a grade or better, with their grades. */
  int keepGraded(int[] some, int[] theirGrades, int someCount, int worst) {
    int bound = Math.min(worst, worstGrade);
    int kept = 0;
    if (someCount > 0 && some[someCount - 1] >= frontier) {
      int graded = levels.grader.keep(some, theirGrades, someCount, bound, null);
      for (int i = 0; i < graded; i++) {
        some[kept] = some[i];
        theirGrades[kept] = theirGrades[i];
        kept += theirGrades[i] >= bestGrade ? 1 : 0;
      }
      return kept;
    }
    for (int i = 0, at = 0; i < someCount; i++) {
      at = indexOf(some[i], at);
      if (at == count) {
        break;
      }
      int doc = some[i];
      some[kept] = doc;
      theirGrades[kept] = grades[at];
      kept += docs[at] == doc && grades[at] <= bound ? 1 : 0;
    }
    return kept;
  }

  /** Takes its own from a batch of graded docs, which has them all up to the next frontier. */
  void take(DocBatch batch, int next) {
    int[] theirGrades = batch.aside().scores;
    int taken = 0;
    for (int i = 0; i < batch.count; i++) {
      taken += isNew(batch.docs[i], theirGrades[i]);
    }
    if (taken > 0) {
      docs = ArrayUtil.grow(docs, count + taken + 1);
      grades = ArrayUtil.grow(grades, count + taken + 1);
      int end = count;
      for (int i = 0; i < batch.count; i++) {
        docs[end] = batch.docs[i];
        grades[end] = theirGrades[i];
        end += isNew(batch.docs[i], theirGrades[i]);
      }
    }
    advance(count + taken, next);
  }

  int encodedLength() {
    return 2 + 2 * count;
  }

  void writeTo(IntBuffer out) {
    out.put(count).put(docs, 0, count).put(grades, 0, count).put(frontier);
  }

  /** Starts from what another search has written. */
  void readFrom(IntBuffer in) {
    int known = in.get();
    docs = new int[known];
    grades = new int[known];
    advance(known, in.get(docs).get(grades).get());
  }

  private void advance(int known, int next) {
    levels.survey.add(number, known - count, next - frontier);
    count = known;
    frontier = next;
  }

  /** 1 or 0. */
  private int isNew(int doc, int grade) {
    return ~((doc - frontier) | (grade - bestGrade) | (worstGrade - grade)) >>> (Integer.SIZE - 1);
  }

  private long likelySize() {
    double share = levels.survey.shareOf(number);
    return count
        + (long) (share > 0 ? share * (segmentSize - frontier) : levels.sizeByChance(this));
  }

  private int keep(int[] some, int someCount, int worst) {
    UnionScratch scratch = levels.grader.scratch();
    return scratch.keepInOrder(
        some, someCount, (sorted, length) -> keepGraded(sorted, scratch.grades, length, worst));
  }

  /** That of the first known doc that is at least this one, from an index on. */
  private int indexOf(int doc, int least) {
    if (least + NEARBY <= count && docs[least + NEARBY - 1] >= doc) {
      int index = least;
      for (int i = least; i < least + NEARBY; i++) {
        index += (docs[i] - doc) >>> (Integer.SIZE - 1);
      }
      return index;
    }
    int index = Arrays.binarySearch(docs, least, count, doc);
    return index < 0 ? ~index : index;
  }
}

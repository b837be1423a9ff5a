package tessera.index.search.fuzzy;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.Clause;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Quorum;
import tessera.index.search.plan.UnionPostings;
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

  // A level of which so many are known, so close together, is read on without grades if it can be.
  private static final int MIN_OF_LARGE = 4_096;
  private static final long DOCS_PER_MEMBER_OF_LARGE = 400;

  private static final int NEARBY = 8;
  private static final int HEADER_INTS = 4;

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

  private @Nullable BestBeyond best;

  /** See {@link Levels#unionsOfQuorum}. */
  private @Nullable List<UnionPostings> ungraded;

  /** What {@link Levels#costOf} has given in this search or an earlier one, or -1. */
  private int cost = -1;

  /** Whether an earlier search has found its first docs, so that it may need no list. */
  private boolean isRecalled;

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

  boolean isRecalled() {
    return isRecalled;
  }

  boolean isComplete() {
    return frontier == segmentSize;
  }

  /** That of the best known doc. */
  int leastGrade() {
    int least = Grade.ANY;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, grades[i]);
    }
    return least;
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
    cost = cost >= 0 && isRecalled ? cost : (int) Math.min(Integer.MAX_VALUE, levels.costOf(this));
    long tests = (long) cost * (segmentSize - frontier) / segmentSize / READS_PER_TEST;
    return Math.clamp(Math.max(likelySize(), tests), 1, segmentSize);
  }

  @Override
  public double likelyShare() {
    return frontier == segmentSize ? 1 : Math.min(1, (double) likelySize() / size());
  }

  @Override
  public boolean isGauged() {
    return isRecalled || levels.areGauged();
  }

  @Override
  public boolean mayHaveHeadline() {
    if (frontier == segmentSize) {
      return leastGrade() == Grade.IN_HEADLINE;
    }
    return isRecalled || levels.mayHaveHeadline();
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    boolean isLarge =
        from >= frontier && count >= MIN_OF_LARGE && count * DOCS_PER_MEMBER_OF_LARGE > frontier;
    if (isLarge && ungraded == null) {
      ungraded = levels.unionsOfQuorum(this);
    }
    return isLarge && ungraded != null && !ungraded.isEmpty()
        ? Quorum.read(ungraded, Math.max(0, number), (double) count / frontier, from, to, batch)
        : readGraded(from, to, want, worstGrade, batch);
  }

  /** As {@link #read}, for those of a grade or better. The aside's scores get their grades. */
  int readGraded(int from, int to, int want, int worst, DocBatch batch) {
    if (from == frontier && worst >= worstGrade && isOpen()) {
      levels.extend(this, to, want, batch);
    }
    int bound = Math.min(worst, worstGrade);
    if (from < frontier) {
      int next = batch.copyScored(docs, grades, count, from, Math.min(to, frontier), want);
      if (bound < worstGrade) {
        batch.keepScoring(bestGrade, bound);
      }
      return next;
    }
    int known = best == null ? from : best.read(from, to, want, bound, batch);
    int next = known > from ? known : levels.readBeyond(this, from, to, want, bound, batch);
    batch.keepScoring(bestGrade, bound);
    if (known == from && bound < worstGrade && levels.isKept) {
      best = best == null ? new BestBeyond() : best;
      if (best.add(from, next, bound, batch)) {
        levels.remember(number != EXACT, number == EXACT);
      }
    }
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

  /** Takes it as known that there is no doc past the frontier. */
  void close() {
    advance(count, segmentSize);
  }

  /** Returns false if it cannot be written. */
  boolean writeTo(IntsRefBuilder out) {
    out.append(frontier);
    out.append(cost);
    out.append(count);
    out.append(best == null ? 0 : 1);
    return (count == 0 || PackedMatches.write(docs, grades, count, out))
        && (best == null || best.writeTo(out));
  }

  /** Starts from what another search has written at an index, and returns the index after that. */
  int readFrom(int[] ints, int index) {
    cost = ints[index + 1];
    advance(ints[index + 2], ints[index]);
    isRecalled = frontier > 0;
    int next = index + HEADER_INTS;
    if (count > 0) {
      docs = new int[count];
      grades = new int[count];
      next = PackedMatches.read(ints, next, docs, grades);
    }
    best = ints[index + 3] == 0 ? null : new BestBeyond();
    return best == null ? next : best.readFrom(ints, next);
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

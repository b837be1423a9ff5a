package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Quorum;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.UnionScratch;
import tessera.index.search.plan.WordClause;

/** A {@link SegmentMatcher}'s docs down to the worst grade of a level, as a clause of a plan. */
final class GradedClause implements WordClause {
  /** Testing a doc that a filter has listed costs about as much as reading so many members. */
  private static final int READS_PER_TEST = 24;

  // Once so many are known, so close together, it reads on without grades if it can.
  private static final int MIN_OF_LARGE = 4_096;
  private static final long DOCS_PER_MEMBER_OF_LARGE = 400;

  private final SegmentMatcher matcher;
  private final int worst;
  private final UnionScratch scratch;

  /** The words by which a {@link Quorum} can list it, or none if it cannot. */
  private @Nullable List<UnionPostings> ungraded;

  // These hold until the frontier moves.
  private int measuredAt = -1;
  private int knownCount;
  private long likelySize;
  private int size;

  GradedClause(SegmentMatcher matcher, int worst, UnionScratch scratch) {
    this.matcher = matcher;
    this.worst = worst;
    this.scratch = scratch;
  }

  /**
   * Unless all are known, it is a guess, and no less than the docs that could be tested at the cost
   * of finding the rest. So a narrow filter leads. It is 0 only if there are none.
   */
  @Override
  public int size() {
    int frontier = matcher.known.frontier(worst);
    if (frontier != measuredAt) {
      measuredAt = frontier;
      int segmentSize = matcher.segmentSize;
      knownCount = matcher.known.count(worst);
      likelySize = knownCount;
      size = knownCount;
      if (frontier < segmentSize) {
        likelySize += matcher.likelyBeyond(worst);
        long cost = (long) matcher.costOf(worst) * (segmentSize - frontier) / segmentSize;
        size = Math.clamp(Math.max(likelySize, cost / READS_PER_TEST), 1, segmentSize);
      }
    }
    return size;
  }

  @Override
  public double likelyShare() {
    int most = Math.max(1, size());
    return Math.min(1, (double) likelySize / most);
  }

  @Override
  public boolean isGauged() {
    return matcher.isRecalled()
        || matcher.known.frontier(worst) == matcher.segmentSize
        || matcher.terms.areGauged(!matcher.areExact(worst));
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    int frontier = matcher.known.frontier(worst);
    if (from >= frontier && matcher.known.count() >= MIN_OF_LARGE) {
      var _ = size();
      if (knownCount >= MIN_OF_LARGE && knownCount * DOCS_PER_MEMBER_OF_LARGE > frontier) {
        ungraded = ungraded == null ? unionsOfQuorum() : ungraded;
        if (!ungraded.isEmpty()) {
          double share = (double) knownCount / frontier;
          return Quorum.read(ungraded, Grade.wordsMissing(worst), share, from, to, batch);
        }
      }
    }
    return matcher.read(from, to, worst, want);
  }

  @Override
  public int keep(int[] docs, int count) {
    if (count > 0
        && worst <= Grade.WITH_ALL
        && matcher.survey.leastGrade <= Grade.EXACT
        && isAnyUnknown(docs, count)) {
      // Grades would take a line of headline bits for each doc and word.
      return matcher.terms.keepWithAll(docs, count, !matcher.areExact(worst));
    }
    return scratch.keepInOrder(
        docs, count, (sorted, length) -> matcher.keep(sorted, scratch.grades, length, worst));
  }

  private boolean isAnyUnknown(int[] docs, int count) {
    int last = 0;
    for (int i = 0; i < count; i++) {
      last = Math.max(last, docs[i]);
    }
    return last >= matcher.known.frontier(worst);
  }

  private List<UnionPostings> unionsOfQuorum() {
    SegmentTerms terms = matcher.terms;
    if (matcher.survey.leastGrade > Grade.EXACT || terms.mayLackAllTelling(worst)) {
      return List.of();
    }
    List<UnionPostings> words = new ArrayList<>(terms.wordCount());
    for (int word = 0; word < terms.wordCount(); word++) {
      words.add(matcher.areExact(worst) ? terms.exact(word) : terms.loose(word));
    }
    return Quorum.suits(words, Grade.wordsMissing(worst)) ? words : List.of();
  }
}

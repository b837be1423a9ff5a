package tessera.index.search.collect;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.fuzzy.Grade;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Plan;
import tessera.index.search.request.SearchAfter;

/**
 * A page of near matches, in order of {@linkplain tessera.index.search.fuzzy.Grade grade} and then
 * in rank order. Each part is read until its least grade could no longer get onto the page.
 */
public final class GradedPage {
  private final RankOrder order;
  private final Window window;
  private final TopGrades best;
  private final DocBatch batch;
  private final int firstWant;

  public GradedPage(RankOrder order, Window window, DocBatch batch) {
    int limit = window.lacking();
    this.window = window;
    this.order = order;
    best = new TopGrades(limit);
    this.batch = batch;
    firstWant = Math.clamp(limit, DocBatch.FIRST_WANT, DocBatch.CAPACITY);
  }

  /**
   * Whether a place is among the near matches. An exact match has a key of 0 or less, and no grade
   * does.
   */
  public static boolean holds(@Nullable SearchAfter place) {
    return place != null && place.key() > 0;
  }

  public void collect(List<MatchTiers.Near> parts, @Nullable SearchAfter after) {
    for (MatchTiers.Near part : parts) {
      scan(part, after);
    }
    best.addTo(window);
  }

  private void scan(MatchTiers.Near part, @Nullable SearchAfter after) {
    Plan plan = part.matches().plan;
    Hit start = after == null ? new Hit(0, false, plan.live(), -1) : Hit.markOf(after, plan.live());
    long leastKey = Math.max(part.leastGrade(), start.key());
    int[] grades = batch.aside().scores;
    best.startRun(plan.live());
    Hit bound = best.bound(leastKey);
    // From this doc on, only a better grade than the bound's can get onto the page.
    int tiesEnd =
        bound == null || bound.key() < leastKey
            ? plan.end()
            : order.pivots().endAfter(bound, plan.segment());
    int pastTies = bound == null ? Grade.ANY : (int) bound.key() - 1;
    int want = firstWant;
    for (int next = plan.start(); next < plan.end(); ) {
      int worst = Math.min(best.worst(), next < tiesEnd ? Grade.ANY : pastTies);
      if (leastKey > worst) {
        return;
      }
      next = part.wording().readGraded(part.matches(), part.missing(), next, want, worst);
      want = DocBatch.nextWant(want);
      for (int i = 0; i < batch.count; i++) {
        int grade = grades[i];
        if (grade <= Math.min(best.worst(), batch.docs[i] < tiesEnd ? Grade.ANY : pastTies)
            && grade >= start.key() + (batch.docs[i] > start.doc() ? 0 : 1)) {
          best.add(batch.docs[i], grade);
        }
      }
    }
  }
}

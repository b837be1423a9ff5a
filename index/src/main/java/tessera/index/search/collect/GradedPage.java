package tessera.index.search.collect;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Plan;
import tessera.index.search.request.SearchAfter;

/**
 * A page of near matches, in order of {@linkplain tessera.index.search.fuzzy.SegmentTerms grade}
 * and then in rank order. Each part is read until its least grade, at the doc reached, could no
 * longer get onto the page.
 */
public final class GradedPage {
  private final TopHits best;
  private final DocBatch batch;

  public GradedPage(int limit, DocBatch batch) {
    best = new TopHits(limit);
    this.batch = batch;
  }

  /**
   * Whether a place is among the near matches. An exact match has a key of 0 or less, and no grade
   * does.
   */
  public static boolean holds(@Nullable SearchAfter place) {
    return place != null && place.key() > 0;
  }

  public List<Hit> collect(List<MatchTiers.Near> parts, @Nullable SearchAfter after) {
    for (MatchTiers.Near part : parts) {
      scan(part, after);
    }
    return best.drain();
  }

  private void scan(MatchTiers.Near part, @Nullable SearchAfter after) {
    Plan plan = part.matches().plan;
    Hit start = after == null ? new Hit(0, false, plan.live(), -1) : Hit.markOf(after, plan.live());
    long leastKey = Math.max(part.leastGrade(), start.key());
    int[] grades = batch.aside().scores;
    int want = DocBatch.FIRST_WANT;
    int next = plan.start();
    while (next < plan.end() && !best.isClosedFrom(new Hit(leastKey, false, plan.live(), next))) {
      next = part.matches().read(next, plan.end(), want, batch);
      want = DocBatch.nextWant(want);
      part.wording().grade(part.missing(), best.worstKey());
      for (int i = 0; i < batch.count; i++) {
        if (grades[i] <= best.worstKey() && grades[i] >= start.key()) {
          Hit hit = new Hit(grades[i], false, plan.live(), batch.docs[i]);
          if (hit.compareTo(start) > 0) {
            best.offer(hit);
          }
        }
      }
    }
  }
}

package tessera.index.search;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of near matches, in order of {@linkplain Wording grade} and then in rank order. Each part
 * is read until its least grade, at the position reached, could no longer get onto the page.
 */
final class GradedPage {
  private final BestHits best;
  private final Batch batch;

  GradedPage(int limit, Batch batch) {
    best = new BestHits(limit);
    this.batch = batch;
  }

  /** Whether a place is among the near matches. An exact match has the key 0, and no grade is. */
  static boolean holds(@Nullable Place place) {
    return place != null && place.key() > 0;
  }

  List<Hit> collect(List<Strata.Near> parts, @Nullable Place after) {
    for (Strata.Near part : parts) {
      scan(part, after);
    }
    return best.drain();
  }

  private void scan(Strata.Near part, @Nullable Place after) {
    Plan plan = part.matches().plan;
    Hit start = after == null ? new Hit(0, false, plan.live(), -1) : after.markIn(plan.live());
    long leastKey = Math.max(part.leastGrade(), start.key());
    int[] grades = batch.aside().scores;
    int want = Batch.FIRST_WANT;
    int next = plan.start();
    while (next < plan.end() && !best.isClosedFrom(new Hit(leastKey, false, plan.live(), next))) {
      next = part.matches().read(next, plan.end(), want, batch);
      want = Batch.nextWant(want);
      part.wording().grade(part.missing());
      for (int i = 0; i < batch.count; i++) {
        if (grades[i] <= best.worstKey() && grades[i] >= start.key()) {
          Hit hit = new Hit(grades[i], false, plan.live(), batch.positions[i]);
          if (hit.compareTo(start) > 0) {
            best.offer(hit);
          }
        }
      }
    }
  }
}

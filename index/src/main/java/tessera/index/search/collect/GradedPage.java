package tessera.index.search.collect;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.fuzzy.Grade;
import tessera.index.search.fuzzy.GradedMatches;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Plan;
import tessera.index.search.request.SearchAfter;

/**
 * A page in order of {@link Grade}, and then in rank order. It first takes what is known in every
 * segment, which mostly fills it. The lists are then read only for docs that could still get on.
 */
public final class GradedPage {
  /**
   * A segment is read about a sixth past the last tie, so that the next search need not read it.
   */
  private static final int SPARE_PIVOTS = 8;

  private final RankOrder order;
  private final Window window;
  private final TopGrades top;
  private final DocBatch batch;
  private final int firstWant;

  /** The page before has ended in this grade. */
  private int firstGrade;

  public GradedPage(RankOrder order, Window window, DocBatch batch) {
    int limit = window.lacking();
    this.window = window;
    this.order = order;
    top = new TopGrades(limit, order);
    this.batch = batch;
    firstWant = Math.clamp(limit + limit / 4, DocBatch.FIRST_WANT, DocBatch.CAPACITY);
  }

  /** Whether a place is among the near matches. */
  public static boolean holdsNear(@Nullable SearchAfter place) {
    return place != null && place.key() > 0;
  }

  /** Takes the first of those that come after a place, and are of a grade or worse. */
  public void collect(List<GradedMatches> parts, int best, @Nullable SearchAfter after) {
    firstGrade = after == null ? best : Grade.of(after.key(), after.lowerTier());
    int[] starts =
        after == null
            ? new int[parts.size()]
            : order.startsAfter(parts.stream().map(part -> part.matches).toList(), after);
    int worst = Grade.WHOLE;
    for (int i = 0; i < starts.length; i++) {
      GradedMatches part = parts.get(i);
      Plan plan = part.matches.plan;
      starts[i] = Math.clamp(starts[i], plan.start(), plan.end());
      worst = Math.max(worst, part.worst);
      part.start();
      takeKnown(part, starts[i], plan.end(), firstGrade);
      takeKnown(part, plan.start(), starts[i], firstGrade + 1);
    }
    for (int level = Grade.levelOf(firstGrade); level <= Grade.levelOf(worst); level++) {
      for (int i = 0; i < starts.length && Grade.bestOf(level) <= top.edge(); i++) {
        Plan plan = parts.get(i).matches.plan;
        takeNew(parts.get(i), starts[i], plan.end(), firstGrade, level);
        takeNew(parts.get(i), plan.start(), starts[i], firstGrade + 1, level);
      }
    }
    top.addTo(window);
  }

  private void takeKnown(GradedMatches part, int from, int to, int least) {
    int best = Math.max(least, part.best());
    top.startRun(part.matches.plan.live());
    for (int next = from, want = firstWant; next < to; want = DocBatch.nextWant(want)) {
      int worst = Math.min(part.worst, top.worst());
      if (worst < best) {
        return;
      }
      next = part.readKnown(next, to, best, worst, want);
      top.add(batch);
    }
  }

  private void takeNew(GradedMatches part, int from, int to, int least, int level) {
    int best = Math.max(Math.max(least, part.best()), Grade.bestOf(level));
    int ofLevel = Math.min(part.worst, Grade.worstOf(level));
    top.startRun(part.matches.plan.live());
    for (int next = from, want = firstWant; ; want = DocBatch.nextWant(want)) {
      int worst = Math.min(ofLevel, top.worst());
      next = Math.max(next, part.frontier(worst));
      if (next >= to || worst < best) {
        return;
      }
      int end = to;
      if (worst == top.edge()) {
        int pivot = top.pivotOfEdge();
        if (next < order.bound(part.matches.segment(), pivot)) {
          end = Math.min(to, order.bound(part.matches.segment(), pivot, SPARE_PIVOTS));
        } else if (--worst < best || (next = Math.max(next, part.frontier(worst))) >= to) {
          return;
        }
      }
      // Once the page is full, few docs pass however many are read.
      int wanted = top.edge() == Grade.ANY ? want : Math.max(want, DocBatch.CAPACITY / 8);
      next = part.readNew(next, end, best, worst, wanted);
      top.add(batch);
    }
  }
}

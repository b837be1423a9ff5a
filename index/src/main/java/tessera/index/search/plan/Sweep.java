package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.List;
import tessera.index.io.PrefetchBatch;

/**
 * Finds more matches in many segments at once. One thread reuses it.
 *
 * <p>The cache misses of a large batch overlap by themselves. But in most segments the first filter
 * leaves a doc or two, and each later one would then wait for memory alone. So such a remnant is
 * set aside, and the remnants of all segments go through their next filter together.
 */
public final class Sweep {
  private static final int MAX_REMNANT = 24;

  /** So many misses take hardly longer than one, so it is worth loading what may not be needed. */
  private static final int LOADS_AT_ONCE = 40;

  private static final int LINKS = 2;
  private static final int MIN_WANT = 128;

  /** The last candidates of one part, which have passed the filters before {@code step}. */
  private static final class Remnant {
    final int[] docs = new int[MAX_REMNANT];
    int count;
    int part;
    int step;
    int next;
  }

  private final DocBatch batch;
  private final List<Remnant> remnants = new ArrayList<>();
  private int remnantCount;

  Sweep(DocBatch batch) {
    this.batch = batch;
  }

  /**
   * Reads each part until it knows all its matches before an end, or enough of them.
   *
   * @param enough for any one part; at most {@link Matches#MAX_SWEPT}
   * @param enoughInAll once the parts know so many between them, the rest need not be read
   */
  public void advance(List<Matches> parts, int[] ends, int enough, int enoughInAll) {
    remnantCount = 0;
    loadStarts(parts, ends);
    long known = 0;
    for (int i = 0; i < parts.size() && known < enoughInAll; i++) {
      read(parts.get(i), i, ends[i], enough);
      known += parts.get(i).knownCount();
    }
    while (remnantCount > 0) {
      int steps = stepsToLoad();
      loadRemnants(parts, steps);
      for (int step = 0; step < steps && remnantCount > 0; step++) {
        filterRemnants(parts);
      }
    }
  }

  private static void loadStarts(List<Matches> parts, int[] ends) {
    int sum = 0;
    for (int link = 0; link < LINKS; link++) {
      for (int i = 0; i < parts.size(); i++) {
        Matches part = parts.get(i);
        if (part.frontier() < ends[i]) {
          sum += part.plan.loadStart(part.frontier(), link);
        }
      }
    }
    PrefetchBatch.keep(sum);
  }

  private void read(Matches part, int index, int end, int enough) {
    List<DocFilter> filters = part.plan.filters();
    int want = Math.clamp(4L * enough, MIN_WANT, DocBatch.CAPACITY);
    int early = part.plan.earlyFilterCount();
    while (part.frontier() < end && part.knownCount() < enough) {
      int next = part.readCandidates(end, want, early, batch);
      int count = batch.count;
      for (int step = early; step < filters.size() && count > 0; step++) {
        if (count <= MAX_REMNANT && next >= end) {
          setAside(index, step, count, next);
          return;
        }
        count = filters.get(step).keep(batch.docs, count);
      }
      part.remember(batch.docs, count, next);
      want = DocBatch.nextWant(want);
    }
  }

  private void setAside(int part, int step, int count, int next) {
    if (remnantCount == remnants.size()) {
      remnants.add(new Remnant());
    }
    Remnant remnant = remnants.get(remnantCount++);
    System.arraycopy(batch.docs, 0, remnant.docs, 0, count);
    remnant.count = count;
    remnant.part = part;
    remnant.step = step;
    remnant.next = next;
  }

  private int stepsToLoad() {
    int docs = 0;
    for (int i = 0; i < remnantCount; i++) {
      docs += remnants.get(i).count;
    }
    return Math.max(1, LOADS_AT_ONCE / docs);
  }

  private void loadRemnants(List<Matches> parts, int steps) {
    int sum = 0;
    for (int link = 0; link < LINKS; link++) {
      for (int i = 0; i < remnantCount; i++) {
        Remnant remnant = remnants.get(i);
        List<DocFilter> filters = parts.get(remnant.part).plan.filters();
        int end = Math.min(filters.size(), remnant.step + steps);
        for (int step = remnant.step; step < end; step++) {
          sum += filters.get(step).load(remnant.docs, remnant.count, link);
        }
      }
    }
    PrefetchBatch.keep(sum);
  }

  private void filterRemnants(List<Matches> parts) {
    for (int i = remnantCount - 1; i >= 0; i--) {
      Remnant remnant = remnants.get(i);
      Matches part = parts.get(remnant.part);
      List<DocFilter> filters = part.plan.filters();
      remnant.count = filters.get(remnant.step++).keep(remnant.docs, remnant.count);
      if (remnant.count == 0 || remnant.step == filters.size()) {
        part.remember(remnant.docs, remnant.count, remnant.next);
        remnants.set(i, remnants.set(--remnantCount, remnant));
      }
    }
  }
}

package tessera.index.search.facet;

import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.LSBRadixSorter;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/**
 * Turns one snapshot's counts of a segment into another's, earlier or later. Only the docs that the
 * journals name between the two can differ. Each is taken back if it matched then, and counted if
 * it matches now. One thread reuses it.
 */
final class Recount {
  /** Past this many, the room for the docs would be a burden on every thread. */
  private static final int MAX_CHANGES = 1 << 18;

  private final DocBatch batch;
  private final IntsRefBuilder changed = new IntsRefBuilder();
  private final LSBRadixSorter sorter = new LSBRadixSorter();

  Recount(DocBatch batch) {
    this.batch = batch;
  }

  /** Finds the docs that may differ, or returns false if the journals have more entries between. */
  boolean findChanges(FacetCountCache.Entry kept, LiveSegment live, boolean withPatches, int most) {
    int limit = Math.min(most, MAX_CHANGES);
    int deletes = Math.abs(live.deleted() - kept.deleted());
    if (deletes > limit) {
      return false;
    }
    changed.clear();
    int last = Math.max(live.patched(), kept.patched());
    int first = withPatches ? Math.min(live.patched(), kept.patched()) : last;
    if (first < last
        && live.patches().forSomeDocs(first, last, limit - deletes, changed::append) < last) {
      return false;
    }
    for (int i = 0; i < deletes; i++) {
      changed.append(live.deletes().get(Math.min(live.deleted(), kept.deleted()) + i));
    }
    if (first < last) {
      dropRepeats(live.segment().size());
    }
    return true;
  }

  boolean foundNone() {
    return changed.length() == 0;
  }

  /** Corrects a counter that holds the kept counts, for the docs that were found. */
  void correct(FacetScope scope, FacetCountCache.Entry kept, Plan now, SegmentCounter counter) {
    Plan then = planAt(kept, scope, now.live());
    for (int from = 0; from < changed.length(); from += DocBatch.CAPACITY) {
      scope.context().check();
      if (then != null) {
        count(then, from, -1, counter);
      }
      count(now, from, 1, counter);
    }
  }

  private @Nullable Plan planAt(FacetCountCache.Entry kept, FacetScope scope, LiveSegment live) {
    LiveSegment then =
        new LiveSegment(
            live.segment(), live.deletes(), kept.deleted(), live.patches(), kept.patched());
    IndexView alone = scope.view().with(List.of(then));
    List<Plan> plans = Planner.plans(alone, scope.query(), batch, scope.context());
    return plans.isEmpty() ? null : plans.getFirst();
  }

  private void count(Plan plan, int from, int weight, SegmentCounter counter) {
    int count = Math.min(DocBatch.CAPACITY, changed.length() - from);
    System.arraycopy(changed.ints(), from, batch.docs, 0, count);
    counter.add(
        plan.live(), batch.docs, plan.keepMatches(batch.docs, count, DocFilter.ALL), weight);
  }

  /** A doc may have been patched and then deleted. */
  private void dropRepeats(int segmentSize) {
    int[] docs = changed.ints();
    sorter.sort(Integer.SIZE - Integer.numberOfLeadingZeros(segmentSize), docs, changed.length());
    int kept = 0;
    for (int i = 0; i < changed.length(); i++) {
      if (kept == 0 || docs[i] != docs[kept - 1]) {
        docs[kept++] = docs[i];
      }
    }
    changed.setLength(kept);
  }
}

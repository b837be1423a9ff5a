package tessera.index.search;

import java.util.function.Supplier;
import tessera.index.memory.AllocationMeter;
import tessera.index.search.collect.RankMerge;
import tessera.index.search.plan.DocBatch;

/**
 * What the plans of an export hold of the heap: all that making them allocated, and for each the
 * most that one read of it did. A plan builds what it lacks within one read and keeps that for the
 * next, so the rest is garbage, of which a long export makes any amount. One thread at a time.
 */
final class PlanMeter {
  private final DocBatch batch;
  private AllocationMeter step = new AllocationMeter();
  private long garbageBeforeBytes;
  private long heldBytes;

  PlanMeter(DocBatch batch) {
    this.batch = batch;
    garbageBeforeBytes = batch.garbageBytes();
  }

  /** With the present step so far. */
  long bytes() {
    return heldBytes + stepBytes();
  }

  RankMerge making(Supplier<RankMerge> plans) {
    step.start();
    try {
      return plans.get();
    } finally {
      heldBytes += endStep();
    }
  }

  RankMerge.Source reading(RankMerge.Source source) {
    return new RankMerge.Source() {
      private long mostBytes;

      @Override
      public int read(int from, int to, int want, DocBatch into) {
        step.start();
        try {
          return source.read(from, to, want, into);
        } finally {
          long grownBytes = Math.max(0, endStep() - mostBytes);
          mostBytes += grownBytes;
          heldBytes += grownBytes;
        }
      }
    };
  }

  private long stepBytes() {
    return Math.max(0, step.bytes() - (batch.garbageBytes() - garbageBeforeBytes));
  }

  private long endStep() {
    long bytes = stepBytes();
    step = new AllocationMeter();
    garbageBeforeBytes = batch.garbageBytes();
    return bytes;
  }
}

package tessera.server.read;

import java.time.Duration;
import tessera.index.memory.HeapBudget;

/**
 * How much of a node reads may take.
 *
 * @param loopSlice the least time that a search may hold its event loop before it starts again off
 *     the loop
 * @param deadline how long a search or a get may take in all, queueing included
 * @param threads for each level of {@link LongSearchPool}
 * @param queuedSearches that may wait at each level
 * @param exports that may run at once
 * @param sharesWork whether {@link IdenticalSearches} are computed once
 */
public record ReadLimits(
    Duration loopSlice,
    Duration deadline,
    int threads,
    int queuedSearches,
    int exports,
    boolean sharesWork) {
  public static final ReadLimits DEFAULT =
      new ReadLimits(Duration.ofMillis(2), Duration.ofSeconds(10), threadsThatFit(), 256, 64, true);

  /** Every search takes a place of its own, so that a test can fill the pools with one. */
  public ReadLimits(
      Duration loopSlice, Duration deadline, int threads, int queuedSearches, int exports) {
    this(loopSlice, deadline, threads, queuedSearches, exports, false);
  }

  /** As many as may run, and as fit in the heap. */
  private static int threadsThatFit() {
    int mayRun = HeavyWorkLimiter.mostThreads(Runtime.getRuntime().availableProcessors());
    return Math.clamp(mayRun, 2, HeapBudget.OF_THIS_JVM.searchThreads());
  }
}

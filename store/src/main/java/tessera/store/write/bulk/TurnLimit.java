package tessera.store.write.bulk;

import java.time.Duration;
import tessera.store.context.StoreContext;
import tessera.store.file.Jobs;

/**
 * The checkpoint of a selection for which other writes wait. It ends one that takes too long, which
 * is then made beside the flushes. It counts steps too, each a stored listing or a batch of docs,
 * so that it works where jobs take no time, as in the simulator. One thread.
 */
final class TurnLimit implements Runnable {
  private static final Duration FIRST = Duration.ofMillis(50);
  private static final Duration LONGEST = Duration.ofMillis(800);

  private final Jobs jobs;
  private final long mostSteps;
  private final long mostNanos;
  private long steps;
  private long startNanos;

  /** Each round that a batch has had doubles it, so that a busy machine refuses no usual batch. */
  TurnLimit(StoreContext context, int rounds) {
    jobs = context.jobs();
    mostSteps = (long) context.tuning().bulkInlineListings() << rounds;
    mostNanos = Math.min(FIRST.toNanos() << rounds, LONGEST.toNanos());
  }

  @Override
  public void run() {
    if (steps++ == 0) {
      startNanos = jobs.nanos();
    } else if (steps > mostSteps || jobs.nanos() - startNanos > mostNanos) {
      throw new BulkDrafter.NeedsRound();
    }
  }
}

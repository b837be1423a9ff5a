package tessera.sim.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tessera.cluster.api.Caller;
import tessera.sim.world.Violation;
import tessera.sim.world.World;
import tessera.verify.history.SentBatch;

/**
 * Checks that an old request undoes no newer one: a batch comes after another in the log only if
 * one of its tries was seen waiting later than a moment before that other was first sent.
 */
final class WriteOrder {
  private static final Duration MOMENT = Duration.ofMillis(250);

  /** When one try was sent, and then each time that a node saw its client waiting. */
  private record Try(List<Long> nanos) {
    /** After a slow question, the next may take twice as long. Each lies between two sightings. */
    long latestStartNanos() {
      long latest = Long.MIN_VALUE;
      for (int i = 1; i < nanos.size(); i++) {
        long slowNanos = i < 3 ? 0 : 2 * (nanos.get(i) - nanos.get(i - 2));
        latest = Math.max(latest, nanos.get(i) + Math.max(MOMENT.toNanos(), slowNanos));
      }
      return latest;
    }
  }

  private record Saved(SentBatch batch, long firstAnswerNanos) {}

  private final World world;
  private final IdentityHashMap<SentBatch, List<Try>> tries = new IdentityHashMap<>();
  private final NavigableMap<Long, Saved> bySeq = new TreeMap<>();

  WriteOrder(World world) {
    this.world = world;
  }

  /** Notes a try that is sent now, and gives the caller to send it with. */
  Caller watch(SentBatch batch, Caller caller) {
    Try sent = new Try(new ArrayList<>(List.of(world.nanos())));
    tries.computeIfAbsent(batch, _ -> new ArrayList<>()).add(sent);
    return (waiting, gone) ->
        caller.confirm(
            () -> {
              sent.nanos.add(world.nanos());
              waiting.run();
            },
            gone);
  }

  void noteSaved(SentBatch batch, long seq) {
    bySeq.putIfAbsent(seq, new Saved(batch, world.nanos()));
  }

  void check() {
    long loggedByNanos = Long.MAX_VALUE;
    for (var each : bySeq.descendingMap().entrySet()) {
      SentBatch batch = each.getValue().batch;
      loggedByNanos = Math.min(loggedByNanos, each.getValue().firstAnswerNanos);
      long startNanos = latestStartNanos(batch, loggedByNanos);
      for (Saved earlier : bySeq.headMap(each.getKey()).values()) {
        if (triesOf(earlier.batch).getFirst().nanos.getFirst() > startNanos) {
          throw new Violation(
              "%s was applied after %s, which was sent when its client had last been seen long ago",
              batch, earlier.batch);
        }
      }
    }
  }

  /** A try that was sent after the batch had been logged has only fetched its answer. */
  private long latestStartNanos(SentBatch batch, long loggedByNanos) {
    return triesOf(batch).stream()
        .filter(each -> each.nanos.getFirst() <= loggedByNanos)
        .mapToLong(Try::latestStartNanos)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  private List<Try> triesOf(SentBatch batch) {
    return Objects.requireNonNull(tries.get(batch));
  }
}

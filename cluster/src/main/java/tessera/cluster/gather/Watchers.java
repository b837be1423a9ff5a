package tessera.cluster.gather;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tessera.cluster.api.Load;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Timeouts;
import tessera.cluster.fresh.Freshness;
import tessera.index.Refusal;

/**
 * Tells the gatherers that watch this node of each new seq, and else that it lives. On the loop.
 */
final class Watchers {
  private static final Duration LONGEST_WAIT = Timeouts.DEFAULT.watch().longestWait();

  private record Watch(long knownSeq, long since, CompletableFuture<byte[]> reply) {}

  private final LocalNode self;
  private final Freshness freshness;
  private final BooleanSupplier isReady;
  private final Supplier<Load> load;
  private final List<Watch> waiting = new ArrayList<>();

  Watchers(LocalNode self, Freshness freshness, BooleanSupplier isReady, Supplier<Load> load) {
    this.self = self;
    this.freshness = freshness;
    this.isReady = isReady;
    this.load = load;
  }

  void add(long knownSeq, CompletableFuture<byte[]> reply) {
    var watch = new Watch(knownSeq, self.now(), reply);
    if (!answerIfDue(watch)) {
      waiting.add(watch);
    }
  }

  /** Call it after each commit and as time passes. */
  void update() {
    waiting.removeIf(this::answerIfDue);
  }

  private boolean answerIfDue(Watch watch) {
    long seq = self.store().snapshots().readableSeq();
    if (!freshness.isServing()) {
      watch.reply.completeExceptionally(
          Refusal.Code.LAGGING.because("node " + self.name() + " is not serving"));
    } else if (seq != watch.knownSeq || self.passed(LONGEST_WAIT, watch.since)) {
      watch.reply.complete(
          new Progress(seq, isReady.getAsBoolean(), load.get(), self.wire()).encode());
    }
    return watch.reply.isDone();
  }
}

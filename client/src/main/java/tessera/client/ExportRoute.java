package tessera.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Finds one export a node, each time it needs one, until it has got no further for too long. */
final class ExportRoute {
  private static final Duration FIRST_SILENCE = Duration.ofSeconds(2);

  private final Cluster cluster;
  private final Set<NodeState> tried = new HashSet<>();
  private final Backoff backoff = new Backoff();
  private Duration silence = FIRST_SILENCE;
  private boolean stalled = true;
  private boolean replaced;
  private long stalledNanos = System.nanoTime();

  ExportRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  ExportLeg open(Query query) {
    Duration patience = silence;
    boolean timedOut = false;
    while (true) {
      cluster.requireOpen();
      Optional<NodeState> chosen =
          cluster.nodes.isRoundOver(tried, Set.of())
              ? Optional.empty()
              : cluster.nodes.takeForExport(tried);
      if (chosen.isEmpty()) {
        // A start may be slow on every node, for the link or for its own wait_ms.
        patience = timedOut ? patience.multipliedBy(2) : patience;
        timedOut = false;
        awaitNextRound();
        continue;
      }
      NodeState node = chosen.get();
      try {
        return ExportLeg.open(cluster.transport, node, query, patience);
      } catch (IOException | RefusedException failure) {
        node.exports.decrementAndGet();
        timedOut |= failure instanceof HttpTimeoutException;
        survive(node, failure);
      }
    }
  }

  ExportLeg replace(ExportLeg broken, Exception failure, Query query) {
    broken.close();
    boolean silent = failure instanceof HttpTimeoutException;
    if (silent && stalled) {
      // Nodes are also silent while they look for rare matches. The snapshot's age limit ends this.
      silence = silence.multipliedBy(2);
    }
    if (silent || !stalled || !replaced) {
      replaced = true;
      stalled = true;
      stalledNanos = System.nanoTime();
      tried.clear();
    }
    survive(broken.node, failure);
    return open(query);
  }

  void progressed() {
    stalled = false;
  }

  /** Returns if another try is worth making. */
  private void survive(NodeState node, Exception failure) {
    if (failure instanceof RefusedException refusal && cluster.takesAsFinal(node, refusal)) {
      throw refusal;
    }
    if (failure instanceof InterruptedIOException) {
      throw new UnavailableException("interrupted", failure);
    }
    if (failure instanceof IOException) {
      cluster.suspect(node);
    }
    tried.add(node);
    if (System.nanoTime() - stalledNanos > cluster.timeouts.read().toNanos()) {
      throw UnavailableException.after(cluster.timeouts.read(), failure);
    }
  }

  private void awaitNextRound() {
    tried.clear();
    try {
      NANOSECONDS.sleep(backoff.nextNanos());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted", e);
    }
  }
}

package tessera.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicInteger;

/** What the client believes about one node. These are hints: none of them changes an answer. */
final class NodeState {
  /** Added to every latency, so that nodes which are all quick get equal shares. */
  private static final double FLOOR_NANOS = MILLISECONDS.toNanos(2);

  /** What a refusal counts as, since a node refuses quickest when it is in most trouble. */
  private static final long REFUSAL_NANOS = MILLISECONDS.toNanos(250);

  /** An unused node's latency is forgotten at this rate, so that it is tried again. */
  private static final double HALF_LIFE_NANOS = SECONDS.toNanos(2);

  private static final double NEWEST_SAMPLE_WEIGHT = 0.2;
  private static final int PRIMARY_COST_FACTOR = 4;

  /** The lowest {@link #tier} of a suspect node. */
  static final int SUSPECT_TIER = 2;

  final String address;
  final AtomicInteger requests = new AtomicInteger();
  final AtomicInteger exports = new AtomicInteger();

  /** Whether the cluster lists it. If not, it has left, or is a load balancer or an alias. */
  volatile boolean listed;

  volatile boolean primary;

  /** Whether it has failed, and not passed a health check since. */
  volatile boolean suspect;

  /** Whether an answer has shown that it is of this cluster, since it last failed. */
  volatile boolean proven;

  /**
   * Whether it has shed a read, been slow with one or may be hidden, so that it is worth asking if
   * it is ready.
   */
  volatile boolean faltered;

  /** Whether it has ever answered, which one behind a firewall has not, and not as a stranger. */
  volatile boolean reached;

  private volatile long answeredNanos = System.nanoTime();
  private double latencyNanos;
  private long sampledNanos = answeredNanos;

  NodeState(String address) {
    this.address = address;
  }

  /** Nodes of a higher tier are used only when all those of a lower one have failed. */
  int tier() {
    if (suspect) {
      return reached ? SUSPECT_TIER : SUSPECT_TIER + 1;
    }
    return listed ? 0 : 1;
  }

  /** How long a read may be expected to take here, were it to queue behind the others. */
  double cost() {
    double cost = (latencyAt(System.nanoTime()) + FLOOR_NANOS) * (requests.get() + 1);
    return primary ? cost * PRIMARY_COST_FACTOR : cost;
  }

  void answered() {
    answeredNanos = System.nanoTime();
  }

  boolean isSilentSince(long nanos) {
    return answeredNanos - nanos < 0;
  }

  void refusedRead() {
    faltered = true;
    readTook(REFUSAL_NANOS);
  }

  synchronized void readTook(long nanos) {
    long nowNanos = System.nanoTime();
    double before = latencyAt(nowNanos);
    latencyNanos = before + (nanos - before) * NEWEST_SAMPLE_WEIGHT;
    sampledNanos = nowNanos;
  }

  private synchronized double latencyAt(long nowNanos) {
    return latencyNanos * Math.pow(0.5, (nowNanos - sampledNanos) / HALF_LIFE_NANOS);
  }
}

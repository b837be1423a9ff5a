package tessera.cluster.gather;

import java.util.Comparator;

/**
 * The share of a gatherer's asks that goes to a partition's spare, because its chosen node is
 * busier or slower. Machines differ, and a builder also merges, so without it a row is as slow as
 * its slowest node. On the loop. See journal/balancing-rows.md.
 *
 * <p>All the gatherers of a row hear the same late news. If each simply took the better node, they
 * would swamp it together, so the share moves slowly.
 */
final class Diversion {
  static final Comparator<Peer> CHEAPEST_FIRST = Comparator.comparingDouble(Diversion::costOf);

  /** With fewer asks for each core, next to none waits. */
  private static final double BUSY = 0.5;

  /** Added to every latency, so that nodes which are all quick are alike. */
  private static final double FLOOR_NANOS = 2e6;

  private static final double MOST_PER_TICK = 0.015;

  /** The pull back to the chosen node, which a cost that is a quarter higher just balances. */
  private static final double RETURN_PER_TICK = MOST_PER_TICK / 9;

  /** The rest show when the chosen node is well again. */
  private static final double LARGEST_SHARE = 0.98;

  private double share;

  private static double costOf(Peer peer) {
    return Math.max(peer.load().light(), BUSY) * (peer.latency().meanNanos() + FLOOR_NANOS);
  }

  double share() {
    return share;
  }

  void tick(Peer chosen, Peer spare) {
    double own = costOf(chosen);
    double other = costOf(spare);
    double step = MOST_PER_TICK * (own - other) / (own + other) - RETURN_PER_TICK;
    share = Math.clamp(share + step, 0, LARGEST_SHARE);
  }

  void end() {
    share = 0;
  }
}

package tessera.cluster.primary;

import tessera.cluster.env.Message.VoteCost;
import tessera.store.round.Proposal;

/** How long one builder's votes took in one window, as the primary saw them, and for what work. */
final class VoteTimes {
  private int votes;
  private long nanos;
  private long standbyNanos;
  private long lines;
  private long bytes;

  void add(Proposal proposal, long tookNanos, VoteCost cost) {
    votes++;
    nanos += tookNanos;
    standbyNanos += cost.standbyNanos();
    bytes += cost.builtBytes();
    for (Proposal.Entry entry : proposal.entries()) {
      if (entry.lines() != null) {
        lines += entry.lines().lineNumbers().length;
        bytes += entry.lines().ndjson().length;
      }
    }
  }

  int votes() {
    return votes;
  }

  double meanMillis() {
    return (double) nanos / 1e6 / votes;
  }

  /** Less the wait for its standbys, which a successor would have too. */
  double meanOwnMillis() {
    return (double) (nanos - standbyNanos) / 1e6 / votes;
  }

  /** The most that this builder would need for one of the other's votes. */
  double meanMillisForWorkOf(VoteTimes other) {
    double moreWork = Math.max((double) other.lines / lines, (double) other.bytes / bytes);
    return meanMillis() * Math.max(1, moreWork * votes / other.votes);
  }
}

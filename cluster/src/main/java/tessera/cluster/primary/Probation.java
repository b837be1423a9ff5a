package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import tessera.cluster.env.Message.Invite;
import tessera.cluster.env.Message.Opinion;
import tessera.cluster.env.Pace;
import tessera.cluster.env.Self;
import tessera.cluster.group.FencedNodes;
import tessera.cluster.group.Member;
import tessera.cluster.post.Parts;
import tessera.store.log.LogId;

/**
 * A forced epoch, until its group is listed. Nothing has been given up yet, so it ends if a node
 * returns with a better log. And no node may follow it, which drops that node's own records, before
 * its log has been seen.
 *
 * <p>The group may not be listed while the old primary can hold a {@link Lease}. A node that
 * answers a poll of this epoch has promised it, and so renews none.
 */
final class Probation {
  private static final Duration POLL = Duration.ofSeconds(2);
  private static final Duration ALONE = Duration.ofSeconds(30);

  private final Parts parts;
  private final Self self;
  private final LogId adopted;
  private final Pace polling;
  private final Set<Member> admitted = new HashSet<>();
  private final long startedAt;
  private OptionalLong oldLeaseEndsAt = OptionalLong.empty();
  private long accompaniedAt;
  private boolean over;

  /** To be made before the epoch's first record. */
  Probation(Parts parts) {
    this.parts = parts;
    this.self = parts.self();
    this.adopted = self.store().soundEnd().last();
    this.polling = new Pace(self, Duration.ofMillis(500));
    this.startedAt = self.now();
    this.accompaniedAt = startedAt;
    admitted.addAll(self.runs());
  }

  boolean admits(Member node) {
    return over || admitted.contains(node);
  }

  boolean awaitsOldLease() {
    return oldLeaseEndsAt.isEmpty() || self.now() < oldLeaseEndsAt.getAsLong();
  }

  void tick() {
    if (!over && polling.isDue()) {
      parts.polls().ask(self.everyone().toList(), POLL, this::polled);
    }
  }

  void end() {
    over = true;
  }

  private void polled(Map<Member, Opinion> opinions) {
    if (over) {
      return;
    }
    for (Map.Entry<Member, Opinion> entry : opinions.entrySet()) {
      Member node = entry.getKey();
      LogId end = parts.coordination().worthOf(entry.getValue());
      if (!self.store().contains(entry.getValue().log().last())
          && (end.compareTo(adopted) > 0
              || parts.fallback().hasOverlooked(node, entry.getValue()))) {
        giveUp(node.name() + " is back, with a log that ends at " + end);
        return;
      }
    }
    admitted.addAll(opinions.keySet());
    FencedNodes fenced = new FencedNodes(self.roster(), admitted);
    if (fenced.hasPrimary()) {
      oldLeaseEndsAt = OptionalLong.of(self.now());
    } else if (oldLeaseEndsAt.isEmpty()) {
      if (fenced.stopsPrimary()) {
        oldLeaseEndsAt = OptionalLong.of(self.now() + Lease.TERM_AND_MARGIN.toNanos());
      } else if (self.passed(ALONE, startedAt)) {
        giveUp("the old group no longer answers, so its primary cannot be stopped");
        return;
      }
    }
    // A damaged node, or one that has made way, has no other word that this is still under way.
    opinions.forEach(
        (node, opinion) -> {
          if (opinion.trouble() != null && !node.equals(self.member())) {
            self.send(node, new Invite(self.roster()));
          }
        });
    if (opinions.size() > 1) {
      accompaniedAt = self.now();
    } else if (self.passed(ALONE, accompaniedAt)) {
      giveUp("no node is left to be the standby");
    }
  }

  private void giveUp(String reason) {
    parts.host().stepDown("giving up the forced recovery: " + reason);
  }
}

package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.TakeoverMessage.Invite;
import tessera.cluster.group.FencedNodes;
import tessera.cluster.group.Member;
import tessera.cluster.group.MovedMembers;
import tessera.cluster.role.NodeContext;
import tessera.index.Refusal;
import tessera.store.id.LogId;

/**
 * A forced epoch, until its group is listed. Nothing has been given up yet, so it ends if a node
 * returns with a better log. And no node may follow it, which drops that node's own records, before
 * its log has been seen.
 *
 * <p>The group may not be listed while the old primary can hold a {@link PrimaryLease}. A node that
 * answers a poll of this epoch has promised it, and so renews none. Its next process might, from an
 * old disk, so one process must answer for a whole term. With partitions, the other groups must
 * then agree.
 */
final class ForcedEpoch {
  private static final Duration POLL = Duration.ofSeconds(2);
  private static final Duration ALONE = Duration.ofSeconds(30);
  private static final int MOST_ASKS = 15;

  private final NodeContext context;
  private final LocalNode self;
  private final LogId adopted;
  private final IntervalTimer polling;

  /** When each run had first answered. */
  private final Map<Member, Long> admittedAt = new HashMap<>();

  private long oldGroupHeardAt;
  private boolean isOldLeaseOver;
  private long accompaniedAt;
  private boolean over;
  private boolean isAskingOtherGroups;
  private boolean haveOtherGroupsAgreed;
  private int unansweredAsks;

  /** To be made before the epoch's first record. */
  ForcedEpoch(NodeContext context) {
    this.context = context;
    this.self = context.self();
    this.adopted = self.store().recovery().validEnd().last();
    this.polling = new IntervalTimer(self, Duration.ofMillis(500));
    this.accompaniedAt = self.now();
    this.oldGroupHeardAt = accompaniedAt;
    self.runs().forEach(this::admit);
  }

  boolean admits(Member node) {
    return over || admittedAt.containsKey(node);
  }

  /** Where the log ended when the epoch was opened. */
  LogId adopted() {
    return adopted;
  }

  boolean awaitsOldLease() {
    return !isOldLeaseOver;
  }

  boolean awaitsOtherGroups() {
    return self.group().isPartitioned() && !haveOtherGroupsAgreed;
  }

  void tick() {
    if (!over && awaitsOtherGroups() && !awaitsOldLease() && !isAskingOtherGroups) {
      isAskingOtherGroups = true;
      context.agreement().seek(self.epoch(), admittedAt.keySet(), this::onAgreement);
    }
    if (!over && polling.isDue()) {
      long askedAt = self.now();
      context.poller().ask(self.everyone().toList(), POLL, answers -> polled(answers, askedAt));
      if (awaitsOldLease()) {
        // That poll waits for the silent nodes, which have no say in when the lease is over.
        context
            .poller()
            .ask(fencedRuns(), POLL, answers -> watchOldLease(answers.keySet(), askedAt));
      }
    }
  }

  void end() {
    over = true;
  }

  private void onAgreement(Optional<Refusal> objection) {
    isAskingOtherGroups = false;
    haveOtherGroupsAgreed = objection.isEmpty();
    if (!over
        && objection.isPresent()
        && (!objection.get().code().retryable() || ++unansweredAsks == MOST_ASKS)) {
      giveUp(objection.get().detail());
    }
  }

  private void polled(Map<Member, NodeReport> nodeReports, long askedAt) {
    if (over) {
      return;
    }
    for (Map.Entry<Member, NodeReport> entry : nodeReports.entrySet()) {
      Member node = entry.getKey();
      LogId end = context.coordination().worthOf(entry.getValue());
      if (!self.store().log().contains(entry.getValue().log().last())
          && (end.compareTo(adopted) > 0
              || context.fallback().hasOverlooked(node, entry.getValue()))) {
        giveUp(node.name() + " is back, with a log that ends at " + end);
        return;
      }
    }
    nodeReports.keySet().forEach(this::admit);
    watchOldLease(nodeReports.keySet(), askedAt);
    if (!isOldLeaseOver && self.passed(ALONE, oldGroupHeardAt)) {
      giveUp("the old group no longer answers, so its primary cannot be stopped");
      return;
    }
    // A damaged node, or one that has made way, has no other word that this is still under way.
    nodeReports.forEach(
        (node, nodeReport) -> {
          if (nodeReport.trouble() != null && !node.equals(self.member())) {
            self.send(node, new Invite(self.roster()));
          }
        });
    if (nodeReports.size() > 1) {
      accompaniedAt = self.now();
    } else if (self.passed(ALONE, accompaniedAt)) {
      giveUp("no node is left to be the standby");
    }
  }

  private List<Member> fencedRuns() {
    return self.everyone()
        .filter(node -> admittedAt.keySet().stream().anyMatch(node::sharesAddressWith))
        .toList();
  }

  private void admit(Member run) {
    admittedAt.putIfAbsent(run, self.now());
  }

  private void watchOldLease(Set<Member> answered, long askedAt) {
    MovedMembers moved = context.coordination().moved();
    if (moved.stopsPrimary(self.roster(), fencedSince(self.now(), answered))) {
      oldGroupHeardAt = self.now();
    }
    List<Member> lasting = fencedSince(askedAt - PrimaryLease.TERM_AND_MARGIN.toNanos(), answered);
    isOldLeaseOver |=
        new FencedNodes(self.roster(), moved.credit(admittedAt.keySet())).hasPrimary()
            || moved.stopsPrimary(self.roster(), lasting);
  }

  /** The runs that had been fenced by then, and whose processes still answer. */
  private List<Member> fencedSince(long since, Set<Member> answered) {
    return admittedAt.entrySet().stream()
        .filter(entry -> entry.getValue() <= since)
        .map(Map.Entry::getKey)
        .filter(run -> answered.stream().anyMatch(run::sharesProcessWith))
        .toList();
  }

  private void giveUp(String reason) {
    context.transitions().stepDown("giving up the forced recovery: " + reason);
  }
}

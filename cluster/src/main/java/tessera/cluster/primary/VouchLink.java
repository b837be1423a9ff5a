package tessera.cluster.primary;

import java.time.Duration;
import tessera.cluster.env.HeartbeatMessage.AskVouch;
import tessera.cluster.env.HeartbeatMessage.FreshnessProof;
import tessera.cluster.env.HeartbeatMessage.Vouch;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.fresh.SentTimes;
import tessera.cluster.group.Member;
import tessera.cluster.replication.PinGossip;
import tessera.cluster.role.NodeContext;

/**
 * The heartbeat between the primary and a builder, at either end. Leases go up, and the vouch and
 * the horizon come down. With one partition it does nothing.
 */
final class VouchLink {
  private final NodeContext context;
  private final LocalNode self;
  private final PinLeases pins;
  private final PinGossip gossip;
  private final PinHorizon horizon;
  private final IntervalTimer beating;
  private final SentTimes asked;
  private long lastAnswered;

  VouchLink(NodeContext context, PinLeases pins) {
    this.context = context;
    this.self = context.self();
    this.pins = pins;
    this.gossip = context.children().pinGossip();
    this.horizon = new PinHorizon(self.group());
    this.beating = new IntervalTimer(self, Duration.ofMillis(50));
    this.asked = new SentTimes(self.loop());
  }

  void tick() {
    if (!self.group().isPartitioned() || !beating.isDue()) {
      return;
    }
    if (self.group().ordersWrites()) {
      horizon.report(self.group(), self.epoch(), self.nextId(), pins.ofOwnGroup());
      pins.hear(horizon.ofAllGroups());
    } else {
      var ask =
          new AskVouch(
              asked.stamp(self.nextId()), self.epoch(), pins.ofOwnGroup(), gossip.lastTaken());
      self.directory().primary().ifPresent(primary -> self.send(primary, ask));
    }
  }

  void onMessage(Member from, Message message) {
    switch (message) {
      case AskVouch ask when self.group().ordersWrites() -> onAsk(from, ask);
      case Vouch vouch ->
          asked.ageNanos(vouch.id()).ifPresent(tripNanos -> onVouch(vouch, tripNanos));
      default -> {}
    }
  }

  private void onAsk(Member builder, AskVouch ask) {
    horizon.report(builder.group(), ask.epoch(), ask.id(), ask.leased());
    gossip.onReport(ask.read());
    self.send(
        builder,
        new Vouch(
            ask.id(),
            context.commonSeq().proofForBuilders(),
            horizon.ofAllGroups(),
            gossip.forChild().read()));
  }

  private void onVouch(Vouch vouch, long tripNanos) {
    FreshnessProof proof = vouch.proof();
    if (proof != null) {
      context.commonSeq().vouched(proof.olderBy(tripNanos));
    }
    if (vouch.id() > lastAnswered) {
      lastAnswered = vouch.id();
      pins.hear(vouch.leased());
      gossip.spread(vouch.read());
    }
  }
}

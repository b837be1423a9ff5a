package tessera.cluster.primary;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message.Condition;
import tessera.cluster.env.Message.NodeReport;
import tessera.cluster.group.Member;
import tessera.cluster.replication.Child;
import tessera.cluster.role.NodeContext;
import tessera.store.env.DecayingSum;
import tessera.store.id.LogPosition;

/** Finds the standby that should replace a slow builder, if any should. */
final class SuccessorSelector {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final Duration LATELY = Duration.ofSeconds(10);

  /** A handover that fails stops writes for seconds, which is worse than slow votes. */
  private static final Duration AFTER_A_FAILURE = Duration.ofHours(1);

  private final NodeContext context;
  private final LocalNode self;
  private final Standbys standbys;
  private final Consumer<Member> handOver;

  /** For each standby, the votes whose records it had synced by the time that they were cast. */
  private final Map<Member, DecayingSum> promptSyncs = new HashMap<>();

  private long triedAt;

  SuccessorSelector(NodeContext context, Standbys standbys, Consumer<Member> handOver) {
    this.context = context;
    this.self = context.self();
    this.standbys = standbys;
    this.handOver = handOver;
    this.triedAt = self.now() - AFTER_A_FAILURE.toNanos();
  }

  void onVote() {
    LogPosition committed = self.store().committed().position();
    promptSyncs.keySet().retainAll(standbys.listed());
    for (Child child : context.children().all()) {
      if (standbys.counts(child.member()) && !committed.isAfter(child.durable())) {
        promptSyncsOf(child.member()).add(1, self.now());
      }
    }
  }

  void handOverIfAnyIsFit() {
    context.poller().ask(standbys.listed(), POLL, this::polled);
  }

  /** While any standby is away or in trouble, the group is left as it is. */
  private void polled(Map<Member, NodeReport> reports) {
    if (!self.passed(AFTER_A_FAILURE, triedAt)
        || !NodeReport.witnesses(reports).containsAll(standbys.listed())) {
      return;
    }
    reports.entrySet().stream()
        .filter(each -> standbys.counts(each.getKey()) && isFit(each.getValue()))
        .filter(each -> !self.isFar(each.getKey()))
        .max(
            Comparator.<Map.Entry<Member, NodeReport>, Condition>comparing(
                    each -> each.getValue().health().condition())
                .thenComparingDouble(each -> promptSyncsOf(each.getKey()).at(self.now())))
        .ifPresent(
            best -> {
              triedAt = self.now();
              handOver.accept(best.getKey());
            });
  }

  private DecayingSum promptSyncsOf(Member standby) {
    return promptSyncs.computeIfAbsent(standby, _ -> new DecayingSum(LATELY));
  }

  private static boolean isFit(NodeReport report) {
    return PrimaryHealth.isFit(report)
        && report.serving()
        && report.health().condition() != Condition.WITHDRAWN;
  }
}

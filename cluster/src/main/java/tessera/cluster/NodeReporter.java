package tessera.cluster;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage;
import tessera.cluster.env.StatusMessage.AskNodeReport;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.TakeoverMessage.LogEnd;
import tessera.cluster.group.Member;
import tessera.cluster.replica.Repairing;
import tessera.cluster.role.Inactive;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.store.Store;
import tessera.store.id.LogPosition;
import tessera.store.log.ValidLogEnd;

/** What a node says of itself to its peers: its log, its role, and any trouble that it has. */
final class NodeReporter {
  private final NodeContext context;
  private final LocalNode self;
  private final Store store;

  private final Supplier<RoleState> roleState;

  NodeReporter(NodeContext context, Supplier<RoleState> roleState) {
    this.context = context;
    this.self = context.self();
    this.store = self.store();

    this.roleState = roleState;
  }

  NodeReport report(AskNodeReport ask) {
    // A node that stands aside hears no primary, and would take old news for a sign of life.
    long heardNanos =
        roleState.get() instanceof Inactive ? Long.MAX_VALUE : context.freshness().silentNanos();
    long silentNanos = roleState.get().isMakingHeadway() ? 0 : heardNanos;
    String trouble = trouble();
    ValidLogEnd end = store.recovery().validEnd();
    return new NodeReport(
        ask.id(),
        self.roster(),
        new LogEnd(
            end.last(),
            trouble == null && !store.recovery().hasFallback()
                ? store.log().retainedAfter()
                : LogPosition.START),
        silentNanos,
        trouble == null
            && context.coordination().isInTouch()
            && roleState.get().hearsTheGroup()
            && roleState.get().hardship().isEmpty(),
        store.disk().isShort(),
        roleState.get().role(),
        trouble == null && context.commonSeq().isServing(),
        context.freshness().lagNanos(),
        roleState.get().parent().map(Member::name).orElse(null),
        trouble,
        self.reads(),
        context
            .health()
            .report(
                Boolean.TRUE.equals(ask.comparing()),
                roleState.get().hardship().orElse(null),
                misplacement()
                    .or(self.reachability()::trouble)
                    .or(this::doubtedCopies)
                    .orElse(null)),
        end.beforeOpening(),
        store.disk().isUnderQuota() ? true : null,
        context.health().meanWaitMillis(),
        store.identity().unloggedAncestor().orElse(null),
        store.identity().proposedRevision() == 0 ? null : store.identity().proposedRevision(),
        unheard(),
        Boolean.TRUE.equals(ask.withRounds())
            ? context.agreement().ownRoundsToPassOn().orElse(null)
            : null,
        roleState.get() instanceof Repairing || store.recovery().isLogSetAside()
            ? new StatusMessage.UnusableLog(
                store.recovery().reach(), store.recovery().isLogSetAside())
            : null,
        store.identity().otherOwner().isPresent() ? true : null,
        store.historyId());
  }

  private List<String> unheard() {
    Stream<String> cut = self.reachability().badlyLinked().stream().map(Member::name);
    return Stream.concat(cut, roleState.get().unheardStandbys().stream()).distinct().toList();
  }

  private Optional<String> doubtedCopies() {
    return Optional.of(store.recovery().doubtedCopies().names())
        .filter(names -> !names.isEmpty())
        .map(
            names -> "keeps writes that the cluster may have lost, in " + String.join(", ", names));
  }

  private Optional<String> misplacement() {
    return Optional.of(store.misplacedListings())
        .filter(count -> count > 0)
        .map(count -> "holds " + count + " listings of other partitions, which its log names");
  }

  /** Why a takeover cannot count on this node, if it cannot. */
  private @Nullable String trouble() {
    if (roleState.get() instanceof Inactive inactive) {
      return inactive.trouble();
    }
    if (context.fallback().isKeptForAnother()) {
      return "is copying the log of a forced recovery";
    }
    if (store.recovery().isLogSetAside()) {
      return "has set its log aside, and is copying another";
    }
    if (store.disk().isHung()) {
      return "has a disk that hangs";
    }
    return self.isLeaving(self.member()) ? "is stopping" : null;
  }
}

package tessera.cluster.recovery;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.group.Member;
import tessera.cluster.primary.Primary;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.store.StoreLog;
import tessera.store.id.LogId;

/**
 * Frees a forced recovery from records that this node logged past its commit limit, and that fit no
 * standby. The operator must name them, since this may be the last copy of an acknowledged write: a
 * later primary may have committed it, or this one, if its disk is an old copy.
 */
final class OversizedTail {
  private static final Logger LOG = LoggerFactory.getLogger(OversizedTail.class);
  private static final String NAME = "last-batches";
  private static final Duration POLL = Duration.ofSeconds(1);

  private final NodeContext context;
  private final LocalNode self;
  private final StoreLog log;
  private final Supplier<RoleState> roleState;
  private final Set<String> mayGiveUp;

  OversizedTail(NodeContext context, Supplier<RoleState> roleState, Set<String> mayGiveUp) {
    this.context = context;
    this.self = context.self();
    this.log = self.store().log();
    this.roleState = roleState;
    this.mayGiveUp = mayGiveUp;
  }

  /** Calls one of these. But for the first, the forced epoch has then been given up. */
  void review(Runnable ifNoObstacle, Runnable ifDropped, Consumer<String> ifKept) {
    if (lastCounted().isEmpty()) {
      ifNoObstacle.run();
      return;
    }
    context
        .poller()
        .ask(
            self.others().toList(),
            POLL,
            nodeReports ->
                lastCounted()
                    .filter(counted -> leavesNoRoom(counted, nodeReports))
                    .ifPresentOrElse(counted -> end(counted, ifDropped, ifKept), ifNoObstacle));
  }

  /** The record before the tail, if the forced epoch is stuck with one. */
  private Optional<LogId> lastCounted() {
    return roleState.get() instanceof Primary primary
        ? primary
            .adoptedInVain()
            .flatMap(
                end ->
                    Optional.of(log.lastCountedUpTo(end)).filter(counted -> !counted.equals(end)))
        : Optional.empty();
  }

  /** Whether some node has taken all before the tail, and has no room for more. */
  private boolean leavesNoRoom(LogId counted, Map<Member, NodeReport> nodeReports) {
    return nodeReports.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(self.member()))
        .map(Map.Entry::getValue)
        .filter(other -> other.shortOfDisk() || Boolean.TRUE.equals(other.underQuota()))
        .map(other -> other.log().last())
        .anyMatch(last -> log.contains(last) && !counted.position().isAfter(last.position()));
  }

  private void end(LogId counted, Runnable ifDropped, Consumer<String> ifKept) {
    context.transitions().stepDown("no standby has room for the records after " + counted);
    if (mayGiveUp.contains(NAME)) {
      LOG.warn("An operator gives up the records after {}", counted);
      log.truncateAfter(counted.position());
      ifDropped.run();
    } else {
      ifKept.accept(
          "no standby has room for the last batches in the log of %s, which may have been acknowledged. Add space and try again; or, to go on without them, add %s"
              .formatted(
                  self.name(),
                  ForcedRecovery.option(Stream.concat(mayGiveUp.stream(), Stream.of(NAME)))));
    }
  }
}

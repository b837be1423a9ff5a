package tessera.cluster.recovery;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tessera.cluster.env.CoordinatorClient;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.cluster.group.MovedMembers;
import tessera.cluster.group.Roster;
import tessera.cluster.role.NodeContext;
import tessera.index.Refusal.Code;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;

/**
 * A plain recovery that finds the record lost. It forces nothing. The group writes the record again
 * if all that it lacked was the operator's word on its {@link MovedMembers}. On the loop.
 */
final class LostRecordRecovery {
  private static final Duration POLL = Duration.ofSeconds(3);
  private static final Duration RECHECK = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final NodeContext context;
  private final LocalNode self;
  private final CoordinatorClient coordination;
  private final Set<String> givenUp;
  private final CompletableFuture<String> result;
  private final Epoch before;

  LostRecordRecovery(NodeContext context, Set<String> givenUp, CompletableFuture<String> result) {
    this.context = context;
    this.self = context.self();
    this.coordination = context.coordination();
    this.givenUp = givenUp;
    this.result = result;
    this.before = self.epoch();
  }

  void start() {
    context
        .poller()
        .ask(self.everyone().toList(), POLL, answers -> polled(List.copyOf(answers.keySet())));
  }

  private void polled(List<Member> runs) {
    coordination.setMoved(MovedMembers.of(runs, givenUp));
    List<String> oldMachines =
        coordination.weigh(new MovedMembers(runs, givenUp).credit(runs)).suffices()
            ? MovedMembers.oldMachines(self.roster(), runs)
            : List.of();
    if (oldMachines.isEmpty() || !givenUp.containsAll(oldMachines)) {
      fail(
          Code.INVALID_REQUEST,
          "the coordinators' record is lost, so a group that these nodes do not know may still take writes. Start the nodes that the cluster is waiting for, if any, with their data"
              + ForcedRecovery.orIfMoved(oldMachines, givenUp)
              + ForcedRecovery.OR_NEW_CLUSTER);
    } else {
      coordination.read(_ -> coordination.readRosters(self.group().allGroups(), this::review));
    }
  }

  private void review(Optional<Map<GroupId, Roster>> rosters) {
    List<GroupId> lost =
        rosters.orElse(Map.of()).entrySet().stream()
            .filter(each -> each.getValue().isLost())
            .map(Map.Entry::getKey)
            .toList();
    if (rosters.isEmpty() || lost.contains(self.group())) {
      fail(Code.UNAVAILABLE, "the coordinators or a member did not answer; try again");
    } else if (lost.isEmpty()) {
      awaitLeader(self.now());
    } else {
      fail(
          Code.UNAVAILABLE,
          "%s has its record again. Now send the request to a node of %s"
              .formatted(self.group(), lost.getFirst()));
    }
  }

  private void awaitLeader(long since) {
    Optional<Member> leader = self.primary().filter(_ -> self.epoch().isAfter(before));
    if (leader.isPresent()) {
      result.complete(leader.get().name());
    } else if (self.passed(PATIENCE, since)) {
      fail(Code.UNAVAILABLE, "the record is back, and `tessera status` says what else is awaited");
    } else {
      self.loop().schedule(RECHECK, () -> awaitLeader(since));
    }
  }

  private void fail(Code code, String why) {
    result.completeExceptionally(code.because(why));
  }
}

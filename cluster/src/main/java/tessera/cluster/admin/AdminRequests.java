package tessera.cluster.admin;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Caller;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.NodeStatus;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message.HandOver;
import tessera.cluster.group.Coordinator;
import tessera.cluster.group.Coordinator.Sighting;
import tessera.cluster.group.Member;
import tessera.cluster.recovery.ForcedRecovery;
import tessera.cluster.recovery.NewClusterRecovery;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.cluster.status.ClusterSurvey;
import tessera.cluster.status.StatusCollector;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.store.id.Epoch;

/**
 * What an operator asks of a node: how things stand, a handover, a removal, or a recovery by force.
 * On the loop.
 */
public final class AdminRequests {

  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration RECHECK = Duration.ofMillis(25);

  private final NodeContext context;
  private final ClusterSurvey survey;
  private final LocalNode self;
  private final Supplier<RoleState> roleState;

  public AdminRequests(
      NodeContext context, StatusCollector statusCollector, Supplier<RoleState> roleState) {
    this.survey = new ClusterSurvey(context, statusCollector);
    this.context = context;
    this.self = context.self();
    this.roleState = roleState;
  }

  public NodeStatus status() {
    long lagNanos = context.freshness().lagNanos();
    OptionalLong lagMillis =
        lagNanos == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(lagNanos / 1_000_000);
    return new NodeStatus(
        self.name(),
        roleState.get().role(),
        self.epoch(),
        context.freshness().isServing(),
        lagMillis,
        self.store().stats(),
        self.store().storage(),
        context.coordination().isInTouch());
  }

  public void cluster(CompletableFuture<ClusterStatus> result) {
    survey.take(result::complete);
  }

  /** Stops listing a node that has gone for good. The result is its name. */
  public void remove(String name, CompletableFuture<String> result) {
    Coordinator coordinator = context.coordination().coordinator();
    coordinator.members(
        registered ->
            coordinator.sightings(
                Set.of(),
                known -> {
                  Optional<Refusal> objection =
                      registered.isEmpty() || known.isEmpty()
                          ? Optional.of(unanswered())
                          : objectionToRemoving(name, registered.get(), known.get());
                  objection.ifPresentOrElse(
                      result::completeExceptionally,
                      () -> forgetIfSilent(name, known.orElseThrow(), result));
                }));
  }

  /** A node that cannot reach the coordinators is not registered, and may serve all the same. */
  private void forgetIfSilent(String name, List<Sighting> known, CompletableFuture<String> result) {
    List<Member> named =
        known.stream().map(Sighting::member).filter(node -> node.name().equals(name)).toList();
    Consumer<Boolean> onForgotten =
        forgotten -> {
          if (forgotten) {
            result.complete(name);
          } else {
            result.completeExceptionally(unanswered());
          }
        };
    context
        .poller()
        .ask(
            named,
            ClusterSurvey.POLL,
            nodeReports -> {
              if (nodeReports.keySet().stream().anyMatch(node -> node.name().equals(name))) {
                result.completeExceptionally(running(name));
              } else {
                context.coordination().coordinator().forget(name, onForgotten);
              }
            });
  }

  private static Refusal unanswered() {
    return Code.UNAVAILABLE.because("the coordinators did not answer");
  }

  private static Refusal running(String name) {
    return Code.INVALID_REQUEST.because(
        "name: " + name + " is running, or was in the last 15 s; stop it first");
  }

  private Optional<Refusal> objectionToRemoving(
      String name, List<Member> registered, List<Sighting> known) {
    if (registered.stream().anyMatch(node -> node.name().equals(name))) {
      return Optional.of(running(name));
    }
    if (self.roster().lists(name)) {
      return Optional.of(
          Code.INVALID_REQUEST.because(
              "name: "
                  + name
                  + " is still in the group, and may hold writes that no other node has"));
    }
    if (known.stream().noneMatch(sighting -> sighting.member().name().equals(name))) {
      return Optional.of(Code.NOT_FOUND.because("no node is named " + name));
    }
    return Optional.empty();
  }

  /** It ends only the epoch in which its caller was last seen, however late it gets there. */
  public void handOver(@Nullable String name, Caller caller, CompletableFuture<String> result) {
    Epoch asked = self.epoch();
    caller.confirm(
        () -> self.loop().execute(() -> handOver(name, asked, result)),
        result::completeExceptionally);
  }

  private void handOver(@Nullable String name, Epoch asked, CompletableFuture<String> result) {
    survey.pollTop(
        nodeReports ->
            survey
                .workingPrimary(nodeReports)
                .filter(_ -> self.epoch().equals(asked))
                .ifPresentOrElse(
                    primary -> handOverFrom(primary, name, result),
                    () ->
                        result.completeExceptionally(
                            Code.UNAVAILABLE.because(
                                "there is no primary to hand over, or it has just changed"))));
  }

  private void handOverFrom(
      Member primary, @Nullable String name, CompletableFuture<String> result) {
    List<Member> standbys = self.roster().standbys();
    Optional<Member> successor =
        standbys.stream()
            .filter(standby -> name == null || standby.name().equals(name))
            .findFirst();
    if (primary.name().equals(name)) {
      result.complete(name);
    } else if (successor.isEmpty()) {
      result.completeExceptionally(
          Code.INVALID_REQUEST.because(
              "successor: "
                  + name
                  + " is not one of the standbys "
                  + standbys.stream().map(Member::name).toList()));
    } else {
      HandOver request = new HandOver(successor.get());
      if (primary.equals(self.member())) {
        roleState.get().onMessage(self.member(), request);
      } else {
        self.send(primary, request);
      }
      awaitPrimaryAfter(self.epoch(), self.now(), result);
    }
  }

  public void forceRecovery(
      Set<String> mayGiveUp, Caller caller, CompletableFuture<String> result) {
    new ForcedRecovery(context, survey, roleState, mayGiveUp, caller, result).start();
  }

  public void foundCluster(
      Set<String> nodes, Set<String> mayGiveUp, Caller caller, CompletableFuture<String> result) {
    Runnable salvage = () -> forceRecovery(mayGiveUp, caller, result);
    new NewClusterRecovery(context, survey, nodes, mayGiveUp, caller, result, salvage).start();
  }

  private void awaitPrimaryAfter(Epoch epoch, long since, CompletableFuture<String> result) {
    Optional<Member> primary = self.primary();
    if (primary.isPresent() && self.epoch().isAfter(epoch)) {
      result.complete(primary.get().name());
    } else if (self.passed(PATIENCE, since)) {
      result.completeExceptionally(Code.UNAVAILABLE.because("no new primary has taken over yet"));
    } else {
      self.loop().schedule(RECHECK, () -> awaitPrimaryAfter(epoch, since, result));
    }
  }
}

package tessera.cluster.admin;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Caller;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.NodeStatus;
import tessera.cluster.api.Role;
import tessera.cluster.env.AdminMessage;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.TakeoverMessage.HandOver;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Coordinator;
import tessera.cluster.group.Coordinator.Sighting;
import tessera.cluster.group.Member;
import tessera.cluster.health.HealthPolicy;
import tessera.cluster.recovery.ForcedRecovery;
import tessera.cluster.recovery.NewClusterRecovery;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.cluster.status.ClusterSurvey;
import tessera.cluster.status.GroupRequests;
import tessera.cluster.status.PartitionedSurvey;
import tessera.cluster.status.StatusCollector;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.Lineage;

/**
 * What an operator asks of a node: how things stand, a handover, a removal, or a recovery by force.
 * On the loop.
 */
public final class AdminRequests {

  private static final Duration PATIENCE = Timeouts.DEFAULT.handover().request();
  private static final Duration RECHECK = Duration.ofMillis(25);

  private final NodeContext context;
  private final ClusterSurvey survey;
  private final GroupRequests requests;
  private final PartitionedSurvey allGroups;
  private final LocalNode self;
  private final Supplier<RoleState> roleState;

  public AdminRequests(
      NodeContext context, StatusCollector statusCollector, Supplier<RoleState> roleState) {
    this.survey = new ClusterSurvey(context, statusCollector);
    this.requests = new GroupRequests(context.self());
    this.allGroups = new PartitionedSurvey(context, survey, requests);
    this.context = context;
    this.self = context.self();
    this.roleState = roleState;
  }

  public NodeStatus status() {
    Lineage lineage = self.store().lineage();
    long lagNanos = context.commonSeq().lagNanos();
    OptionalLong lagMillis =
        lagNanos == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(lagNanos / 1_000_000);
    return new NodeStatus(
        self.name(),
        self.group(),
        roleState.get().role(),
        self.epoch(),
        context.commonSeq().isServing(),
        lagMillis,
        self.store().stats(),
        self.store().storage(),
        context.coordination().isInTouch(),
        self.follows()
            ? new NodeStatus.Following(
                lineage.role() == Lineage.Role.COPYING,
                self.source().workingPrimary().map(Member::http).orElse(null),
                lineage.role() == Lineage.Role.DEPOSED
                    ? Long.valueOf(lineage.succession().sharedSeq())
                    : null,
                self.source().otherHeirId().orElse(null))
            : null,
        otherClusters());
  }

  /** A rival that had answered would no longer be one. */
  private List<NodeStatus.OtherCluster> otherClusters() {
    List<Long> silent = self.clusterLeases().silent();
    return Stream.concat(
            self.clusterLeases().ofThisHistory().stream()
                .map(
                    it ->
                        new NodeStatus.OtherCluster(
                            it.clusterId(), it.peers(), !silent.contains(it.clusterId()))),
            self.store().lineage().succession().rivals().stream()
                .map(it -> new NodeStatus.OtherCluster(it.clusterId(), it.peers(), false)))
        .distinct()
        .toList();
  }

  public void cluster(CompletableFuture<ClusterStatus> result) {
    survey(result::complete);
  }

  public void survey(Consumer<ClusterStatus> done) {
    if (self.group().isPartitioned()) {
      allGroups.take(done);
    } else {
      survey.take(done);
    }
  }

  /** Takes a request about this node's group that another's node has passed on, or its answer. */
  public void onMessage(Member from, AdminMessage message) {
    switch (message) {
      case AdminMessage.AskSurvey(long id) ->
          survey.take(
              status -> self.send(from, new AdminMessage.GroupAnswer(id, status, null, "")));
      case AdminMessage.AskHandOver ask -> {
        if (self.name().equals(ask.successor())) {
          context.health().keepRoleDespiteDistance();
        }
        handOver(ask.successor(), ask.epoch(), requests.answering(from, ask.id()));
      }
      case AdminMessage.AskRemoval ask -> remove(ask.name(), requests.answering(from, ask.id()));
      case AdminMessage.GroupAnswer answer -> requests.onAnswer(from, answer);
    }
  }

  /** Finds a node of another group that answers, or refuses the request. */
  private void reach(
      GroupId group, CompletableFuture<String> result, Consumer<GroupRequests.Surveyed> then) {
    requests.survey(
        group,
        found ->
            found.ifPresentOrElse(
                then,
                () ->
                    result.completeExceptionally(
                        Code.UNAVAILABLE.because("no node of " + group + " answers"))));
  }

  /** Stops listing a node that has gone for good. The result is its name. */
  public void remove(String name, CompletableFuture<String> result) {
    Coordinator coordinator = context.coordination().coordinator();
    coordinator.members(
        registered ->
            coordinator.sightings(
                Set.of(),
                known -> {
                  GroupId group =
                      groupOf(name, known.orElse(List.of()).stream().map(Sighting::member))
                          .orElse(self.group());
                  if (!group.equals(self.group())) {
                    reach(
                        group,
                        result,
                        found ->
                            requests.change(
                                found.by(),
                                id -> new AdminMessage.AskRemoval(id, name),
                                PATIENCE,
                                result));
                    return;
                  }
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
                forget(name, onForgotten);
              }
            });
  }

  /** Its place goes first, so that a removal which fails halfway can be repeated. */
  private void forget(String name, Consumer<Boolean> done) {
    Coordinator coordinator = context.coordination().coordinator();
    if (self.group().isPartitioned()) {
      coordinator.place(
          placements -> placements.without(name),
          left ->
              left.ifPresentOrElse(_ -> coordinator.forget(name, done), () -> done.accept(false)));
    } else {
      coordinator.forget(name, done);
    }
  }

  private static Optional<GroupId> groupOf(@Nullable String name, Stream<Member> nodes) {
    return nodes.filter(node -> node.name().equals(name)).map(Member::group).findAny();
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
    var _ =
        result.thenAccept(
            leader -> {
              if (leader.equals(name)) {
                keepRoleAt(leader);
              }
            });
    GroupId group =
        groupOf(name, self.directory().allMembers().stream()).orElse(self.group().primaryGroup());
    if (!group.equals(self.group())) {
      reach(group, result, found -> handOverThrough(found, name, caller, result));
      return;
    }
    Epoch asked = self.epoch();
    caller.confirm(
        () -> self.loop().execute(() -> handOver(name, asked, result)),
        result::completeExceptionally);
  }

  /** A leader in a far zone hands the role back, unless it is asked to hand over to itself. */
  private void keepRoleAt(String leader) {
    if (leader.equals(self.name())) {
      context.health().keepRoleDespiteDistance();
      return;
    }
    Stream.concat(self.others(), self.directory().allMembers().stream())
        .filter(node -> node.name().equals(leader))
        .findFirst()
        .ifPresent(
            node ->
                self.send(node, new AdminMessage.AskHandOver(self.nextId(), leader, Epoch.NONE)));
  }

  private void handOverThrough(
      GroupRequests.Surveyed group,
      @Nullable String name,
      Caller caller,
      CompletableFuture<String> result) {
    Runnable ask =
        () ->
            requests.change(
                group.by(),
                id -> new AdminMessage.AskHandOver(id, name, group.status().epoch()),
                PATIENCE.plusSeconds(1),
                result);
    caller.confirm(() -> self.loop().execute(ask), result::completeExceptionally);
  }

  private void handOver(@Nullable String name, Epoch asked, CompletableFuture<String> result) {
    survey.pollTop(
        nodeReports ->
            survey
                .workingPrimary(nodeReports)
                .filter(_ -> self.epoch().equals(asked))
                .ifPresentOrElse(
                    primary -> handOverFrom(primary, name, nodeReports, result),
                    () ->
                        result.completeExceptionally(
                            Code.UNAVAILABLE.because(
                                "there is no %s to hand over, or it has just changed"
                                    .formatted(Role.PRIMARY.nameIn(self.group()))))));
  }

  private void handOverFrom(
      Member primary,
      @Nullable String name,
      Map<Member, NodeReport> nodeReports,
      CompletableFuture<String> result) {
    List<Member> standbys = self.roster().standbys();
    Optional<Member> successor =
        standbys.stream()
            .filter(standby -> name == null || standby.name().equals(name))
            .min(HealthPolicy.bestSuccessorFirst(self, nodeReports));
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
    new ForcedRecovery(
            context, survey, roleState, mayGiveUp, /* isNewCluster= */ false, caller, result)
        .start();
  }

  public void foundCluster(
      Set<String> nodes, Set<String> mayGiveUp, Caller caller, CompletableFuture<String> result) {
    Runnable salvage =
        () ->
            new ForcedRecovery(
                    context, survey, roleState, mayGiveUp, /* isNewCluster= */ true, caller, result)
                .start();
    new NewClusterRecovery(context, survey, nodes, mayGiveUp, caller, result, salvage).start();
  }

  private void awaitPrimaryAfter(Epoch epoch, long since, CompletableFuture<String> result) {
    Optional<Member> primary = self.primary();
    if (primary.isPresent() && self.epoch().isAfter(epoch)) {
      result.complete(primary.get().name());
    } else if (self.passed(PATIENCE, since)) {
      result.completeExceptionally(
          Code.UNAVAILABLE.because(
              "no new %s has taken over yet".formatted(Role.PRIMARY.nameIn(self.group()))));
    } else {
      self.loop().schedule(RECHECK, () -> awaitPrimaryAfter(epoch, since, result));
    }
  }
}

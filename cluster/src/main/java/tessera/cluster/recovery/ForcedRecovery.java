package tessera.cluster.recovery;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.Caller;
import tessera.cluster.election.Candidate;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.TakeoverMessage.LogEnd;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Coordinator.Sighting;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.FencedNodes;
import tessera.cluster.group.Member;
import tessera.cluster.group.MovedMembers;
import tessera.cluster.group.Roster;
import tessera.cluster.replica.Repairing;
import tessera.cluster.role.ElectionReason;
import tessera.cluster.role.Inactive;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.cluster.status.ClusterSurvey;
import tessera.index.Refusal.Code;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.identity.IdentityFile;
import tessera.store.part.Blob;
import tessera.store.part.PartId;
import tessera.store.repair.Repairer;

/**
 * One request to take over without evidence. It gives up only what absent nodes hold, and lost
 * pieces that the operator has named, so it first hears from every node that runs, and its claim
 * then waits for each of those. It is refused unless it can stop the old primary. If it fails,
 * every log is as it was. On the loop.
 */
public final class ForcedRecovery {
  /** What an operator gives up to go on when no node has a log. */
  static final String EVERYTHING = "catalogue";

  static final String OR_NEW_CLUSTER =
      "; or go on under a new cluster id, with `tessera recover --new-cluster --accept-data-loss --nodes NAME,...`";

  private static final String EMPTY_THE_GROUP =
      "start this group's damaged nodes on empty directories, and run `tessera recover --new-cluster`";

  private static final Duration POLL = Duration.ofSeconds(3);
  private static final int MOST_TRIES = 3;
  private static final int MOST_REPAIRS = 8;
  private static final Duration RECHECK = Duration.ofMillis(25);
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(250);

  /** Longer than a dead node stays in the registry. */
  private static final Duration ROLL_CALL = Timeouts.DEFAULT.registry().rollCall();

  private static final Logger LOG = LoggerFactory.getLogger(ForcedRecovery.class);

  private final NodeContext context;
  private final LocalNode self;
  private final ClusterSurvey survey;
  private final Supplier<RoleState> roleState;
  private final CompletableFuture<String> result;
  private final Set<String> mayGiveUp;
  private final Caller caller;

  /** Whether it finishes a {@link NewClusterRecovery}. */
  private final boolean isNewCluster;

  /** The names of the nodes that have answered. */
  private final Set<String> heard = new HashSet<>();

  private long startedAt;
  private boolean salvaged;
  private int tries;
  private int repairs;
  private long damageReportsAtClaim;

  /** What to do if the claim fails, as it does when the best log does not continue this one. */
  private String retry = "try again";

  public ForcedRecovery(
      NodeContext context,
      ClusterSurvey survey,
      Supplier<RoleState> roleState,
      Set<String> mayGiveUp,
      boolean isNewCluster,
      Caller caller,
      CompletableFuture<String> result) {
    this.isNewCluster = isNewCluster;
    this.caller = caller;
    this.mayGiveUp = mayGiveUp;
    this.context = context;
    this.self = context.self();
    this.survey = survey;
    this.roleState = roleState;
    this.result = result;
    this.startedAt = self.now();
  }

  public void start() {
    context.coordination().tryToGetInTouch(this::readKnownNodes);
  }

  private void readKnownNodes() {
    context
        .coordination()
        .sightings(
            Set.of(self.name()),
            sightings -> {
              if (sightings.isEmpty() || !context.coordination().isInTouch()) {
                fail(Code.UNAVAILABLE, "the coordinators did not answer");
              } else {
                List<Member> known = sightings.get().stream().map(Sighting::member).toList();
                // Nodes that stand aside do not read the record, and may all have missed a claim.
                context.coordination().read(_ -> callRoll(new SilentNodes(self, known, mayGiveUp)));
              }
            });
  }

  private void callRoll(SilentNodes silentNodes) {
    if (context.coordination().isLost()) {
      new LostRecordRecovery(context, mayGiveUp, result).start();
      return;
    }
    context
        .poller()
        .askAll(
            silentNodes.whomToAsk(),
            POLL,
            nodeReports ->
                silentNodes.findThoseThatMayRun(
                    nodeReports.keySet(), silent -> called(silentNodes, nodeReports, silent)));
  }

  private void called(
      SilentNodes silentNodes, Map<Member, NodeReport> nodeReports, Set<String> silent) {
    List<Member> witnesses = NodeReport.witnesses(nodeReports);
    if (survey.workingPrimary(nodeReports).isPresent()
        || (!salvaged
            && nodeReports.size() > 1
            && context.weigh(witnesses, nodeReports).suffices())) {
      fail(
          Code.INVALID_REQUEST,
          self.group().isPartitioned()
              ? self.group()
                  + " is not waiting for any node of its own. If `tessera status` names a group that is, send the request to one of its nodes"
                  + OR_NEW_CLUSTER
              : "the cluster is not waiting for any node, so nothing need be given up");
      return;
    }
    if (nodeReports.entrySet().stream()
        .anyMatch(entry -> context.fallback().hasOverlooked(entry.getKey(), entry.getValue()))) {
      fail(Code.UNAVAILABLE, "a node with data is back, so nothing was given up; try again");
      return;
    }
    boolean isFirstRound = heard.isEmpty();
    if (heard.addAll(nodeReports.keySet().stream().map(Member::name).toList()) && !isFirstRound) {
      // It may have a piece that another node lacks.
      startedAt = self.now();
    }
    boolean busy =
        isTakingOver()
            || (!salvaged && context.fallback().isKept() && !context.fallback().isKeptForAnother());
    // A node that stands aside may be about to repair its log.
    boolean complete = !busy && silent.isEmpty() && witnesses.size() == nodeReports.size();
    context.coordination().setMoved(MovedMembers.of(runsOf(nodeReports), mayGiveUp));
    Optional<String> unfenced = objectionToPassingThePrimary(nodeReports);
    if (!complete && !self.passed(ROLL_CALL, startedAt)) {
      self.loop().schedule(BETWEEN_POLLS, () -> callRoll(silentNodes));
    } else if (busy) {
      fail(Code.UNAVAILABLE, "on this node another recovery or a takeover has begun");
    } else if (unfenced.isPresent()) {
      fail(Code.INVALID_REQUEST, unfenced.get());
    } else if (!silent.isEmpty()) {
      fail(
          Code.UNAVAILABLE,
          "%s must answer %s, or be stopped: a node that is paused or cut off may have the best log. Then try again; or, if it is gone for good, go on without its writes by adding %s"
              .formatted(
                  String.join(" and ", silent),
                  self.name(),
                  option(Stream.concat(mayGiveUp.stream(), silent.stream()))));
    } else {
      objection(nodeReports)
          .ifPresentOrElse(
              why -> fail(Code.INVALID_REQUEST, why),
              () ->
                  ifOtherGroupsAgree(
                      witnesses, () -> ifStillWanted(() -> force(silentNodes, witnesses))));
    }
  }

  /** The forced epoch asks them again, once the old leader can commit no more. */
  private void ifOtherGroupsAgree(List<Member> witnesses, Runnable action) {
    if (!self.group().isPartitioned() || roleState.get() instanceof Repairing) {
      action.run();
      return;
    }
    Roster asked = self.roster();
    context
        .agreement()
        .seek(
            Epoch.NONE,
            witnesses,
            objection -> {
              if (self.roster().equals(asked)) {
                objection.ifPresentOrElse(result::completeExceptionally, action);
              } else {
                fail(Code.UNAVAILABLE, "a takeover has begun");
              }
            });
  }

  /** An operator who has stopped the command may since have begun to bring the nodes back. */
  private void ifStillWanted(Runnable action) {
    Roster polled = self.roster();
    caller.confirm(
        () ->
            self.loop()
                .execute(
                    () -> {
                      if (self.roster().equals(polled)) {
                        action.run();
                      } else {
                        fail(Code.UNAVAILABLE, "a takeover has begun");
                      }
                    }),
        result::completeExceptionally);
  }

  private List<Member> runsOf(Map<Member, NodeReport> nodeReports) {
    return Stream.concat(nodeReports.keySet().stream(), self.runs().stream()).toList();
  }

  /** Giving up a node does not answer this: one behind a cut looks as if it had stopped. */
  private Optional<String> objectionToPassingThePrimary(Map<Member, NodeReport> nodeReports) {
    MovedMembers moved = context.coordination().moved();
    if (moved.stopsPrimary(self.roster(), runsOf(nodeReports))) {
      return Optional.empty();
    }
    List<Member> runs = moved.credit(runsOf(nodeReports));
    var fenced = new FencedNodes(self.roster(), runs);
    if (fenced.stopsPrimary()) {
      return Optional.of(objectionToOneMovedStandby(runs));
    }
    String why =
        fenced.hasAnyMember()
            ? "the primary may run 0.3.0, and then takes writes with any one standby. Of %s, start the first or all the others"
            : "no member of the group answers with its data, so it may still take writes behind a cut. Start one of %s";
    String group =
        self.roster().witnesses().stream()
            .map(Member::name)
            .distinct()
            .collect(Collectors.joining(", "));
    return Optional.of(
        why.formatted(group)
            + ", with the same data and address, on the same machine"
            + orIfMoved(MovedMembers.oldMachines(self.roster(), runs), mayGiveUp)
            + OR_NEW_CLUSTER);
  }

  private String objectionToOneMovedStandby(List<Member> runs) {
    List<String> others = MovedMembers.oldMachines(self.roster(), runs);
    Member primary = self.roster().members().getFirst();
    String ifItIsOff =
        ". If you have seen that the machine of %s is off, and not just out of reach, add %s"
            .formatted(
                primary.name(),
                option(
                    Stream.concat(
                        mayGiveUp.stream(), Stream.of(MovedMembers.oldMachineOf(primary)))));
    return "one standby that has moved cannot stop the primary, since a node on its old machine may renew the lease. Start another member"
        + (others.isEmpty() ? ifItIsOff : orIfMoved(others, mayGiveUp))
        + OR_NEW_CLUSTER;
  }

  static String orIfMoved(List<String> oldMachines, Set<String> givenUp) {
    return oldMachines.isEmpty()
        ? ""
        : ". Some answer from another machine, or from a new container after a reboot. If each has the very directory that it last ran on, and not a copy or a snapshot, add "
            + option(Stream.concat(givenUp.stream(), oldMachines.stream()));
  }

  private Optional<String> objection(Map<Member, NodeReport> nodeReports) {
    if (nodeReports.size() < 2) {
      return Optional.of("recovery needs a second node, to be the standby");
    }
    Map.Entry<Member, NodeReport> best =
        Collections.max(
            nodeReports.entrySet(),
            Comparator.<Map.Entry<Member, NodeReport>, LogId>comparing(
                    entry -> context.coordination().worthOf(entry.getValue()))
                .thenComparing(entry -> salvaged && entry.getKey().name().equals(self.name()))
                .thenComparing(entry -> entry.getValue().trouble() == null)
                .thenComparing(entry -> entry.getValue().log(), LogEnd.WORST_FIRST)
                .thenComparing(entry -> entry.getKey().equals(self.member())));
    String elsewhere =
        "; send the request to " + best.getKey().name() + " at " + best.getKey().http();
    retry =
        best.getKey().equals(self.member())
            ? "try again"
            : "try again, or" + elsewhere.substring(1);
    if (best.getValue().trouble() != null) {
      return best.getKey().equals(self.member()) && roleState.get() instanceof Repairing
          ? objectionToSalvage(nodeReports)
          : Optional.of(
              describe(best)
                  + ", and has the best log"
                  + elsewhere
                  + ", or stop it to go on without that log");
    }
    NodeReport own = nodeReports.get(self.member());
    if (own == null
        || roleState.get() instanceof Inactive
        || context.fallback().isKeptForAnother()) {
      return Optional.of(
          "this node "
              + Optional.ofNullable(own).map(NodeReport::trouble).orElse("is mending its log")
              + elsewhere);
    }
    if (salvaged && self.group().isPartitioned() && self.store().config().isEmpty()) {
      return Optional.of("nothing would be left of this log, so " + EMPTY_THE_GROUP);
    }
    LogId end = context.coordination().worthOf(best.getValue());
    if (end.equals(LogId.START)
        && sharesHistory(nodeReports)
        && self.source().recorded().isEmpty()) {
      return Optional.of(
          "every node that runs is empty, and this cluster has shared its history with another, which its coordinators do not name. If that takes the writes, make a new follower of it"
              + OR_NEW_CLUSTER
              + " and "
              + option(Stream.of(EVERYTHING)));
    }
    if (end.equals(LogId.START) && !mayGiveUp.contains(EVERYTHING)) {
      return Optional.of(
          "every node that runs is empty. Start one that has data, or restore a backup; to go on with no listings, add "
              + option(Stream.of(EVERYTHING)));
    }
    if (end.compareTo(context.coordination().worthOf(own)) > 0
        && best.getValue()
            .log()
            .retainedAfter()
            .isAfter(self.store().log().committed().position())) {
      return Optional.of("this node is too far behind" + elsewhere);
    }
    if (self.group().isPartitioned() && !end.equals(context.coordination().worthOf(own))) {
      return Optional.of("the other groups must see the best log" + elsewhere);
    }
    return Optional.empty();
  }

  /** The log and the coordinators' record may both have lost that. */
  private boolean sharesHistory(Map<Member, NodeReport> nodeReports) {
    return !self.group().isPartitioned()
        && nodeReports.values().stream().anyMatch(each -> each.sharesHistory() != null);
  }

  private Optional<String> objectionToSalvage(Map<Member, NodeReport> nodeReports) {
    List<Blob> lost = self.store().recovery().repairs().wanted();
    if (lost.isEmpty()) {
      return Optional.of("this node is still checking its files");
    }
    if (self.group().isPartitioned()
        && (self.group().ordersWrites() || lost.contains(Repairer.CHECKPOINT))) {
      return Optional.of(
          "no node that runs has a sound copy of %s. Bring back a node that has one; or %s"
              .formatted(lost.stream().map(Blob::name).toList(), EMPTY_THE_GROUP));
    }
    // An identity that 0.6.0 has left says nothing, but what is left of the log may.
    boolean wasRefused = tries > 0 && self.store().recovery().isHistoryShared();
    if (wasRefused || sharesHistory(nodeReports)) {
      // What is left would own a history of its own, whichever cluster has the writes.
      return Optional.of(
          "no node that runs has a sound copy of %s. Bring back a node that has one. This cluster has or has had a source, so it cannot give that up under its id. If another cluster takes the writes, make a new follower of that%s and %s"
              .formatted(
                  lost.stream().map(Blob::name).toList(),
                  OR_NEW_CLUSTER,
                  option(Stream.concat(mayGiveUp.stream(), lost.stream().map(Blob::name)))));
    }
    if (lost.stream().map(Blob::name).allMatch(mayGiveUp::contains)) {
      return Optional.empty();
    }
    return Optional.of(
        "no node that runs has a sound copy of %s. %s; or, to go on without it and keep the rest, add %s%s"
            .formatted(
                lost.stream().map(ForcedRecovery::describe).collect(Collectors.joining(", ")),
                Repairer.OWN_FILES.containsAll(lost)
                    ? "No backup or other node has that file. Put this node's own back and restart it"
                    : "Put a backup's file of that name in this node's directory",
                option(Stream.concat(mayGiveUp.stream(), lost.stream().map(Blob::name))),
                self.group().isPartitioned()
                    ? " and afterwards run `tessera recover --new-cluster`"
                    : ""));
  }

  private static String describe(Map.Entry<Member, NodeReport> node) {
    return node.getKey().name() + " " + node.getValue().trouble();
  }

  private static String describe(Blob lost) {
    if (lost.name().equals(IdentityFile.NAME)) {
      return IdentityFile.NAME + " (which says whose log this is, and holds no listing)";
    }
    if (lost.equals(Repairer.CHECKPOINT)) {
      return lost.name() + " (without which this node's whole log goes too)";
    }
    return PartId.parse(lost.name())
        .map(
            part ->
                switch (part.kind()) {
                  case KEYS -> "idempotency keys";
                  case IDS -> "the feed of changes";
                  case VERSIONS -> "versions";
                  case CHANGES -> "changes, without which their segment goes too";
                  case SEGMENT, PREPARED, IMAGE -> "listings";
                })
        .map(content -> "%s (%d bytes of %s)".formatted(lost.name(), lost.lengthBytes(), content))
        .orElse(lost.name() + " (of the log, without which all later writes go too)");
  }

  static String option(Stream<String> names) {
    return "--give-up " + names.distinct().sorted().collect(Collectors.joining(","));
  }

  private void force(SilentNodes silentNodes, List<Member> witnesses) {
    Roster polled = self.roster();
    RoleState asked = roleState.get();
    context
        .coordination()
        .read(
            read -> {
              Optional<Versioned> unchanged =
                  read.filter(found -> found.record().roster().equals(polled));
              if (unchanged.isEmpty()
                  || !roleState.get().equals(asked)
                  || isTakingOver()
                  || salvaged != context.fallback().isKept()) {
                fail(Code.UNAVAILABLE, "the coordinators did not answer, or a takeover has begun");
                return;
              }
              if (asked instanceof Repairing) {
                salvage(silentNodes, unchanged.get(), asked);
                return;
              }
              damageReportsAtClaim = self.store().recovery().repairs().reports();
              context
                  .transitions()
                  .claim(unchanged.get(), new ElectionReason(/* forced= */ true, witnesses));
              awaitPrimaryAfter(self.epoch(), silentNodes);
            });
  }

  /** What is left is a new history, which needs an epoch of its own. It is then the best log. */
  private void salvage(SilentNodes silentNodes, Versioned record, RoleState repairing) {
    Roster claim = record.record().roster().forcedBy(self.member());
    context
        .coordination()
        .compareAndSet(
            record,
            claim,
            outcome -> {
              if (outcome.isEmpty()
                  || !self.epoch().equals(claim.epoch())
                  || !roleState.get().equals(repairing)) {
                fail(Code.UNAVAILABLE, "the coordinators did not answer, or a takeover has begun");
                return;
              }
              LOG.warn("An operator gives up {}", mayGiveUp);
              boolean switched = context.fallback().salvage(mayGiveUp, isNewCluster, heard, result);
              salvaged |= switched;
              if (++tries <= MOST_TRIES && (switched || self.store().recovery().isDamaged())) {
                // Other damage may have come to light, which a peer may be able to repair.
                callRollAgain(silentNodes);
              } else {
                fail(Code.UNAVAILABLE, "that failed, and the log of " + self.name() + " says why");
              }
            });
  }

  private void callRollAgain(SilentNodes silentNodes) {
    startedAt = self.now();
    callRoll(silentNodes);
  }

  /** Adopting a log and copying it to a standby take as long as they take. */
  private void awaitPrimaryAfter(Epoch before, SilentNodes silentNodes) {
    Optional<Member> primary = self.primary();
    if (primary.isPresent() && self.epoch().isAfter(before)) {
      result.complete(primary.get().name());
    } else if (isTakingOver()) {
      new OversizedTail(context, roleState, mayGiveUp)
          .review(
              () -> self.loop().schedule(RECHECK, () -> awaitPrimaryAfter(before, silentNodes)),
              () -> callRollAgain(silentNodes),
              why -> fail(Code.INVALID_REQUEST, why));
    } else if (salvaged && context.fallback().isKept() && roleState.get() instanceof Repairing) {
      // Undoing the salvage would hide this damage again, and the operator could never name it.
      callRollAgain(silentNodes);
    } else if (!salvaged && hasStoodAside() && ++repairs <= MOST_REPAIRS) {
      // Copying to a standby reads files that were at rest. A peer may mend what it finds there.
      callRollAgain(silentNodes);
    } else {
      fail(
          Code.UNAVAILABLE,
          "the takeover was given up, and the log of " + self.name() + " says why; " + retry);
    }
  }

  /** A repair may be over before the next look. */
  private boolean hasStoodAside() {
    return roleState.get() instanceof Repairing
        || self.store().recovery().repairs().reports() != damageReportsAtClaim;
  }

  private boolean isTakingOver() {
    return roleState.get() instanceof Candidate
        || (roleState.get().leads() && self.primary().isEmpty());
  }

  private void fail(Code code, String why) {
    result.completeExceptionally(code.because(why));
  }
}

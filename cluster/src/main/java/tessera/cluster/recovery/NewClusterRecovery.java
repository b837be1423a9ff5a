package tessera.cluster.recovery;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.Caller;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message.NodeReport;
import tessera.cluster.group.ClusterOrigin;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.role.NodeContext;
import tessera.cluster.status.ClusterSurvey;
import tessera.index.Refusal.Code;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;

/**
 * One request to found a new cluster from the best log of the nodes that an operator has named.
 *
 * <p>It fences nobody: a group that works unseen keeps the old id, and its data. Its one effect is
 * a compare-and-set of the whole record. Each named node then makes a {@link ClusterSwitch} by
 * itself, and an ordinary takeover follows, which waits for the holder of the best log. On the
 * loop.
 */
public final class NewClusterRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(NewClusterRecovery.class);

  private static final Duration POLL = Duration.ofSeconds(3);
  private static final Duration RECHECK = Duration.ofMillis(250);

  /** How long the new cluster may go with no takeover under way, before the request fails. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final NodeContext context;
  private final LocalNode self;
  private final Coordinator coordinator;
  private final ClusterSurvey survey;
  private final Set<String> names;
  private final Set<String> mayGiveUp;
  private final Caller caller;
  private final CompletableFuture<String> result;
  private final Runnable salvage;

  /**
   * @param salvage takes over the request, in the new cluster, if the best log is damaged
   */
  public NewClusterRecovery(
      NodeContext context,
      ClusterSurvey survey,
      Set<String> names,
      Set<String> mayGiveUp,
      Caller caller,
      CompletableFuture<String> result,
      Runnable salvage) {
    this.context = context;
    this.self = context.self();
    this.coordinator = context.coordination().coordinator();
    this.survey = survey;
    this.names = names;
    this.mayGiveUp = mayGiveUp;
    this.caller = caller;
    this.result = result;
    this.salvage = salvage;
  }

  public void start() {
    coordinator.read(
        read ->
            coordinator.members(
                registered -> {
                  if (read.isEmpty() || registered.isEmpty()) {
                    fail(Code.UNAVAILABLE, "the coordinators did not answer");
                  } else if (read.get().record().clusterId() != self.store().clusterId()) {
                    fail(
                        Code.INVALID_REQUEST,
                        "this node is of cluster %d, and its coordinators hold cluster %d; send the request to a node of that one"
                            .formatted(self.store().clusterId(), read.get().record().clusterId()));
                  } else {
                    poll(read.get(), registered.get());
                  }
                }));
  }

  private void poll(Versioned old, List<Member> registered) {
    context
        .poller()
        .askAll(
            others(Stream.concat(self.everyone(), registered.stream())),
            POLL,
            nodeReports -> polled(old, nodeReports));
  }

  private void polled(Versioned old, Map<Member, NodeReport> nodeReports) {
    Map<Member, NodeReport> named = new LinkedHashMap<>(nodeReports);
    named.keySet().removeIf(node -> !names.contains(node.name()));
    Optional<String> objection = objection(nodeReports, named);
    if (objection.isPresent()) {
      fail(Code.INVALID_REQUEST, objection.get());
    } else if (isTakingOver(nodeReports)) {
      fail(Code.UNAVAILABLE, "another recovery or a takeover has begun");
    } else {
      caller.confirm(
          () -> self.loop().execute(() -> found(old, named)), result::completeExceptionally);
    }
  }

  private Optional<String> objection(
      Map<Member, NodeReport> nodeReports, Map<Member, NodeReport> named) {
    if (survey.workingPrimary(nodeReports).isPresent()
        || (nodeReports.size() > 1
            && context.weigh(NodeReport.witnesses(nodeReports), nodeReports).suffices())) {
      return Optional.of("the cluster is not waiting for any node, so nothing need be given up");
    }
    List<String> answered = namesOf(nodeReports, _ -> true);
    if (names.size() < 2 || !answered.containsAll(names)) {
      return Optional.of(
          "nodes: name two or more that answer. For all that do, give --nodes "
              + String.join(",", answered));
    }

    LogId end = endOf(best(named).getValue());
    List<String> better = namesOf(nodeReports, nodeReport -> endOf(nodeReport).compareTo(end) > 0);
    if (!mayGiveUp.containsAll(better)) {
      return Optional.of(
          "nodes: none of them has the best log. Name %1$s too; or, to go on without those writes, add --give-up %1$s"
              .formatted(String.join(",", better)));
    }
    if (end.equals(LogId.START) && !mayGiveUp.contains(ForcedRecovery.EVERYTHING)) {
      return Optional.of(
          "every named node is empty. Start one that has data, or restore a backup; to go on with no listings, add --give-up "
              + ForcedRecovery.EVERYTHING);
    }
    return Optional.empty();
  }

  private void found(Versioned old, Map<Member, NodeReport> named) {
    ClusterRecord next = successorOf(old.record(), named);
    LOG.warn("An operator founds cluster {} on {}", next.clusterId(), namesOf(named, _ -> true));
    // Whatever the answer, the change may have landed.
    coordinator.compareAndSet(old, next, _ -> awaitPrimary(next.clusterId(), named, self.now()));
  }

  private ClusterRecord successorOf(ClusterRecord old, Map<Member, NodeReport> named) {
    long clusterId = self.newClusterId();
    Epoch known = Collections.max(List.of(self.epoch(), old.roster().epoch()));
    Map.Entry<Member, NodeReport> best = best(named);
    // The old cluster may itself be so new that no log names its ancestors yet.
    Stream<Long> earlier =
        Stream.concat(
            old.ancestors().stream(),
            named.values().stream().flatMap(each -> Stream.ofNullable(each.unloggedAncestor())));
    var origin =
        new ClusterOrigin(
            Stream.concat(earlier, Stream.of(old.clusterId())).distinct().toList(),
            named.keySet().stream().map(ClusterOrigin.Founder::of).toList(),
            endOf(best.getValue()));
    Member holder = best.getKey();
    Roster roster = Roster.restored(known.ofNewCluster(clusterId), holder.name(), holder.diskId());
    return new ClusterRecord(clusterId, old.config(), roster, origin);
  }

  /** A node that is asked under another id reads the record, so the polls also spread the news. */
  private void awaitPrimary(long clusterId, Map<Member, NodeReport> named, long idleSince) {
    if (self.store().clusterId() != clusterId) {
      context.coordination().doubt();
    }
    context
        .poller()
        .askAll(
            others(named.keySet().stream()),
            ClusterSurvey.POLL,
            nodeReports -> review(clusterId, named, nodeReports, idleSince));
  }

  private void review(
      long clusterId,
      Map<Member, NodeReport> named,
      Map<Member, NodeReport> nodeReports,
      long idleSince) {
    boolean moved = self.store().clusterId() == clusterId;
    Optional<Member> primary = survey.workingPrimary(nodeReports);
    Member holder = best(named).getKey();
    NodeReport ofHolder = nodeReports.get(holder);
    if (moved && primary.filter(node -> !node.peer().isEmpty()).isPresent()) {
      result.complete(primary.orElseThrow().name());
    } else if (moved && ofHolder != null && ofHolder.trouble() != null) {
      salvage.run();
    } else if (!self.passed(PATIENCE, idleSince)) {
      long since = moved && isTakingOver(nodeReports) ? self.now() : idleSince;
      self.loop().schedule(RECHECK, () -> awaitPrimary(clusterId, named, since));
    } else if (moved) {
      fail(
          Code.UNAVAILABLE,
          "cluster %d is founded, and goes on once %s and a second node have joined it. If they cannot, repeat the request with other nodes"
              .formatted(clusterId, holder.name()));
    } else {
      fail(
          Code.UNAVAILABLE,
          "the coordinators did not answer, or the cluster has gone on meanwhile; see its status, and try again if it still waits");
    }
  }

  private List<Member> others(Stream<Member> nodes) {
    return nodes.filter(node -> !node.sharesAddressWith(self.member())).distinct().toList();
  }

  private static boolean isTakingOver(Map<Member, NodeReport> nodeReports) {
    return nodeReports.values().stream().anyMatch(nodeReport -> nodeReport.silentNanos() == 0);
  }

  /** Of equal logs this node's is best, since the new cluster will wait for the holder. */
  private Map.Entry<Member, NodeReport> best(Map<Member, NodeReport> nodeReports) {
    return Collections.max(
        nodeReports.entrySet(),
        Comparator.<Map.Entry<Member, NodeReport>, LogId>comparing(entry -> endOf(entry.getValue()))
            .thenComparing(entry -> entry.getValue().trouble() == null)
            .thenComparing(entry -> entry.getKey().equals(self.member())));
  }

  /** A forced recovery that failed adds nothing to a log's worth. */
  private static LogId endOf(NodeReport nodeReport) {
    return nodeReport.beforeOpening();
  }

  private static List<String> namesOf(
      Map<Member, NodeReport> nodeReports, Predicate<NodeReport> chosen) {
    return nodeReports.entrySet().stream()
        .filter(entry -> chosen.test(entry.getValue()))
        .map(entry -> entry.getKey().name())
        .distinct()
        .sorted()
        .toList();
  }

  private void fail(Code code, String why) {
    result.completeExceptionally(code.because(why));
  }
}

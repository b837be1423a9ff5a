package tessera.cluster.recovery;

import static tessera.cluster.recovery.FoundingGroup.namesOf;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.Caller;
import tessera.cluster.api.Role;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.NodeReport;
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
import tessera.store.id.GroupId;
import tessera.store.id.Lineage;
import tessera.store.id.LogId;
import tessera.store.log.SeqJump;

/**
 * One request to found a new cluster from the best log of the nodes that an operator has named.
 *
 * <p>It fences nobody: a group that works unseen keeps the old id, and its data. Its one effect is
 * a compare-and-set of the whole record. Each named node then makes a {@link ClusterSwitch} by
 * itself, and an ordinary takeover follows, which waits for the holder of the best log. With
 * partitions each group has a best log, and the record is that of the primary's group: the others
 * are written before it, where nothing reads them until then. On the loop.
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
                  } else if (read.get().record().clusterId()
                      != self.store().identity().clusterId()) {
                    fail(
                        Code.INVALID_REQUEST,
                        "this node is of cluster %d, and its coordinators hold cluster %d; send the request to a node of that one"
                            .formatted(
                                self.store().identity().clusterId(),
                                read.get().record().clusterId()));
                  } else {
                    readPartitions(read.get(), registered.get());
                  }
                }));
  }

  private void readPartitions(Versioned old, List<Member> registered) {
    GroupId first = old.record().group();
    context
        .coordination()
        .readRosters(
            first.isPartitioned() ? first.partitionGroups() : List.of(),
            partitions -> {
              if (partitions.isEmpty()) {
                fail(Code.UNAVAILABLE, "the coordinators did not answer");
                return;
              }
              Map<GroupId, Roster> rosters = new LinkedHashMap<>();
              rosters.put(first, old.record().roster());
              rosters.putAll(partitions.get());
              poll(old, rosters, registered);
            });
  }

  private void poll(Versioned old, Map<GroupId, Roster> rosters, List<Member> registered) {
    context
        .poller()
        .askAllForRounds(
            others(Stream.concat(self.everyone(), registered.stream())),
            POLL,
            nodeReports ->
                polled(
                    old,
                    nodeReports,
                    rosters.entrySet().stream()
                        .map(each -> groupOf(each.getKey(), each.getValue(), nodeReports))
                        .toList()));
  }

  private FoundingGroup groupOf(GroupId id, Roster recorded, Map<Member, NodeReport> nodeReports) {
    Map<Member, NodeReport> own = new LinkedHashMap<>(nodeReports);
    own.keySet().removeIf(node -> !node.group().equals(id));
    return new FoundingGroup(id, recorded, own, names, self.member());
  }

  private void polled(
      Versioned old, Map<Member, NodeReport> nodeReports, List<FoundingGroup> groups) {
    Optional<String> objection = objection(nodeReports, groups);
    if (objection.isPresent()) {
      fail(Code.INVALID_REQUEST, objection.get());
    } else if (isTakingOver(nodeReports)) {
      fail(Code.UNAVAILABLE, "another recovery or a takeover has begun");
    } else {
      caller.confirm(
          () -> self.loop().execute(() -> foundUnlessOvertaken(old, groups)),
          result::completeExceptionally);
    }
  }

  private boolean needsNoOperator(Map<Member, NodeReport> nodeReports, List<FoundingGroup> groups) {
    if (hasLostItsSource()) {
      return false;
    } else if (self.group().isPartitioned()) {
      return groups.stream().allMatch(FoundingGroup::needsNoOperator);
    }
    return survey.workingPrimary(nodeReports).isPresent()
        || (nodeReports.size() > 1
            && context.weigh(NodeReport.witnesses(nodeReports), nodeReports).suffices());
  }

  /** A follower that has a state, and has not heard from an owner for longer than reads may lag. */
  private boolean hasLostItsSource() {
    return self.follows()
        && self.store().lineage().role() != Lineage.Role.COPYING
        && self.source().workingPrimary().isEmpty()
        && !context.commonSeq().isServing();
  }

  private Optional<String> objection(
      Map<Member, NodeReport> nodeReports, List<FoundingGroup> groups) {
    if (needsNoOperator(nodeReports, groups)) {
      return Optional.of("the cluster is not waiting for any node, so nothing need be given up");
    }
    List<String> answered = namesOf(nodeReports, _ -> true);
    Optional<FoundingGroup> small =
        groups.stream().filter(group -> namesOf(group.named(), _ -> true).size() < 2).findFirst();
    if (small.isPresent() || !answered.containsAll(names)) {
      String where =
          small
              .filter(_ -> self.group().isPartitioned())
              .map(group -> " and run this release, in every group; " + group.id() + " has fewer")
              .orElse("");
      return Optional.of(
          "nodes: name two or more that answer%s. For all that do, give --nodes %s"
              .formatted(where, String.join(",", answered)));
    }

    List<String> better = groups.stream().flatMap(group -> group.better().stream()).toList();
    if (!mayGiveUp.containsAll(better)) {
      return Optional.of(
          "nodes: none of them has the best log. Name %1$s too; or, to go on without those writes, add --give-up %1$s"
              .formatted(String.join(",", better)));
    }
    if (groups.stream().allMatch(group -> group.end().equals(LogId.START))
        && !mayGiveUp.contains(ForcedRecovery.EVERYTHING)) {
      return Optional.of(
          "every named node is empty. Start one that has data, or restore a backup; to go on with no listings, add --give-up "
              + ForcedRecovery.EVERYTHING);
    }
    return self.group().isPartitioned()
        ? new GroupLosses(groups, mayGiveUp).objection()
        : Optional.empty();
  }

  /**
   * A poll takes seconds if a node is silent, and the compare-and-set guards only the primary's
   * group. A partition that has had a takeover meanwhile may have another best log.
   */
  private void foundUnlessOvertaken(Versioned old, List<FoundingGroup> groups) {
    List<FoundingGroup> partitions = groups.subList(1, groups.size());
    context
        .coordination()
        .readRosters(
            partitions.stream().map(FoundingGroup::id).toList(),
            rosters -> {
              if (rosters.isPresent()
                  && partitions.stream().allMatch(each -> each.hasEpochAsIn(rosters.get()))) {
                found(old, groups);
              } else {
                fail(Code.UNAVAILABLE, "the coordinators did not answer, or a takeover has begun");
              }
            });
  }

  private void found(Versioned old, List<FoundingGroup> groups) {
    List<ClusterRecord> records = successorsOf(old.record(), groups);
    ClusterRecord next = records.getFirst();
    LOG.warn(
        "An operator founds cluster {} on {}", next.clusterId(), namesOf(named(groups), _ -> true));
    // Whatever the answer, the change may have landed.
    create(
        records.subList(1, records.size()),
        () ->
            coordinator.compareAndSet(
                old, next, _ -> awaitPrimary(next.clusterId(), groups, self.now())));
  }

  private void create(List<ClusterRecord> partitions, Runnable then) {
    if (partitions.isEmpty()) {
      then.run();
      return;
    }
    coordinator.create(
        partitions.getFirst(),
        created -> {
          if (created) {
            create(partitions.subList(1, partitions.size()), then);
          } else {
            fail(Code.UNAVAILABLE, "the coordinators did not answer");
          }
        });
  }

  private List<ClusterRecord> successorsOf(ClusterRecord old, List<FoundingGroup> groups) {
    long clusterId = self.newClusterId();
    Epoch newest =
        Stream.concat(
                Stream.of(self.epoch()),
                groups.stream()
                    .flatMap(each -> Stream.of(each.newestEpoch(), each.newestRoundEpoch())))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    // A partition may yet be claimed in doubt, and its nodes can move only to a later epoch.
    Epoch epoch =
        (self.group().isPartitioned() ? SeqJump.forcedAfter(newest) : newest)
            .ofNewCluster(clusterId);
    // The old cluster may itself be so new that no log names its ancestors yet.
    Stream<Long> earlier =
        Stream.concat(
            old.ancestors().stream(),
            named(groups).values().stream()
                .flatMap(each -> Stream.ofNullable(each.unloggedAncestor())));
    // Only a log says whose history it has, and this node's may be empty or old.
    Stream<Long> histories =
        named(groups).values().stream()
            .map(each -> Objects.requireNonNullElse(each.historyId(), self.store().historyId()));
    List<Long> ancestors =
        Stream.concat(
                Stream.concat(earlier, histories).filter(id -> id != old.clusterId()),
                Stream.of(old.clusterId()))
            .distinct()
            .toList();
    List<GroupId> givenUp = new GroupLosses(groups, mayGiveUp).givenUp();
    List<ClusterRecord> records = new ArrayList<>();
    for (FoundingGroup group : groups) {
      Roster replaced = group.id().ordersWrites() ? null : group.recorded();
      ClusterOrigin.Founding founding =
          group.id().isPartitioned() ? new ClusterOrigin.Founding(epoch, givenUp, replaced) : null;
      var origin =
          new ClusterOrigin(
              ancestors,
              group.named().keySet().stream().map(ClusterOrigin.Founder::of).toList(),
              group.end(),
              founding);
      Map.Entry<Member, NodeReport> best = group.best();
      Member holder = best.getKey();
      Roster roster = Roster.restored(epoch, holder.name(), holder.diskId());
      records.add(new ClusterRecord(clusterId, old.config(), roster, origin, group.id()));
    }
    return records;
  }

  /** A node that is asked under another id reads the record, so the polls also spread the news. */
  private void awaitPrimary(long clusterId, List<FoundingGroup> groups, long idleSince) {
    if (self.store().identity().clusterId() != clusterId) {
      context.coordination().doubt();
    }
    context
        .poller()
        .askAll(
            others(named(groups).keySet().stream()),
            ClusterSurvey.POLL,
            nodeReports -> review(clusterId, groups, nodeReports, idleSince));
  }

  private void review(
      long clusterId,
      List<FoundingGroup> groups,
      Map<Member, NodeReport> nodeReports,
      long idleSince) {
    boolean moved = self.store().identity().clusterId() == clusterId;
    Optional<Member> primary = workingPrimary(nodeReports);
    List<Member> holders = groups.stream().map(group -> group.best().getKey()).toList();
    NodeReport ofHolder = nodeReports.get(holders.getFirst());
    if (moved && primary.filter(node -> !node.peer().isEmpty()).isPresent()) {
      result.complete(primary.orElseThrow().name());
    } else if (moved && holders.size() == 1 && ofHolder != null && ofHolder.trouble() != null) {
      salvage.run();
    } else if (!self.passed(PATIENCE, idleSince)) {
      long since = moved && isTakingOver(nodeReports) ? self.now() : idleSince;
      self.loop().schedule(RECHECK, () -> awaitPrimary(clusterId, groups, since));
    } else if (moved) {
      String awaited = holders.stream().map(Member::name).collect(Collectors.joining(", "));
      fail(
          Code.UNAVAILABLE,
          "cluster %d is founded, and goes on once %s and a second node%s have joined it. If they cannot, repeat the request with other nodes"
              .formatted(clusterId, awaited, holders.size() == 1 ? "" : " of each group"));
    } else {
      fail(
          Code.UNAVAILABLE,
          "the coordinators did not answer, or the cluster has gone on meanwhile; see its status, and try again if it still waits");
    }
  }

  /** With partitions, one serves only once every group is aligned. */
  private Optional<Member> workingPrimary(Map<Member, NodeReport> nodeReports) {
    if (!self.group().isPartitioned()) {
      return survey.workingPrimary(nodeReports);
    }
    return nodeReports.entrySet().stream()
        .filter(entry -> entry.getValue().role() == Role.PRIMARY && entry.getValue().serving())
        .map(Map.Entry::getKey)
        .filter(node -> node.group().ordersWrites())
        .findAny();
  }

  private List<Member> others(Stream<Member> nodes) {
    return nodes.filter(node -> !node.sharesAddressWith(self.member())).distinct().toList();
  }

  /** A candidate that the partitions keep waiting is not. */
  private static boolean isTakingOver(Map<Member, NodeReport> nodeReports) {
    return nodeReports.values().stream()
        .anyMatch(
            each ->
                each.silentNanos() == 0
                    && each.role() != Role.PRIMARY
                    && each.health().hardship() == null);
  }

  private static Map<Member, NodeReport> named(List<FoundingGroup> groups) {
    Map<Member, NodeReport> named = new LinkedHashMap<>();
    groups.forEach(group -> named.putAll(group.named()));
    return named;
  }

  private void fail(Code code, String why) {
    result.completeExceptionally(code.because(why));
  }
}

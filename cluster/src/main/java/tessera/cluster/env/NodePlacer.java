package tessera.cluster.env;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Placements;
import tessera.cluster.group.Roster;
import tessera.store.StoreIdentity;
import tessera.store.id.GroupId;

/** Finds a node its group: that of its disk, its operator's choice, or where it is needed most. */
public final class NodePlacer {
  private static final Logger LOG = LoggerFactory.getLogger(NodePlacer.class);

  /** Nodes that start together are placed together, once no other has come for this long. */
  private static final Duration QUIET = Duration.ofSeconds(3);

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);

  private static final Duration KEEP = Duration.ofSeconds(3);

  /** All the nodes together look at their places less than ten times a second. */
  private static final Duration KEEP_PER_NODE = Duration.ofMillis(100);

  private final LocalNode self;
  private final Coordinator coordinator;
  private final IntervalTimer keeping;
  private Placements seen = Placements.NONE;
  private long firstSeenAt;
  private long changedAt;

  NodePlacer(LocalNode self, Coordinator coordinator) {
    this.self = self;
    this.coordinator = coordinator;
    this.keeping = new IntervalTimer(self, KEEP);
  }

  /** Throws if the disk has joined another group than the operator has chosen. */
  public static void requireAgreement(NodeSettings settings, StoreIdentity identity) {
    GroupId ofDisk = identity.groupId();
    int chosen = settings.partition().orElse(ofDisk.partition());
    if (identity.clusterId() != 0 && chosen != ofDisk.partition()) {
      throw new IllegalArgumentException(
          "the data directory belongs to %s, and not to %s; leave out --partition, or use an empty directory"
              .formatted(ofDisk, describe(chosen)));
    }
  }

  /** One try. It gives nothing if it must be repeated, or if the node has been stood aside. */
  void place(ClusterRecord cluster, Consumer<Optional<GroupId>> done) {
    int partitions = cluster.group().partitions();
    OptionalInt chosen =
        self.store().identity().clusterId() == 0
            ? self.chosenPartition()
            : OptionalInt.of(self.group().partition());
    Optional<GroupId> wanted =
        GroupId.primaryOf(partitions).allGroups().stream()
            .filter(group -> chosen.equals(OptionalInt.of(group.partition())))
            .findAny();
    if (chosen.isPresent() && wanted.isEmpty()) {
      self.cannotRead(
          "it was started for %s, but the cluster has only %s"
              .formatted(
                  describe(chosen.getAsInt()),
                  partitions == 1 ? "partition 0" : "partitions 0 to " + (partitions - 1)));
      done.accept(Optional.empty());
    } else if (partitions == 1) {
      done.accept(Optional.of(GroupId.SOLE));
    } else {
      var entry = new Placements.Entry(self.name(), self.member().zone(), wanted.orElse(null));
      Consumer<UnaryOperator<Placements>> enterAnd =
          change ->
              coordinator.place(
                  found -> change.apply(found.with(entry)),
                  result -> done.accept(result.flatMap(placements -> groupIn(placements, wanted))));
      if (wanted.isEmpty() && hasWaited()) {
        glanceAtRosters(
            cluster, new HashMap<>(), rosters -> enterAnd.accept(placing(partitions, rosters)));
      } else {
        enterAnd.accept(UnaryOperator.identity());
      }
    }
  }

  /** Once the node has joined: enters its place again if the coordinators have lost it. */
  void keepPlace() {
    if (!self.group().isPartitioned() || !keeping.isDue()) {
      return;
    }
    keeping.postpone(KEEP.plus(KEEP_PER_NODE.multipliedBy(self.directory().registeredNodes())));
    var entry = new Placements.Entry(self.name(), self.member().zone(), self.group());
    coordinator.glance(
        self.store().identity().clusterId(),
        self.group().primaryGroup(),
        read ->
            read.map(Versioned::record)
                .filter(record -> record.clusterId() == self.store().identity().clusterId())
                .filter(record -> record.group().equals(self.group().primaryGroup()))
                .ifPresent(_ -> coordinator.place(found -> found.with(entry), _ -> {})));
  }

  /** One by one, so that each has its full time. It stops at the first that cannot be read. */
  private void glanceAtRosters(
      ClusterRecord cluster, Map<GroupId, Roster> found, Consumer<Map<GroupId, Roster>> done) {
    List<GroupId> groups = cluster.group().allGroups();
    GroupId next = groups.get(found.size());
    coordinator.glance(
        cluster.clusterId(),
        next,
        read -> {
          read.ifPresent(each -> found.put(next, each.record().roster()));
          if (read.isPresent() && found.size() < groups.size()) {
            glanceAtRosters(cluster, found, done);
          } else {
            done.accept(found);
          }
        });
  }

  /** The places were lost with the records, so the other nodes get time to enter theirs again. */
  private UnaryOperator<Placements> placing(int partitions, Map<GroupId, Roster> rosters) {
    if (rosters.size() <= partitions
        || (rosters.values().stream().anyMatch(Roster::isLost)
            && !self.passed(LONGEST_WAIT, firstSeenAt))) {
      return UnaryOperator.identity();
    }
    Map<String, GroupId> listed = new HashMap<>();
    rosters.forEach(
        (group, roster) -> roster.members().forEach(member -> listed.put(member.name(), group)));
    return found -> found.withAllPlaced(partitions, listed);
  }

  private boolean hasWaited() {
    return !seen.equals(Placements.NONE)
        && (self.passed(QUIET, changedAt) || self.passed(LONGEST_WAIT, firstSeenAt));
  }

  private Optional<GroupId> groupIn(Placements placements, Optional<GroupId> wanted) {
    Optional<GroupId> given = placements.groupOf(self.name());
    if (seen.equals(Placements.NONE) && given.isEmpty()) {
      LOG.info("Waiting a few seconds for other new nodes, to be placed together with them");
      firstSeenAt = self.now();
    }
    if (!placements.equals(seen)) {
      changedAt = self.now();
      seen = placements;
    }
    if (given.isPresent() && wanted.isPresent() && !given.equals(wanted)) {
      self.cannotRead(
          "the name %s belongs to %s, but its %s is of %s; to move it, stop it, run 'tessera remove %s', and start it again"
              .formatted(
                  self.name(),
                  given.get(),
                  self.store().identity().clusterId() == 0 ? "--partition" : "data directory",
                  wanted.get(),
                  self.name()));
      return Optional.empty();
    }
    return given;
  }

  private static String describe(int partition) {
    return partition == GroupId.NO_PARTITION ? "the primary's group" : "partition " + partition;
  }
}

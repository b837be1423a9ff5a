package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.RoundMessage;
import tessera.cluster.group.ClusterOrigin;
import tessera.cluster.group.Member;
import tessera.store.id.GroupId;
import tessera.store.manifest.RoundReader;
import tessera.store.round.Alignment;
import tessera.store.round.Round;
import tessera.store.round.RoundHistory;
import tessera.store.round.RoundsEnd;
import tessera.store.round.SharedState;
import tessera.store.write.StoreWriter;

/**
 * The primary's first job in a new cluster with partitions: it brings every group to one state, by
 * an {@link Alignment}. It delivers the rounds that are due, commits that state in its own group,
 * and then has each builder commit it. No round is logged until then, so a successor can go on from
 * any point.
 */
final class GroupAligner {
  private static final String ASKING =
      "it waits for a builder and a standby of %s, to align it with the new cluster";

  private final LocalNode self;
  private final ClusterOrigin origin;
  private final IntervalTimer polling;
  private final Map<GroupId, RoundMessage.Standing> standings = new HashMap<>();
  private final long id;
  private Optional<String> obstacle = Optional.of("it is aligning the groups of the new cluster");

  GroupAligner(LocalNode self, ClusterOrigin origin) {
    this.self = self;
    this.origin = origin;
    this.polling = new IntervalTimer(self, Duration.ofMillis(250));
    this.id = self.nextId();
  }

  /** Empty once it is done. */
  Optional<String> obstacle() {
    return obstacle;
  }

  void tick(StoreWriter writer) {
    if (obstacle.isPresent() && polling.isDue()) {
      obstacle = advance(writer);
      partitions().forEach(group -> send(group, new RoundMessage.AskStanding(id)));
    }
  }

  void onStanding(Member builder, RoundMessage.Standing standing) {
    if (standing.id() == id) {
      standings.put(builder.group(), standing);
    }
  }

  private Optional<String> advance(StoreWriter writer) {
    Optional<GroupId> unheard =
        partitions().filter(group -> !standings.containsKey(group)).findFirst();
    if (unheard.isPresent()) {
      return unheard.map(ASKING::formatted);
    }
    RoundReader reader = self.store().rounds().reader();
    SharedState own = reader.sharedState();
    standings.put(self.group(), new RoundMessage.Standing(id, reader.committed(), own));
    return isAligned(own) ? alignPartitions(own, reader.committed()) : alignOwnGroup(writer);
  }

  private Optional<String> alignOwnGroup(StoreWriter writer) {
    Map<GroupId, RoundHistory> histories = new LinkedHashMap<>();
    self.group().allGroups().forEach(group -> histories.put(group, of(group).rounds()));
    var alignment = new Alignment(histories);
    SharedState best = of(alignment.furthest()).state();
    Optional<GroupId> lossy =
        isAligned(best)
            ? Optional.of(self.group())
            : alignment.withLosses().stream().filter(group -> !origin.mayLose(group)).findFirst();
    if (lossy.isPresent()) {
      return lossy.map(GroupAligner::describeLoss);
    }
    List<GroupId> behind = partitions().filter(group -> !alignment.dueTo(group).isEmpty()).toList();
    behind.forEach(group -> deliver(group, alignment.dueTo(group)));
    if (behind.isEmpty()) {
      writer.align(alignment.firstState(best, origin.ancestors()));
    }
    return behind.stream().findFirst().map(ASKING::formatted).or(() -> obstacle);
  }

  private Optional<String> alignPartitions(SharedState own, RoundHistory rounds) {
    Optional<String> awaited = Optional.empty();
    for (GroupId group : partitions().toList()) {
      boolean isAligned = isAligned(of(group).state());
      RoundsEnd end = of(group).rounds().end();
      boolean isLevel = end.round() == own.round() && rounds.has(end);
      if (!isLevel && (isAligned || !origin.mayLose(group))) {
        return Optional.of(describeLoss(isAligned ? self.group() : group));
      }
      if (!isAligned) {
        send(group, new RoundMessage.Align(own));
        awaited = Optional.of(group).map(ASKING::formatted);
      }
    }
    return awaited;
  }

  private static String describeLoss(GroupId group) {
    return group
        + " has lost writes since the cluster was founded. Bring back a node that has them, or repeat `tessera recover --new-cluster`";
  }

  private boolean isAligned(SharedState state) {
    return state.ancestorIds().containsAll(origin.ancestors());
  }

  private RoundMessage.Standing of(GroupId group) {
    return Objects.requireNonNull(standings.get(group));
  }

  private Stream<GroupId> partitions() {
    return self.group().partitionGroups().stream();
  }

  private void deliver(GroupId group, List<Round> rounds) {
    self.directory()
        .leader(group)
        .ifPresent(builder -> send(group, new RoundMessage.Deliver(rounds, builder.epoch())));
  }

  private void send(GroupId group, Message message) {
    self.directory().leader(group).ifPresent(builder -> self.send(builder.member(), message));
  }
}

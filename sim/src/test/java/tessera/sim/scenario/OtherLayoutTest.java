package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.api.ReadConsistency;
import tessera.index.Refusal;
import tessera.index.listing.Partitioner;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.probe.Mirror;
import tessera.store.config.ConfigChange;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** A follower with more or fewer partitions has each listing once, and can take over. */
@ParameterizedClass(name = "{0} to {1}")
@CsvSource({"1, 3", "2, 1", "2, 4", "4, 2"})
class OtherLayoutTest extends FollowerScenario {
  private static final int IDS = 120;

  @Parameter(1)
  int followers = 3;

  private final Random random = new Random(1);
  private final Set<String> present = new TreeSet<>(Set.of("first"));

  @Test
  void itCopiesAndFollowsAndTakesOver() {
    start(Layout.of(2).withPartitions(partitions));
    churn(ofSeconds(3));
    startFollower(cluster.layout().withPartitions(followers));
    churn(ofSeconds(4));
    WriteOutcome keyed = cluster.await(cluster.put(p, W));
    present.add(W);
    Token before = churn(ofSeconds(1));
    assertHasJustThoseListings(follower);

    promote();
    Token after = churn(ofSeconds(4));

    assertHasJustThoseListings(cluster);
    assertThat(cluster.await(cluster.put(cluster.primary(), W))).isEqualTo(keyed);
    for (Machine node : cluster.machines()) {
      assertThat(refusalOf(node, after(before))).isEmpty();
      assertThat(refusalOf(node, after(after))).isEmpty();
    }
    assertThat(cluster.await(cluster.put(p, "passed-on"))).isInstanceOf(WriteOutcome.Saved.class);
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(this::promote)
        .withMessageContaining("make a new follower");
  }

  @Test
  void aSnapshotThatIsInUseOutlastsTheMove() {
    start(Layout.of(2).withPartitions(partitions));
    startFollower(cluster.layout().withPartitions(followers));
    Token used = churn(ofSeconds(1));
    Machine reader = s1;
    try (Snapshot _ =
        cluster.read(
            reader,
            new ReadConsistency(List.of(used), OptionalLong.of(used.seq()), false, ofSeconds(1)))) {
      churn(ofSeconds(1));
      promote();
      cluster.await("the old cluster hears no vouch", () -> !reader.isServing());

      assertThat(refusalOf(reader, at(used))).as("a read of the old snapshot").isEmpty();
      assertThat(refusalOf(reader, after(used))).contains(Refusal.Code.LAGGING);
    }
  }

  @Test
  void theOldClusterIsForcedOnlyIfItsHeirIsGivenUp() {
    start(Layout.of(2).withPartitions(partitions));
    startFollower(cluster.layout().withPartitions(followers));
    promote();
    cluster.save(W);
    OptionalLong heir = OptionalLong.of(cluster.primary().store().identity().clusterId());
    cluster.expectForcedPromotion();
    var cut = drop(link);
    cluster.runFor(ofSeconds(2));

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> ask(follower, PromotionTerms.ACCEPT_DATA_LOSS))
        .withMessageContaining("--give-up " + heir.getAsLong());

    var named = p.call(node -> node.promote(PromotionTerms.ACCEPT_DATA_LOSS, heir));
    cluster.runFor(ofSeconds(1));
    cut.lift();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(named))
        .withMessageContaining("no longer copies");

    drop(link);
    cluster.runFor(ofSeconds(3));
    cluster.await(p.call(node -> node.promote(PromotionTerms.ACCEPT_DATA_LOSS, heir)));
  }

  @Test
  void itCopiesAgainAfterALongCutAndARestart() {
    start(Layout.of(2).withPartitions(partitions));
    startFollower(cluster.layout().withPartitions(followers));
    churn(ofSeconds(1));
    drop(link);
    churn(ofSeconds(12));
    cluster.heal();
    churn(ofSeconds(2));

    follower.machines().forEach(Machine::restart);
    churn(ofSeconds(2));

    assertHasJustThoseListings(follower);
  }

  /** Puts, patches and deletes a few ids. */
  private Token churn(Duration time) {
    Token last;
    long end = world.nanos() + time.toNanos();
    do {
      String body =
          random
              .ints(0, IDS)
              .distinct()
              .limit(40)
              .mapToObj(this::line)
              .collect(Collectors.joining("\n"));
      WriteOutcome outcome =
          cluster.await(cluster.primary().call(node -> node.write(body.getBytes(UTF_8), null)));
      assertThat(outcome).isInstanceOf(WriteOutcome.Saved.class);
      last = ((WriteOutcome.Saved) outcome).token();
      cluster.runFor(Duration.ofMillis(150));
    } while (world.nanos() < end);
    return last;
  }

  private String line(int number) {
    String id = "id" + number;
    int kind = random.nextInt(4);
    if (kind == 0) {
      present.remove(id);
      return "{\"delete\":{\"id\":\"%s\"}}".formatted(id);
    } else if (kind == 1) {
      return "{\"patch\":{\"id\":\"%s\",\"stock\":%d}}".formatted(id, random.nextInt(9));
    }
    present.add(id);
    return "{\"put\":{\"id\":\"%s\",\"title\":\"kettle %d\"}}".formatted(id, random.nextLong());
  }

  private void assertHasJustThoseListings(Cluster side) {
    long seq = cluster.primary().store().snapshots().newestSeq();
    side.await("it has seq " + seq, () -> side.isHealthy() && seqOf(side.primary()) >= seq);
    assertThat(listings(side)).as("its listings").isEqualTo(present.size());
    int count = side.layout().partitions();
    assertThat(present)
        .allMatch(
            id -> side.holds(side.partition(Partitioner.partitionOf(id, count)).leader(), id));
  }

  @Test
  void itTakesOverByForce() {
    start(Layout.of(2).withPartitions(partitions));
    startFollower(cluster.layout().withPartitions(followers));
    Token kept = churn(ofSeconds(1));
    assertHasJustThoseListings(follower);
    drop(link);
    Token lost = saveBatch();

    force();
    churn(ofSeconds(1));

    assertHasJustThoseListings(cluster);
    for (Machine node : cluster.machines()) {
      assertThat(refusalOf(node, after(kept))).isEmpty();
      assertThat(refusalOf(node, after(lost))).contains(Refusal.Code.WRITE_LOST);
    }
  }

  @Test
  void positionsInTheFeedOfChangesStayGood() {
    start(Layout.of(2).withPartitions(partitions));
    cluster.await(p.call(node -> node.reconfigure(ConfigChange.SetLimits.ofKeptChanges(1 << 20))));
    churn(ofMillis(500));
    List<Mirror> positions = new ArrayList<>(List.of(exportAll()));
    churn(ofMillis(300));
    startFollower(cluster.layout().withPartitions(followers));
    positions.add(exportAll());
    churn(ofSeconds(3));
    positions.add(exportAll());
    churn(ofMillis(300));
    cluster.runFor(ofSeconds(3));

    promote();
    cluster.machines().forEach(Machine::restart);
    cluster.awaitHealthy();
    churn(ofMillis(300));
    cluster.runFor(ofSeconds(3));

    for (int partition = 0; partition < followers; partition++) {
      SimulatedGroup group = cluster.partition(partition);
      try (Snapshot newest = group.leader().store().snapshots().newest()) {
        for (Mirror from : positions) {
          assertThat(from.shareOf(group.id()).checkChangesUpTo(newest, group.id())).isNotEmpty();
        }
      }
    }
  }

  private Mirror exportAll() {
    cluster.awaitHealthy();
    Map<String, JsonNode> listings = new HashMap<>();
    for (int partition = 0; partition < partitions; partition++) {
      try (Snapshot newest = cluster.partition(partition).leader().store().snapshots().newest()) {
        listings.putAll(Mirror.of(newest, Json.object()).listings());
      }
    }
    return new Mirror(Json.object(), p.store().snapshots().newestToken().orElseThrow(), listings);
  }
}

package tessera.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.env.LogMessage;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.id.Lineage;
import tessera.store.id.Token;

/** Whenever a follower is stopped, all its groups have one whole state of the source. */
@ParameterizedClass(name = "partitions: {0}")
@ValueSource(ints = {1, 2})
class FollowerCopyTest extends FollowerScenario {
  @Test
  void aFollowerThatHasLostItsSourceCanGoOnAsANewCluster() {
    startBoth();
    Token kept = saveBatch();
    assertLevel();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(this::foundOnTheFollower)
        .withMessageContaining("not waiting");
    long listings = listings(follower);
    drop(link.and(sentTo(follower.partition(0).machines().toArray(Machine[]::new))));
    Token lost = saveBatch();
    cluster.machines().forEach(Machine::kill);
    cluster.runFor(A_WHILE);
    follower.leaveFaultModel();

    foundOnTheFollower();

    swap();
    assertThat(listings(cluster)).isEqualTo(listings);
    timeToSave(cluster.primary(), W);
    assertThat(saveBatch().clusterId()).isNotEqualTo(kept.clusterId());
    assertThat(refusalOf(cluster.primary(), after(kept))).isEmpty();
    assertThat(refusalOf(cluster.primary(), after(lost))).contains(Code.WRITE_LOST);
  }

  @Test
  void noNodeServesBeforeItHasACopyEvenOfAnEmptySource() {
    cluster = Cluster.running(world, Layout.of(3).withPartitions(partitions));
    follower = cluster.newFollower(cluster.layout());
    var cut = drop(Cluster.around(follower.machines().toArray(Machine[]::new)));
    follower.machines().forEach(Machine::start);
    cluster.runFor(Duration.ofSeconds(5));
    var log =
        drop(sentTo(follower.standbys().getFirst()).and(Cluster.carrying(LogMessage.Append.class)));
    cut.lift();

    assertThat(
            world.runUntil(
                () -> follower.running().stream().anyMatch(FollowerCopyTest::servesWithoutACopy),
                Duration.ofSeconds(8)))
        .isFalse();
    log.lift();
    follower.awaitHealthy();
  }

  private static boolean servesWithoutACopy(Machine node) {
    return node.isServing() && node.store().lineage().role() == Lineage.Role.COPYING;
  }

  private void foundOnTheFollower() {
    Set<String> names = follower.machines().stream().map(Machine::name).collect(Collectors.toSet());
    follower.await(follower.primary().call(node -> node.foundCluster(names, Set.of())));
  }
}

package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.store.config.Formats;

/** A follower copies its source's formats, so they rise only once it reads them too. */
class FollowerUpgradeTest extends FollowerScenario {
  @Test
  void theFormatsWaitForTheFollowersLastNode() {
    startBothAndUpgradeTheSource();
    follower.machines().stream().skip(1).forEach(node -> upgrade(follower, node));

    cluster.runFor(ofSeconds(90));
    assertThat(hasRisen(cluster)).as("whether the formats have risen").isFalse();

    upgrade(follower, follower.machines().getFirst());
    cluster.runFor(ofSeconds(40));
    follower.await("the follower's formats rise", () -> hasRisen(follower));
  }

  @Test
  void aFollowerThatIsGoneCanBeRemovedBeforeTheyRise() {
    startBothAndUpgradeTheSource();
    long id = follower.primary().store().identity().clusterId();
    follower.machines().forEach(Machine::cutPower);
    cluster.runFor(ofSeconds(15));

    cluster.await(cluster.standbys().getFirst().call(node -> node.removeCluster(id)));

    cluster.runFor(ofSeconds(30));
    cluster.await("the formats rise", () -> hasRisen(cluster));
  }

  private void startBothAndUpgradeTheSource() {
    startOnThePreviousRelease(3);
    follower = cluster.newFollower(cluster.layout());
    follower.machines().forEach(node -> node.install(Formats.Range.PREVIOUS_RELEASE));
    follower.machines().forEach(Machine::start);
    assertLevel();
    cluster.runFor(ofSeconds(2));
    cluster.machines().forEach(node -> upgrade(cluster, node));
  }

  private static void upgrade(Cluster side, Machine node) {
    node.kill();
    node.install(Formats.Range.THIS_RELEASE);
    node.start();
    side.awaitHealthy();
  }

  private static boolean hasRisen(Cluster side) {
    return side.primary().store().config().orElseThrow().formats().hasLog(Formats.LOG);
  }
}

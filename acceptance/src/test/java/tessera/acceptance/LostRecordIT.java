package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.PATIENCE;
import static tessera.acceptance.TwoSites.COORDINATOR;
import static tessera.acceptance.TwoSites.Site.NEAR;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;

/** The coordinator comes back empty or with an old directory, and stale or empty nodes meet. */
class LostRecordIT {
  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private TwoSites sites;
  private Release release;
  private String clusterId;

  @BeforeEach
  void open() throws IOException {
    sites = new TwoSites(directory);
  }

  private void start(Release first) throws Exception {
    release = first;
    clusterId = sites.init(release);
    for (int node : List.of(1, 2, 3)) {
      sites.start(NEAR, node, release, List.of());
    }
    sites.awaitHealth(1, 2, 3);
    sites.save(1, "first");
    assertThat(sites.ids(3)).containsExactly("first");
  }

  @AfterEach
  void stop() throws IOException {
    sites.close();
  }

  @Test
  void aStaleNodeDoesNotRepairARecordThatHasGoneBack() throws Exception {
    start(Release.THIS);
    Path data = sites.server(COORDINATOR).data();
    Path early = directory.resolve("early");
    sites.server(COORDINATOR).pause();
    assertThat(new ProcessBuilder("cp", "-a", data.toString(), early.toString()).start().waitFor())
        .isZero();
    sites.server(COORDINATOR).resume();
    leaveAStalePrimaryAndOneCurrentReplica(5);
    Files.move(early, data);

    sites.startCoordinator();
    sites.start(NEAR, 1, 2, 3, 4);

    sites.assertNobodyLeads(1, 2, 3, 4);
    assertOnlyANewClusterGoesOnFrom(5, "first", "last");
  }

  @Test
  void aGroupThatAnEarlierReleaseMayHavePassedUnfencedDoesNotGoOn() throws Exception {
    start(Release.of(Release.THIRD));
    sites.kill(COORDINATOR, 1, 2, 3);
    sites.lose(COORDINATOR);

    sites.init(Release.THIS, "--cluster-id", clusterId);
    sites.start(NEAR, 1, 2, 3);

    sites.assertNobodyLeads(1, 2, 3);
    sites.kill(1);
    assertOnlyANewClusterGoesOnFrom(1, "first");
  }

  @Test
  void emptyNodesBeginNoHistoryAfterAnEarlierReleasesInit() throws Exception {
    Release earlier = Release.of(Release.SECOND);
    start(Release.THIS);
    sites.kill(COORDINATOR, 1, 2, 3);
    sites.lose(COORDINATOR, 1, 2);

    sites.init(earlier, "--cluster-id", clusterId);
    sites.start(NEAR, 1, 2);

    sites.assertNobodyLeads(1, 2);
    assertOnlyANewClusterGoesOnFrom(3, "first");
  }

  @Test
  void aStaleNodeOfAnEarlierReleaseIsNotFollowed() throws Exception {
    start(Release.of(Release.SECOND));
    leaveAStalePrimaryAndOneCurrentReplica(4);

    sites.init(Release.THIS, "--cluster-id", clusterId);
    sites.start(NEAR, 1, release, List.of());
    sites.start(NEAR, 2, 3);
    sites.assertNobodyLeads(2, 3);
    sites.kill(1);
    sites.start(NEAR, 1);

    sites.assertNobodyLeads(1, 2, 3);
    assertOnlyANewClusterGoesOnFrom(4, "first", "last");
  }

  /** The replica joins a group that is full, so the stale primary has no cause to wait for it. */
  private void leaveAStalePrimaryAndOneCurrentReplica(int replica) throws Exception {
    for (int successor : List.of(2, 3, 1)) {
      sites.handOver(successor);
      sites.awaitHealth(1, 2, 3);
    }
    for (int node = 4; node <= replica; node++) {
      int standbys = node - 2;
      Await.until(standbys + " standbys", PATIENCE, () -> standbys() == standbys);
      sites.start(NEAR, node, release, List.of());
      sites.awaitHealth(IntStream.rangeClosed(1, node).toArray());
    }
    sites.save(1, "first");
    sites.kill(1);
    sites.save(2, "last");
    assertThat(sites.ids(replica)).contains("last");
    sites.lose(COORDINATOR);
    sites.kill(IntStream.rangeClosed(2, replica).toArray());
    sites.lose(IntStream.range(2, replica).toArray());
  }

  private long standbys() {
    return sites.view(1).findValuesAsString("role").stream().filter("standby"::equals).count();
  }

  private void assertOnlyANewClusterGoesOnFrom(int survivor, String... ids) throws Exception {
    sites.start(NEAR, survivor);
    sites.awaitMeeting(survivor, 2);
    assertThat(sites.recover(1, survivor)).contains("recover --new-cluster");

    sites.recover(0, survivor, "--new-cluster", "--nodes=n2," + TwoSites.name(survivor));

    assertThat(sites.ids(2)).containsExactlyInAnyOrder(ids);
  }
}

package tessera.acceptance;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.TwoSites.COORDINATOR;
import static tessera.acceptance.TwoSites.Site.FAR;
import static tessera.acceptance.TwoSites.Site.NEAR;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.acceptance.TwoSites.Site;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.faults.Clocks;

/** A primary that only looks stopped, or only seems to have slept. */
class LeaseIT {
  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private TwoSites sites;

  @BeforeEach
  void open() throws IOException {
    sites = new TwoSites(directory);
  }

  private void start(Site ofPrimaryAndAStandby) throws Exception {
    sites.init(Release.THIS);
    sites.start(ofPrimaryAndAStandby, 1, 2);
    sites.start(NEAR, 3);
    sites.awaitHealth(1, 2, 3);
    sites.handOver(1);
    sites.awaitHealth(1, 2, 3);
    sites.save(1, "before");
    assertThat(sites.ids(3)).containsExactly("before");
  }

  @AfterEach
  void stop() throws IOException {
    sites.close();
  }

  @Test
  void aPairBehindACutTakesNoWriteOnceItIsPassed() throws Exception {
    start(FAR);
    sites.cut();
    sites.start(NEAR, 4);
    Thread.sleep(ofSeconds(18));
    assertThat(sites.ids(1)).as("the pair works on").containsExactly("before");

    sites.recover(0, 3);

    assertThat(sites.saves(1, "during")).isFalse();
    sites.save(3, "after");
    sites.heal();
    sites.awaitHealth(1, 2, 3, 4);
    assertThat(sites.ids(1)).containsExactlyInAnyOrder("before", "after");
  }

  @Test
  void aPausedPrimaryIsNotPassedThoughItsAcceptQueueIsFull() throws Exception {
    start(NEAR);
    // Or the primary might drop that standby, and the recovery be refused for want of a member.
    sites.kill(COORDINATOR, 3);
    sites.save(1, "last");
    sites.server(1).pause();
    sites.kill(2);
    sites.startCoordinator();
    sites.start(NEAR, 3, 4);
    fillAcceptQueue(sites.peerPort(1));
    // Until its registration has ended.
    Thread.sleep(ofSeconds(25));

    assertThat(sites.recover(1, 3)).contains("n1 must answer");

    sites.server(1).resume();
    assertThat(sites.ids(3)).containsExactlyInAnyOrder("before", "last");
  }

  @Test
  void aStepOfTheClockStopsNoWritesWhileTheCoordinatorIsDown() throws Exception {
    assumeTrue(Clocks.library().isPresent(), "no libfaketime");
    start(NEAR);
    LocalProcess primary = sites.server(2);
    var clocks = new Clocks(directory.resolve("clocks"), List.of(primary));
    sites.kill(2);
    sites.start(NEAR, 2, Release.THIS, clocks.wrapper(primary));
    try {
      sites.awaitHealth(1, 2, 3);
      sites.handOver(2);
      sites.awaitHealth(1, 2, 3);
      sites.kill(COORDINATOR);
      Thread.sleep(ofSeconds(8));

      for (Duration lead : List.of(ofSeconds(4), ofHours(1))) {
        clocks.set(primary, lead);
        for (int i = 0; i < 140; i++) {
          long startNanos = System.nanoTime();
          sites.save(2, "kettle");
          assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(ofSeconds(6));
          Thread.sleep(100);
        }
        assertThat(Clocks.lead(sites.server(2))).isGreaterThan(lead.minusSeconds(2));
      }
    } finally {
      clocks.tidyAfter(sites.server(2));
    }
  }

  private static void fillAcceptQueue(int port) throws IOException {
    while (true) {
      try (var socket = new Socket()) {
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 1500);
      } catch (SocketTimeoutException full) {
        return;
      }
    }
  }
}

package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.LARGE_CATALOGUE;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.verify.history.Answer;
import tessera.verify.history.ExportTrace;
import tessera.verify.oracle.Json;

/** These show that pins do expire. That none expires early is mostly the checker's to show. */
class PinIT {
  /** The step in which a level disk rises and falls. One round of writes adds more. */
  private static final long LOG_FILE_BYTES = 32 << 20;

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void aPinLastsWhileItIsUsedOnAnyReplicaAndThenForItsLease() throws Exception {
    try (Testbed bed = new Testbed(directory, 2, Testbed.limits(3, 300, 0))) {
      List<String> replicas = bed.replicas();
      bed.rewrite(100);
      long snapshot = bed.newestSnapshot(replicas.getFirst());
      for (int i = 0; i < 16; i++) {
        bed.rewrite(100);
        assertThat(searchAt(bed, replicas.getFirst(), snapshot).code()).isEmpty();
        Thread.sleep(Duration.ofMillis(500));
      }
      assertThat(searchAt(bed, replicas.getLast(), snapshot).code()).isEmpty();

      assertExpiresEverywhere(bed, snapshot);
      bed.assertPromisesKept();
    }
  }

  /** The kill is over before the next heartbeat in most runs, though not in all. */
  @Test
  void aPageWhoseNodeIsKilledAtOnceRenewsItsLease() throws Exception {
    try (Testbed bed = new Testbed(directory, 4, Testbed.limits(20, 300, 0))) {
      String killed = bed.driver.nodesWithRole("replica").getFirst();
      String primary = bed.primary();
      bed.rewrite(100);
      long snapshot = bed.newestSnapshot(killed);
      bed.rewrite(100);
      Thread.sleep(Duration.ofSeconds(12));
      assertThat(searchAt(bed, killed, snapshot).code()).isEmpty();
      bed.kill(killed);
      Thread.sleep(Duration.ofSeconds(12));

      assertThat(searchAt(bed, primary, snapshot).code()).isEmpty();
    }
  }

  @Test
  void aPinInUseExpiresWithAge() throws Exception {
    try (Testbed bed = new Testbed(directory, 2, Testbed.limits(2, 6, 0))) {
      bed.rewrite(LARGE_CATALOGUE);
      HeldExport export = new HeldExport(bed, bed.replicas().getFirst());
      bed.rewrite(100);

      assertExpiresEverywhere(bed, export.snapshot());
      assertExpired(export.finish());
      bed.assertPromisesKept();
    }
  }

  @Test
  void aPinInUseExpiresAtTheDiskLimit() throws Exception {
    int limitMib = 64;
    try (Testbed bed = new Testbed(directory, 2, Testbed.limits(600, 600, limitMib))) {
      bed.rewrite(LARGE_CATALOGUE);
      HeldExport export = new HeldExport(bed, bed.replicas().getFirst());
      for (int round = 0; round < 4; round++) {
        bed.rewrite(LARGE_CATALOGUE);
      }

      assertExpiresEverywhere(bed, export.snapshot());
      for (String node : bed.driver.nodes()) {
        Await.until(
            node + " to be within the limit",
            Testbed.PATIENCE,
            () -> bed.status(node, "pinned_bytes") <= (long) limitMib << 20);
      }
      assertExpired(export.finish());
      bed.assertPromisesKept();
    }
  }

  @Test
  void aPausedReplicaLosesItsPinAndIsCopiedAgain() throws Exception {
    try (Testbed bed = new Testbed(directory, 4, Testbed.limits(2, 300, 0))) {
      String primary = bed.primary();
      String paused = bed.driver.nodesWithRole("replica").getFirst();
      bed.rewrite(LARGE_CATALOGUE);
      HeldExport export = HeldExport.stopped(bed, paused);
      bed.pause(paused);

      // With the pin held, each round would add all its log and merge output to the disk.
      List<Long> diskBytes = new ArrayList<>();
      for (int round = 0; round < 8; round++) {
        bed.rewrite(LARGE_CATALOGUE);
        bed.awaitReclaimed(primary, bed.newestSnapshot(primary) - 1);
        diskBytes.add(bed.diskBytes(primary));
      }
      assertThat(Collections.min(diskBytes.subList(5, 8)))
          .as("the primary's disk after each round: %s", diskBytes)
          .isLessThanOrEqualTo(Collections.max(diskBytes.subList(0, 3)) + LOG_FILE_BYTES);

      bed.cluster.node(paused).resume();
      assertThat(bed.newestSnapshot(paused)).isEqualTo(bed.newestSnapshot(primary));
      ExportTrace trace = export.finish();
      if (!trace.isDone()) {
        assertExpired(trace);
      }
      assertExpiresEverywhere(bed, export.snapshot());
      bed.assertPromisesKept();
    }
  }

  private static void assertExpiresEverywhere(Testbed bed, long snapshot)
      throws InterruptedException {
    for (String node : bed.driver.nodes()) {
      bed.awaitReclaimed(node, snapshot);
      assertThat(searchAt(bed, node, snapshot).code()).as(node).isEqualTo("snapshot_expired");
    }
  }

  private static void assertExpired(ExportTrace trace) {
    assertThat(trace.error().map(Answer::code)).as("%s", trace).contains("snapshot_expired");
  }

  private static Answer searchAt(Testbed bed, String node, long snapshot) {
    return bed.driver.search(node, Json.object().put("at", snapshot));
  }
}

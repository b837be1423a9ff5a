package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalProcess;

class SharedDamageIT {
  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void noNodeGivesUpItsLogForASegmentThatIsDamagedEverywhere() throws Exception {
    try (Testbed bed = new Testbed(directory.resolve("cluster"), 2, Testbed.limits(1, 300, 0))) {
      bed.rewrite(Testbed.LARGE_CATALOGUE);
      Thread.sleep(Duration.ofSeconds(10));
      List<LocalProcess> nodes = bed.driver.nodes().stream().map(bed.cluster::node).toList();
      // A restart puts this node's scrub out of step, so that the nodes find the damage in turn.
      String restarted = bed.replicas().getFirst();
      bed.kill(restarted);
      bed.cluster.node(restarted).start();
      bed.newestSnapshot(restarted);
      Path largest = largestSegment(bed.files(bed.primary()));
      Path sound = Files.copy(largest, directory.resolve(largest.getFileName()));

      for (LocalProcess node : nodes) {
        damage(node.data().resolve(largest.getFileName()));
      }
      Await.until(
          "every node to decide",
          PATIENCE,
          () ->
              nodes.stream()
                  .allMatch(
                      node ->
                          log(node).contains("keeps its log until")
                              || log(node).contains("Giving up this node's log")));
      Thread.sleep(Duration.ofSeconds(8));
      assertThat(nodes).noneMatch(node -> log(node).contains("Giving up this node's log"));

      Files.write(
          bed.cluster.node(restarted).data().resolve(largest.getFileName()),
          Files.readAllBytes(sound));
      bed.assertPromisesKept();
    }
  }

  private static Path largestSegment(Map<Path, Long> files) {
    return files.entrySet().stream()
        .filter(file -> Testbed.isSegment(file.getKey()))
        .max(Map.Entry.comparingByValue())
        .orElseThrow()
        .getKey();
  }

  private static void damage(Path segment) throws IOException {
    try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(file.length() / 2);
      file.writeBytes("x".repeat(64));
    }
  }

  private static String log(LocalProcess node) {
    try {
      return Files.readString(node.log());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package tessera.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.LocalProcess;

@Timeout(600)
class SlowBuilderIT {
  /** Too short for the builder to count as silent. */
  private static final String STOPPED_SECONDS = "0.17";

  private static final String RUNNING_SECONDS = "0.04";

  @Test
  void aBuilderThatGetsLittleOfItsMachineHandsOver(@TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    try (var bed = new Testbed(directory, 2, 1, Testbed.limits(15, 300, 0))) {
      bed.commit(forEachListing("{'put':{'id':'a%d','stock':1000000}}"));
      String sales = forEachListing("{'patch':{'id':'a%d'},'add':{'stock':-1}}");
      // A starved JVM that has yet to load its classes falls silent, which is another fault.
      for (int batch = 0; batch < 150; batch++) {
        assertThat(bed.commit(sales).isOk()).isTrue();
      }
      LocalProcess slow =
          bed.cluster.node(
              Eventually.first("a builder", () -> bed.driver.nodesWithRole("builder")));
      Process thief = stealTimeFrom(slow);
      try {
        while (!Files.readString(slow.log()).contains("Stepping down")) {
          assertThat(bed.commit(sales).isOk()).isTrue();
          Thread.sleep(Duration.ofMillis(50));
        }
      } finally {
        thief.destroy();
        thief.waitFor();
        slow.resume();
      }

      assertThat(slow.log()).content().contains("Handing over to");
      assertThat(bed.commit(sales).isOk()).isTrue();
      assertThat(bed.driver.nodesWithRole("builder")).doesNotContain(slow.name());
      bed.assertPromisesKept();
    }
  }

  private static Process stealTimeFrom(LocalProcess node) throws IOException {
    String script = "while kill -STOP $0; do sleep $1; kill -CONT $0; sleep $2; done";
    return new ProcessBuilder(
            "sh", "-c", script, Long.toString(node.pid()), STOPPED_SECONDS, RUNNING_SECONDS)
        .start();
  }

  private static String forEachListing(String line) {
    return IntStream.range(0, 20)
        .mapToObj(line.replace('\'', '"')::formatted)
        .collect(joining("\n"));
  }
}

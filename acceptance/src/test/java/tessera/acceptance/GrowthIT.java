package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tessera.bench.compare.GrowCommand;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

class GrowthIT {
  /** The answers can be checked only if the driver heard of every write, through the failover. */
  @Test
  void restartsCopiesAndKillsANodeUnderWritesAndPlotsTheTimes(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    int status =
        new CommandLine(new GrowCommand())
            .registerConverter(Duration.class, Duration::parse)
            .execute(
                "--listings=5000",
                "--updates=200",
                "--warm-up=PT0S",
                "--duration=PT1S",
                "--class-time=PT0.1S",
                "--port=" + twoFreePorts(),
                "--scratch=" + directory,
                "--out=" + directory);

    assertThat(status).isZero();
    JsonNode size = Json.parse(Files.readString(directory.resolve("growth.jsonl")));
    assertThat(size.path("checked").asInt()).isGreaterThan(500);
    assertThat(directory.resolve("growth.svg"))
        .content()
        .contains("heap MiB", "start-up s", "copy s", "failover s");
  }

  /** Below the ports that the kernel gives to outgoing connections. */
  private static int twoFreePorts() {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(20_000, 30_000);
      try (var _ = new ServerSocket(port);
          var _ = new ServerSocket(port + 1)) {
        return port;
      } catch (IOException taken) {
        // Try another.
      }
    }
  }
}

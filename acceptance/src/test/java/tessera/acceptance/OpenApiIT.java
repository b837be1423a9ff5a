package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.LocalCluster;

/** Runs the TypeScript test of the OpenAPI file against a cluster. */
@Timeout(600)
class OpenApiIT {
  @TempDir Path data;
  @TempDir Path project;

  @Test
  void aGeneratedClientUsesEveryOperation() throws Exception {
    assumeTrue(new ProcessBuilder("sh", "-c", "command -v npm").start().waitFor() == 0, "no npm");
    try (Stream<Path> sources = Files.list(Path.of("src/test/typescript"))) {
      for (Path source : sources.filter(Files::isRegularFile).toList()) {
        Files.copy(source, project.resolve(source.getFileName()));
      }
    }
    run(new ProcessBuilder("npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit"));
    try (var cluster = LocalCluster.create(data, 2, Testbed.limits(15, 300, 0))) {
      var test = new ProcessBuilder("npm", "test");
      String address = cluster.nodes().getFirst().address().http();
      test.environment().put("TESSERA_URL", "http://" + address);
      assertThat(run(test)).contains("every operation in the file was used");
    }
  }

  private String run(ProcessBuilder command) throws IOException, InterruptedException {
    Process process = command.directory(project.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}

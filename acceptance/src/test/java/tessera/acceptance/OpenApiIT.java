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

/** Runs the TypeScript test of the OpenAPI file against a cluster. */
@Timeout(600)
class OpenApiIT extends InBothLayouts {
  @Override
  int replicas() {
    return 2;
  }

  @Test
  void aGeneratedClientUsesEveryOperation(@TempDir Path project) throws Exception {
    assumeTrue(new ProcessBuilder("sh", "-c", "command -v npm").start().waitFor() == 0, "no npm");
    try (Stream<Path> sources = Files.list(Path.of("src/test/typescript"))) {
      for (Path source : sources.filter(Files::isRegularFile).toList()) {
        Files.copy(source, project.resolve(source.getFileName()));
      }
    }
    run(
        project,
        new ProcessBuilder("npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit"));

    var test = new ProcessBuilder("npm", "test");
    String address = nodes.getLast().address();
    test.environment().put("TESSERA_URL", "http://" + address);
    assertThat(run(project, test)).contains("every operation in the file was used");
  }

  private static String run(Path project, ProcessBuilder command)
      throws IOException, InterruptedException {
    Process process = command.directory(project.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}

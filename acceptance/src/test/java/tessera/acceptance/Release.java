package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A checkout or an unpacked archive of Tessera. */
record Release(Path home) {
  static final Release THIS = new Release(Path.of("..").toAbsolutePath().normalize());

  private static final String PREVIOUS_COMMIT = "3657139";
  private static final String PREVIOUS_HOME = "tessera.previous";

  /** The last release, which is built from the history once. Skips the test if there is none. */
  static Release previous() throws IOException, InterruptedException {
    String given = System.getProperty(PREVIOUS_HOME);
    if (given != null) {
      return new Release(Path.of(given).toAbsolutePath());
    }
    Path home = Path.of("target", "release-" + PREVIOUS_COMMIT).toAbsolutePath();
    if (!Files.exists(home.resolve("pom.xml"))) {
      Files.createDirectories(home);
      String unpack = "set -o pipefail; git archive \"$0\" | tar -x -C \"$1\"";
      Process git =
          new ProcessBuilder("bash", "-c", unpack, PREVIOUS_COMMIT, home.toString())
              .directory(THIS.home.toFile())
              .start();
      assumeTrue(
          git.waitFor() == 0,
          "the history lacks the last release, %s; give its directory as -D%s"
              .formatted(PREVIOUS_COMMIT, PREVIOUS_HOME));
    }
    Release previous = new Release(home);
    previous.run("--help"); // A checkout builds itself.
    return previous;
  }

  List<String> command(List<?> arguments) {
    return Stream.concat(Stream.of(home.resolve("bin/tessera")), arguments.stream())
        .map(String::valueOf)
        .toList();
  }

  /** Requires the command to succeed, and gives all that it printed. */
  String run(Object... arguments) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command(List.of(arguments))).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}

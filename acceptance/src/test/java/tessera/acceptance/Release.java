package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A checkout or an unpacked archive of Tessera. */
record Release(Path home) {
  static final Release THIS = new Release(Path.of("..").toAbsolutePath().normalize());

  static final String FIRST = "3657139";
  static final String SECOND = "7a438ea";
  static final String THIRD = "b0245f45";
  static final String FOURTH = "b0401fef";
  static final String FIFTH = "ddf90802";
  static final String SIXTH = "edd1c13b";

  /** What {@code bin/unpack-release} ends with if the history lacks the commit. */
  private static final int NO_SUCH_COMMIT = 3;

  /** An earlier release, which is built from the history once. Skips the test if there is none. */
  static Release of(String commit) throws IOException, InterruptedException {
    Process unpack =
        new ProcessBuilder(THIS.home.resolve("bin/unpack-release").toString(), commit)
            .redirectErrorStream(true)
            .start();
    String output = new String(unpack.getInputStream().readAllBytes(), UTF_8);
    assumeTrue(unpack.waitFor() != NO_SUCH_COMMIT, output);
    assertThat(unpack.exitValue()).as(output).isZero();
    return new Release(THIS.home.resolve("target/releases").resolve(commit));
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

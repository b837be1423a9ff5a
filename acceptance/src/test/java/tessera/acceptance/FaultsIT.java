package tessera.acceptance;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short set of the faults that {@code bin/tessera-bench faults} plays, run as a user would. */
class FaultsIT {
  private static final int MACHINE_LACKS_SOMETHING = 3;
  private static final int TIMEOUT_MINUTES = 15;

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void keepsEveryPromiseAndHealsByItself() throws Exception {
    play(
        "old-disk:primary",
        "pause:standby",
        "partition:primary",
        "one-way:relay",
        "partition:coordinator",
        "flip-at-rest:standby",
        "full-disk:primary",
        "clock-jump:primary",
        "during-export:replica",
        "handover",
        "all-killed");
  }

  @Test
  void twoNodesOrAZoneAreLostAtOnceAndWritesAreSoonBack() throws Exception {
    play("two-nodes:primary", "two-nodes:standby", "zone:primary");
  }

  private void play(String... faults) throws Exception {
    Path launcher = Release.THIS.home().resolve("bin/tessera-bench");
    List<String> command = new ArrayList<>(List.of(launcher.toString(), "faults"));
    command.add("--dir=" + directory.resolve("cluster"));
    command.addAll(List.of("--updates=500", "--reads=50", "--max-lag=3s", "--pin-lease=5s"));
    // Nine JVMs that start at once on two cores take half a minute.
    command.add("--heal-within=2m");
    command.addAll(List.of(faults));
    Path outputFile = directory.resolve("output");
    Process run =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    boolean ended = run.waitFor(TIMEOUT_MINUTES, MINUTES);
    run.destroy();
    int status = run.waitFor();
    String output = Files.readString(outputFile);

    // A developer need not be root, but CI must not pass by skipping.
    assumeFalse(status == MACHINE_LACKS_SOMETHING && System.getenv("CI") == null, output);
    assertThat(ended).as(output).isTrue();
    assertThat(status).as(output).isZero();
    assertThat(output).contains("end state: exact", "violations: none");
  }
}

package tessera.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class MainTest {
  private final StringWriter printed = new StringWriter();

  @Test
  void runsARangeAndSaysWhatItCovered() {
    assertThat(run("cluster", "--seeds", "4", "--from", "10", "--threads", "2")).isZero();
    assertThat(printed.toString()).contains("4  first elections", "4 seeds in ", ": passed");
  }

  @Test
  void printsTheNodesLogLinesInATrace() {
    assertThat(run("cluster", "--seed", "3")).isZero();
    assertThat(printed.toString()).containsPattern("\\d\\.\\d{6} n\\d +INFO Claiming epoch 1");
  }

  @Test
  void refusesAnEmptyRange() {
    assertThat(run("store", "--seeds", "0")).isEqualTo(2);
    assertThat(printed.toString()).contains("must be at least 1");
  }

  private int run(String... arguments) {
    PrintWriter out = new PrintWriter(printed, true);
    return Main.commandLine().setOut(out).setErr(out).execute(arguments);
  }
}

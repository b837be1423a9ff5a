package tessera.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmupProgressTest {
  @Test
  void aNodeThatIsStillGainingIsNotWarm() {
    assertThat(after(0, 900, 500, 300, 260, 230).hasLevelledOff()).isFalse();
  }

  @Test
  void itIsWarmOnceItStopsGainingThoughWritesKeepACompilerAtWork() {
    assertThat(after(0.5, 900, 500, 300, 290, 285).hasLevelledOff()).isTrue();
  }

  @Test
  void itIsNotWhileItOnlyWaitsForTheCompilers() {
    assertThat(after(2, 900, 500, 500, 500).hasLevelledOff()).isFalse();
  }

  private static WarmupProgress after(double compilerCores, double... searchNanos) {
    var progress = new WarmupProgress();
    for (double nanos : searchNanos) {
      progress.secondPassed(nanos, compilerCores);
    }
    return progress;
  }
}

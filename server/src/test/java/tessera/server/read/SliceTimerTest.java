package tessera.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceTimerTest {
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"100, 1000", "50, 1750", "10, 7750", "0, 16000"})
  void onlyTimeOnACoreCountsUpToABound(int percentOfCore, long endNanos) {
    var timer = new SliceTimer(0, 1000, () -> nowNanos * percentOfCore / 100);
    while (timer.test(nowNanos)) {
      nowNanos += 10;
    }
    assertThat(nowNanos).isEqualTo(endNanos);
  }
}

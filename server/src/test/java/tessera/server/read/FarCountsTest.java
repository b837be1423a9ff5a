package tessera.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FarCountsTest {
  /** Every 10 ms a thread has one far count that takes so many ms, and so many other searches. */
  @ParameterizedTest
  @CsvSource({"2, 10, 1000, 1000", "5, 10, 490, 520", "10, 1, 240, 260", "10, 0, 700, 1000"})
  void farCountsBesideShoppersGetLongTriesForAQuarterOfTheTime(
      int millis, int shoppers, int fewest, int most) {
    var slice = new TimeSlice();
    long nowNanos = System.nanoTime();
    int longTries = 0;
    for (int i = 0; i < 1000; i++, nowNanos += 10_000_000) {
      boolean isLong = !slice.isFlooded(nowNanos);
      longTries += isLong ? 1 : 0;
      slice.recordKind(true, isLong ? millis * 1_000_000L : 0, nowNanos);
      for (int shopper = 0; shopper < shoppers; shopper++) {
        slice.recordKind(false, 0, nowNanos);
      }
    }
    assertThat(longTries).isBetween(fewest, most);
  }
}

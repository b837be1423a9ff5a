package tessera.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FarCountsTest {
  /** Every 10 ms a thread has one far count that takes so many ms, and so many other searches. */
  @ParameterizedTest
  @CsvSource({"2, 10, 1000, 1000", "5, 10, 490, 520", "10, 1, 240, 260", "10, 0, 700, 1000"})
  void farCountsBesideShoppersGetLongTriesForAQuarterOfTheTime(
      int millis, int shoppers, int fewest, int most) {
    long nowNanos = 0;
    var counts = new FarCounts(1, nowNanos);
    int longTries = 0;
    for (int i = 0; i < 1000; i++, nowNanos += 10_000_000) {
      if (counts.beginLongTry(nowNanos)) {
        longTries++;
        counts.endLongTry(millis * 1_000_000L);
      }
      for (int shopper = 0; shopper < shoppers; shopper++) {
        counts.recordOther();
      }
    }
    assertThat(longTries).isBetween(fewest, most);
  }

  @Test
  void halfOfTheThreadsStayWithTheShoppers() {
    var counts = new FarCounts(8, 0);
    assertThat(IntStream.range(0, 8).filter(_ -> counts.beginLongTry(0)).toArray()).hasSize(4);
    counts.endLongTry(0);
    assertThat(counts.beginLongTry(0)).isTrue();
  }
}

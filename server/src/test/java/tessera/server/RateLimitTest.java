package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateLimitTest {
  @Test
  void itAdmitsOneSecondsWorthAtOnceHoweverLongItWasIdle() {
    var limit = new RateLimit(50, 0);
    assertThat(admitted(limit, 0)).isEqualTo(50);
    assertThat(admitted(limit, 100)).isEqualTo(5);
    assertThat(admitted(limit, 60_000)).isEqualTo(50);
  }

  private static long admitted(RateLimit limit, long atMillis) {
    return IntStream.range(0, 1000).filter(_ -> limit.admits(atMillis * 1_000_000)).count();
  }
}

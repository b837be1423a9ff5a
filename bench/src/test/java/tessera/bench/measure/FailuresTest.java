package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.bench.load.Timings;

class FailuresTest {
  @Test
  void areToldByReasonWithThoseOfTheWarmUpApart() {
    var failures = new Failures(new Timings.Window(SECONDS.toNanos(10), SECONDS.toNanos(20)));
    failures.record(SECONDS.toNanos(1), "partition 1 sheds");
    failures.record(SECONDS.toNanos(2), "no last line");
    failures.record(SECONDS.toNanos(3), "partition 2 sheds");
    failures.record(SECONDS.toNanos(10), "partition 2 sheds");
    assertThat(failures.inWarmUp()).isEqualTo(3);
    assertThat(failures.afterWarmUp()).isEqualTo(1);
    assertThat(failures.lines())
        .containsExactly(
            "2 in the warm-up, from -9.0 s to -7.0 s: partition 1 sheds",
            "1 in the warm-up, from -8.0 s to -8.0 s: no last line",
            "1 after the warm-up, from 0.0 s to 0.0 s: partition 2 sheds");
  }
}

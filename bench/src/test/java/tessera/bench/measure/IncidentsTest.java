package tessera.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;
import tessera.bench.load.Timings;

class IncidentsTest {
  private final Timings.Window window = Timings.Window.fromNow();
  private final Incidents incidents = new Incidents(2, window);

  @Test
  void oneSilentPartitionIsAGapThoughOtherWritesGoOn() {
    for (int tick = 0; tick < 1_000; tick++) {
      var partition = new BitSet();
      partition.set(tick % 2);
      incidents.sent(partition, at(tick));
      boolean isDown = (tick % 2 == 1 && tick > 200 && tick < 500) || tick >= 800;
      if (!isDown) {
        incidents.acknowledged(partition, tick, at(tick));
      }
    }
    incidents.finish(at(1_000));
    assertThat(incidents.summary())
        .satisfiesExactly(
            gap -> assertThat(gap).contains("3.00 s", "(second 2), in partition 1"),
            gap -> assertThat(gap).contains("2.00 s", "every partition until the run ended"));
  }

  @Test
  void failuresAreCountedBySecondAndCause() {
    incidents.failed("searches", "503 lagging", at(100));
    incidents.failed("searches", "503 lagging", at(100));
    incidents.failed("searches", "503 lagging", at(300));
    incidents.failed("searches", "no answer", at(300));
    assertThat(incidents.csv())
        .contains(
            ",1,searches,503 lagging,2,", ",3,searches,503 lagging,1,", ",3,searches,no answer,1,");
    assertThat(incidents.summary())
        .containsExactly("searches, 503 lagging: 3", "searches, no answer: 1");
  }

  private long at(int hundredths) {
    return window.startNanos() + hundredths * 10_000_000L;
  }
}

package tessera.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class VersionClockTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long NO_FLOOR = -1;

  @Test
  void versionsRiseWithOffsetsWhateverTheTimestampsAndAreNoLowerThanOffsets() {
    var random = new Random(1);
    Long[] timestamps = {null, 0L, 1L, NOW - 1000, NOW, NOW + 1000, NOW * 1000, Long.MAX_VALUE};
    for (int run = 0; run < 1000; run++) {
      var clock = new VersionClock(1_000_000_000_000L, run, -1);
      long offset = -1;
      for (int i = 0; i < 20; i++) {
        long last = clock.last();
        offset += random.nextBoolean() ? 1 : 1 + random.nextInt(3_000_000);
        assertThat(clock.next(offset, timestamps[random.nextInt(timestamps.length)], NO_FLOOR))
            .isGreaterThan(last)
            .isGreaterThanOrEqualTo(1_000_000_000_000L + offset);
      }
    }
  }

  @Test
  void aLaterRecordInAnotherPartitionWinsThoughOneInAnotherUnitCameFirst() {
    var old = new VersionClock(0, 0, -1);
    old.next(5_000_000_000L, NOW * 1000, NO_FLOOR);
    long before = old.next(5_000_000_001L, NOW - 1, NO_FLOOR);
    assertThat(new VersionClock(0, 1, -1).next(0, NOW, NO_FLOOR)).isGreaterThan(before);
    assertThat(new VersionClock(0, 1, -1).next(0, 5L, before)).isGreaterThan(before);
  }

  @Test
  void aRaisedVersionIsKnownForItsRecordsAndNoOthers() {
    long own = new VersionClock(0, 0, -1).next(7, NOW - 5, NO_FLOOR);
    long raised = new VersionClock(0, 0, NOW * 1_000_000).next(7, NOW - 5, NO_FLOOR);
    long moved = new VersionClock(0, 1, -1).next(7, NOW, NO_FLOOR);
    assertThat(VersionClock.wasRaisedTo(own, raised)).isTrue();
    assertThat(VersionClock.wasRaisedTo(own, moved)).isFalse();
  }
}

package tessera.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long MILLISECOND = 1_000_000;

  private final Backlog backlog = new Backlog();

  @Test
  void aLongQueueIsStaleOnlyWhileItsOldestHasWaited() {
    Backlog.Entry oldest = backlog.add(new byte[100], 0);
    backlog.add(new byte[3 << 20], 200 * MILLISECOND);
    backlog.add(new byte[3 << 20], 200 * MILLISECOND);
    backlog.add(new byte[3 << 20], 200 * MILLISECOND);
    assertThat(backlog.isStale(200 * MILLISECOND)).isFalse();
    assertThat(backlog.isStale(300 * MILLISECOND)).isTrue();
    backlog.remove(oldest);
    assertThat(backlog.isStale(300 * MILLISECOND)).isFalse();
  }

  @Test
  void oneSlowBatchTurnsNobodyAway() {
    backlog.add(new byte[32 << 20], 0);
    backlog.add(new byte[100], 0);
    assertThat(backlog.isStale(5_000 * MILLISECOND)).isFalse();
  }

  @Test
  void smallBatchesCountForMoreThanTheirBytes() {
    for (int i = 0; i < 10_000; i++) {
      backlog.add(new byte[40], 0);
    }
    assertThat(backlog.isStale(300 * MILLISECOND)).isTrue();
  }
}

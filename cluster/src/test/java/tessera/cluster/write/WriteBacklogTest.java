package tessera.cluster.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WriteBacklogTest {
  private static final long MILLISECOND = 1_000_000;

  private final WriteBacklog backlog = new WriteBacklog(() -> 1);

  @Test
  void oneSlowRoundOfManyPartitionsShedsNoLoad() {
    WriteBacklog ofTwenty = new WriteBacklog(() -> 20);
    byte[] batch = new byte[1 << 20];
    int taken = 0;
    for (; !ofTwenty.sheds(600 * MILLISECOND); taken++) {
      ofTwenty.add(batch, 0);
    }
    assertThat(taken).isBetween(100, 140);
  }

  @Test
  void aBurstIsLetInUntilItsOldestHasWaited() {
    WriteBacklog.Entry oldest = backlog.add(new byte[100], 0);
    backlog.add(new byte[3 << 20], 200 * MILLISECOND);
    backlog.add(new byte[3 << 20], 200 * MILLISECOND);
    backlog.add(new byte[3 << 20], 200 * MILLISECOND);
    assertThat(backlog.sheds(200 * MILLISECOND)).isFalse();
    assertThat(backlog.sheds(300 * MILLISECOND)).isTrue();
    backlog.remove(oldest, 300 * MILLISECOND);
    assertThat(backlog.sheds(300 * MILLISECOND)).isTrue();
  }

  @Test
  void aFloodKeepsTheWriterBusyAndWaitsStayShort() {
    byte[] body = new byte[100_000];
    Deque<Map.Entry<Long, WriteBacklog.Entry>> queue = new ArrayDeque<>();
    for (long now = 0; now < 10_000 * MILLISECOND; now += MILLISECOND) {
      if (!backlog.sheds(now)) {
        queue.add(Map.entry(now, backlog.add(body, now)));
      }
      if (now % (4 * MILLISECOND) == 0) {
        Map.Entry<Long, WriteBacklog.Entry> oldest = queue.remove();
        backlog.remove(oldest.getValue(), now);
        if (now > 2_000 * MILLISECOND) {
          assertThat(now - oldest.getKey()).isBetween(100 * MILLISECOND, 300 * MILLISECOND);
        }
      }
    }
  }

  @Test
  void oneSlowBatchTurnsNobodyAway() {
    backlog.add(new byte[32 << 20], 0);
    backlog.add(new byte[100], 0);
    assertThat(backlog.sheds(5_000 * MILLISECOND)).isFalse();
  }

  @Test
  void smallBatchesCountForMoreThanTheirBytes() {
    for (int i = 0; i < 10_000; i++) {
      backlog.add(new byte[40], 0);
    }
    assertThat(backlog.sheds(300 * MILLISECOND)).isTrue();
  }
}

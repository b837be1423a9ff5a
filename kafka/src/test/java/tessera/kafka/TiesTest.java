package tessera.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import tessera.client.Operation;

class TiesTest {
  private final Ties ties = new Ties();

  @Test
  void anotherValueOfTheSameVersionTiesAtEveryTryAndAProducersRepeatDoesNot() {
    assertThat(mayTie(0, "a", 5, "old")).isFalse();
    assertThat(mayTie(1, "b", 5, "old")).isFalse();
    assertThat(mayTie(2, "a", 5, "new")).isTrue();
    assertThat(mayTie(2, "a", 5, "new")).isTrue();
    assertThat(mayTie(3, "a", 5, "new")).isFalse();
    assertThat(mayTie(4, "a", 6, "newer")).isFalse();
  }

  @Test
  void aKeyThatWasForgottenStillTies() {
    for (int i = 0; i < 100_000; i++) {
      assertThat(mayTie(i, "a" + i, i, "old")).isFalse();
    }
    assertThat(mayTie(100_000, "a7", 7, "new")).isTrue();
  }

  private boolean mayTie(long offset, String id, long version, String title) {
    var record = new SinkRecord("listings", 0, null, id, null, title, offset);
    return ties.mayTie(
        new Change(record, Operation.put(Map.of("id", id, "title", title)), version, false));
  }
}

package tessera.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import tessera.client.Operation;
import tools.jackson.databind.json.JsonMapper;

class TiesTest {
  private final Ties ties = new Ties();

  @Test
  void anotherValueOfAnAppliedVersionWinsAtEveryTryAndAProducersRepeatDoesNot() {
    ties.noteApplied(change(0, "a", 5, "old"));

    assertThat(ties.wins(change(0, "a", 5, "old"))).isFalse();
    assertThat(ties.wins(change(2, "a", 5, "new"))).isTrue();
    assertThat(ties.wins(change(0, "a", 5, "old"))).isFalse();
    assertThat(ties.wins(change(2, "a", 5, "new"))).isTrue();
    assertThat(ties.wins(change(3, "a", 5, "new"))).isFalse();
    assertThat(ties.wins(change(4, "a", 5, "old"))).isTrue();
  }

  @Test
  void nothingWinsAgainstARecordThatAnotherTaskApplied() {
    assertThat(ties.wins(change(0, "a", 5, "old"))).isFalse();
    assertThat(ties.wins(change(1, "a", 5, "new"))).isFalse();
  }

  private static Change change(long offset, String id, long version, String title) {
    var record = new SinkRecord("listings", 0, null, id, null, title, offset);
    var listing = JsonMapper.shared().createObjectNode().put("id", id).put("title", title);
    return new Change(record, listing, Operation.put(listing), version, false);
  }
}

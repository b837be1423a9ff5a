package tessera.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.record.TimestampType;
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

  @Test
  void timestampsOrderTwoPartitionsWhateverTheirOffsets() {
    ties.noteApplied(change(0, 900, 10L, "a", 5, "old"));

    assertThat(ties.wins(change(1, 0, 20L, "a", 5, "moved"))).isTrue();
    assertThat(ties.wins(change(0, 901, 11L, "a", 5, "before the move"))).isFalse();
  }

  @Test
  void theLastPatchOfANewVersionGoesFirstAtEveryTry() {
    Change first = change(0, "a", 5, "old");
    Change last = change(1, "a", 5, "new");

    assertThat(ties.lastPatchesFirst(List.of(first, last))).containsExactly(last, first);
    ties.noteApplied(last);
    assertThat(ties.lastPatchesFirst(List.of(first, last))).containsExactly(last, first);
    assertThat(ties.wins(first)).isFalse();

    var later = List.of(change(2, "a", 5, "newer"), change(3, "a", 5, "newest"));
    assertThat(ties.lastPatchesFirst(later)).isEqualTo(later);
  }

  private static Change change(long offset, String id, long version, String title) {
    return change(0, offset, 0, id, version, title);
  }

  private static Change change(
      int partition, long offset, long millis, String id, long version, String title) {
    var record =
        new SinkRecord(
            "listings",
            partition,
            null,
            id,
            null,
            title,
            offset,
            millis,
            TimestampType.CREATE_TIME);
    var listing = JsonMapper.shared().createObjectNode().put("id", id).put("title", title);
    return new Change(record, listing, Operation.put(listing), version, false);
  }
}

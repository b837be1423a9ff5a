package tessera.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import tessera.kafka.Checkpoint.End;
import tessera.kafka.Checkpoint.Layout;
import tessera.kafka.Checkpoint.Move;
import tessera.kafka.Checkpoint.Position;

class CheckpointTest {
  private static final int MINUTES = 365 * 24 * 60;

  @Test
  void aYearFitsInACommitAndNoRewindGoesThriceAsFarAsItMust() {
    var layout = new Layout("i".repeat(22), 1000);
    long offset = at(MINUTES).offset();
    List<Move> moves = Collections.nCopies(100, Move.afterAllOf(layout, offset));
    var checkpoint = new Checkpoint(layout, moves, offset, at(0));
    for (int now = 1; now <= MINUTES; now++) {
      checkpoint =
          checkpoint.advancedTo(at(now), new End(0, at(now).reachedAtMillis(), End.ANY_EPOCH));
    }
    List<Position> kept = checkpoint.positions();
    assertThat(kept).startsWith(at(0)).endsWith(at(MINUTES));
    for (int i = 1; i < kept.size(); i++) {
      assertThat(ageMinutes(kept.get(i - 1))).isLessThan(3 * ageMinutes(kept.get(i)) + 20);
    }
    assertThat(checkpoint.committedAt(7).metadata()).hasSizeLessThan(4096);
    assertThat(Checkpoint.in(checkpoint.committedAt(7))).contains(checkpoint);
  }

  @Test
  void theCommittedFormIsStable() {
    var checkpoint =
        new Checkpoint(
            new Layout("id", 2),
            new End(3, 4, 5),
            List.of(new Move(1, new Layout("id", 1), 2)),
            5,
            0,
            7,
            10,
            List.of(new Position(6, 8, 9, "t")));
    assertThat(checkpoint.committedAt(6).metadata())
        .isEqualTo("tessera-4 [[\"id\",2],[3,4,5],[[1,[\"id\",1],2]],5,0,7,10,[[6,8,9,\"t\"]]]");
    assertThat(Checkpoint.in(new OffsetAndMetadata(6))).isEmpty();
  }

  @Test
  void goingBackForgetsNoRecordThatTheClusterMayHave() {
    Checkpoint replaying = after(0, 5, 9).resetTo(at(0)).advancedTo(at(1), End.unseen(0));

    assertThat(replaying.furthestOffset()).isEqualTo(at(9).offset());
    assertThat(replaying.resetTo(at(0)).furthestOffset()).isEqualTo(at(9).offset());
    assertThat(replaying.rewoundTo(at(0)).furthestOffset()).isEqualTo(at(9).offset());
    assertThat(after(0, 5, 9).rewoundTo(at(0)).furthestOffset()).isEqualTo(at(5).offset());
  }

  @Test
  void anotherClusterHasNoRecordAndHasMissedNone() {
    Checkpoint failed = after(0, 5).resetTo(at(1)).withDeleteRetention(0);

    assertThat(failed.resetTo(at(0)).deleteRetentionMillis()).isZero();
    assertThat(failed.forAnotherCluster(at(0), 0).furthestOffset()).isZero();
    assertThat(failed.forAnotherCluster(at(0), 0).deleteRetentionMillis())
        .isEqualTo(Long.MAX_VALUE);
  }

  private static Checkpoint after(long firstMinute, long... others) {
    var checkpoint = new Checkpoint(new Layout("id", 1), List.of(), 0, at(firstMinute));
    for (long minute : others) {
      checkpoint = checkpoint.advancedTo(at(minute), End.unseen(0));
    }
    return checkpoint;
  }

  private static Position at(long minute) {
    long millis = 1_800_000_000_000L + minute * 60_000;
    return new Position(minute * 6_000_000, millis, millis, "%39d".formatted(minute));
  }

  private static long ageMinutes(Position position) {
    return (at(MINUTES).reachedAtMillis() - position.reachedAtMillis()) / 60_000;
  }
}

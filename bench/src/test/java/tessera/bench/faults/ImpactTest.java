package tessera.bench.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.verify.history.Answer;
import tessera.verify.history.Call;
import tessera.verify.history.History;
import tessera.verify.history.Read;
import tessera.verify.history.SentBatch;
import tessera.verify.history.Write;

class ImpactTest {
  private static final Answer OK = Answer.of(200, "{\"seq\":1}".getBytes(UTF_8));
  private static final Answer LAGGING = Answer.of(503, "{\"code\":\"lagging\"}".getBytes(UTF_8));
  private static final Episode EPISODE =
      new Episode(
          new Aim(Kind.KILL, Target.PRIMARY),
          List.of("victim"),
          1,
          nanos(10_000),
          nanos(12_000),
          nanos(13_000));

  private final History history = new History();

  @Test
  void anAcknowledgementThatWasOnItsWayDoesNotEndTheGap() {
    write(batch(), "other", 9_990, 10_005, OK);
    write(batch(), "other", 10_010, 12_405, OK);
    write(batch(), "other", 12_990, 13_010, OK);
    write(batch(), "other", 19_990, 20_000, OK);

    assertThat(Impact.of(EPISODE, history).writeGap()).isEqualTo(Duration.ofMillis(2_400));
  }

  @Test
  void aGapThatNeverEndsLastsUntilTheHealing() {
    write(batch(), "other", 10_100, 10_200, Answer.NONE);

    assertThat(Impact.of(EPISODE, history).writeGap()).isEqualTo(Duration.ofSeconds(3));
  }

  @Test
  void theSlowestWriteCountsItsRetriesButNotAVictimsSilence() {
    SentBatch retried = batch();
    write(retried, "other", 10_100, 10_400, Answer.NONE);
    write(retried, "other", 10_500, 10_800, OK);
    write(retried, "other", 10_900, 12_900, OK);
    SentBatch unlucky = batch();
    write(unlucky, "victim", 10_100, 12_100, Answer.NONE);
    write(unlucky, "other", 12_200, 12_300, OK);
    SentBatch straggler = batch();
    write(straggler, "other", 7_000, 10_000, Answer.NONE);
    write(straggler, "other", 10_100, 10_200, OK);

    assertThat(Impact.of(EPISODE, history).slowestWrite()).isEqualTo(Duration.ofMillis(700));
  }

  @Test
  void countsOnlyPlainReadsOfOtherNodes() {
    read("other", "{}", 11_000, OK);
    read("other", "{}", 11_000, LAGGING);
    read("other", "{}", 11_000, Answer.NONE);
    read("other", "{\"fresh\":true}", 11_000, LAGGING);
    read("victim", "{}", 11_000, LAGGING);
    read("other", "{}", 14_000, LAGGING);

    Impact impact = Impact.of(EPISODE, history);
    assertThat(impact.reads()).isEqualTo(3);
    assertThat(impact.readsRefused()).isEqualTo(2);
  }

  private static SentBatch batch() {
    return SentBatch.of("key", new byte[0]);
  }

  private void write(SentBatch batch, String node, long sentMillis, long endMillis, Answer answer) {
    history.add(new Write(new Call(node, nanos(sentMillis), nanos(endMillis)), batch, answer));
  }

  private void read(String node, String request, long millis, Answer answer) {
    history.add(new Read.Search(new Call(node, nanos(millis), nanos(millis + 1)), request, answer));
  }

  private static long nanos(long millis) {
    return Duration.ofMillis(millis).toNanos();
  }
}

package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.config.Formats;
import tessera.store.id.SourceOffset;
import tessera.store.id.SourceOffsets;
import tessera.store.id.Token;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Raised;
import tessera.store.write.WriteOutcome.Refused;

/** The offset of a feed's log lasts as long as the writes that follow it, and never falls. */
class SourceOffsetsTest extends PartitionScenario {
  private static final SourceOffset REACHED = new SourceOffset(7, 30, 2);
  private static final SourceOffset NOTHING = new SourceOffset(7, 0, 9);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void everyNodeGivesTheHighestOfTheLogThatIsNamed(int partitions) {
    start(Layout.of(3).withPartitions(partitions));
    Token before = save(put(A, 1));
    assertGives(s1, new SourceOffset(7, 20, 1), new SourceOffset(7, 20, 1));
    assertGives(s2, REACHED, REACHED);
    assertGives(p, new SourceOffset(8, 1, 0), new SourceOffset(8, 1, 0));

    for (Machine machine : cluster.machines()) {
      assertGives(machine, new SourceOffset(7, 30, 3), REACHED);
    }
    assertThat(save(put(A, 2)).seq()).isEqualTo(before.seq() + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itOutlastsAPowerCutAndEveryDiskThatHadItsRecord(int partitions) {
    start(Layout.of(3).withPartitions(partitions));
    assertGives(p, REACHED, REACHED);
    cluster.machines().forEach(Machine::cutPower);
    recover();
    for (Machine machine : List.of(p, s1, s2)) {
      machine.kill();
      machine.wipe();
      recover();
    }

    assertGives(p, NOTHING, REACHED);
  }

  @Test
  void aDeposedPrimaryGivesNone() {
    start(3);
    drop(around(p));
    CompletableFuture<WriteOutcome> stale = raise(p, NOTHING);
    cluster.awaitPrimaryOtherThan(p);
    assertGives(s1, REACHED, REACHED);
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.await(stale)).as("the deposed primary's answer").isInstanceOf(Refused.class);
  }

  @Test
  void noneIsKeptInTheFifthLog() {
    startOn(Formats.OF_FIFTH_RELEASE, 3);

    assertThat(((Refused) cluster.await(raise(s1, REACHED))).code().retryable()).isTrue();
  }

  @Test
  void theyDoNotTakeTheLastRoomOfADiskThatTakesOnlyDeletes() {
    start(3);
    save(put(A, 1), put(B, 1));
    for (int freeBytes = 256 << 10; takesAKeyThatFreesNothing(freeBytes); freeBytes -= 1 << 10) {
      p.disk().fill(freeBytes);
      cluster.runFor(ofSeconds(1));
    }
    assertGives(s1, REACHED, REACHED);

    var many =
        new SourceOffsets(
            LongStream.range(0, 100).mapToObj(log -> new SourceOffset(log, 1, 1)).toList());
    for (int i = 0; i < 500; i++) {
      var _ = cluster.await(p.call(service -> service.raiseOffsets(many)));
    }
    assertThat(cluster.await(write("{'delete':{'id':'%s'}}".formatted(A))))
        .as("a delete after a flood of offsets")
        .isInstanceOf(WriteOutcome.Saved.class);
  }

  private boolean takesAKeyThatFreesNothing(int number) {
    return cluster.await(writeUnder("probe" + number, "{'delete':{'id':'absent'}}"))
        instanceof WriteOutcome.Saved;
  }

  private void assertGives(Machine asked, SourceOffset sent, SourceOffset expected) {
    assertThat(cluster.await(raise(asked, sent)))
        .isEqualTo(new Raised(new SourceOffsets(List.of(expected))));
  }

  private static CompletableFuture<WriteOutcome> raise(Machine asked, SourceOffset reached) {
    return asked.call(service -> service.raiseOffsets(new SourceOffsets(List.of(reached))));
  }
}

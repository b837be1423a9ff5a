package tessera.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.config.ConfigChange;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/** Jobs that index listings again, and need far more room than they have reserved. */
class OverrunTest {
  private static final int LISTINGS = 1_000;
  private static final long MIB = 1 << 20;

  private final Random random = new Random(1);
  private Rig rig;

  @BeforeEach
  void start(@TempDir Path home) {
    rig = new Rig(home).lead();
    rig.save(
        IntStream.range(0, LISTINGS)
            .mapToObj(n -> json("{'put':{'id':'k%d','stock':1,'notes':'%s'}}\n", n, ideographs()))
            .collect(joining()));
    rig.rest();
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aRewriteThatCannotFitIsStoppedBeforeTheDiskIsFull() {
    leaveFree(6 * MIB);

    addNotes();
    rig.rest();
    rig.rest();

    assertThat(rig.quota.leastLeftBytes).isGreaterThan(MIB / 2);
    assertThat(rig.store.config().orElseThrow().nextSchema()).isNull();
    assertThat(hasNotes()).isFalse();
  }

  @Test
  void aRewriteMayPassItsReservationWhereThereIsRoom() {
    leaveFree(40 * MIB);

    addNotes();
    rig.rest();

    assertThat(40 * MIB - rig.quota.leastLeftBytes).isGreaterThan(6 * MIB);
    assertThat(hasNotes()).isTrue();
  }

  @Test
  void aBatchThatCannotFitIsStoppedBeforeTheDiskIsFull() {
    leaveFree(9 * MIB);
    addNotes();

    CompletableFuture<WriteOutcome> outcome =
        rig.submit(json("{'patch_where':{'stock':1},'set':{'title':'mug'}}"), null);
    rig.rest();

    assertThat(outcome).isDone();
    assertThat(rig.quota.leastLeftBytes).isGreaterThan(MIB / 2);
  }

  private void leaveFree(long sizeBytes) {
    rig.quota.leaveFree(sizeBytes);
    rig.loop.pass(Duration.ofSeconds(2));
  }

  private void addNotes() {
    CompletableFuture<WriteOutcome> outcome = new CompletableFuture<>();
    rig.writer.reconfigure(
        new ConfigChange.AddFields(json("{'notes':{'type':'text'}}")), outcome::complete);
    rig.loop.pass(Duration.ofMillis(100));
    assertThat(outcome.resultNow()).isInstanceOf(WriteOutcome.Saved.class);
  }

  private boolean hasNotes() {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      return newest.index().schema().field("notes").isPresent();
    }
  }

  /** Nearly every pair is a term of its own, so their index is several times their size. */
  private String ideographs() {
    return random.ints(300, 0x4e00, 0x9000).mapToObj(Character::toString).collect(joining());
  }

  private static String json(String quoted, Object... values) {
    return quoted.replace('\'', '"').formatted(values);
  }
}

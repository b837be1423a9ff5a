package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Tear;
import tessera.store.id.Epoch;

/**
 * A restarted process reads from the cache what a failed sync never wrote, and syncs pass it by.
 */
class AfterFailedSyncTest extends Scenario {
  @Test
  void aWriteAfterEveryLogFailedOutlivesAPowerCut() {
    start(2);
    cluster.machines().forEach(machine -> machine.disk().failNextSyncOf("log-"));
    // Large enough to lie outside the sector of the log's header, which is written again anyway.
    var _ = p.call(node -> node.write(largePut(), null));
    cluster.await("both end", () -> !p.isUp() && !s1.isUp());
    recover();
    cluster.save(W);

    cluster.machines().forEach(machine -> machine.cutPower(Tear.NOTHING_KEPT));

    assertRecoversWith(W);
  }

  @Test
  void aCopiedFileIsOnTheDiskOnceARecordNamesIt() {
    start(3);
    writeUntilASyncFails(s2, "segment-");
    s2.start();
    cluster.runFor(ofSeconds(1));
    cluster.awaitHealthy();

    assertAPowerCutChangesNone(s2, "segment-");
  }

  @Test
  void soIsACheckpointOnceItIsUsed() {
    start(3);
    writeUntilASyncFails(s2, "checkpoint-");
    s2.start();

    assertAPowerCutChangesNone(s2, "checkpoint-");
  }

  @Test
  void soAreBothCopiesOfAPromise() {
    start(3);
    s2.disk().failNextSyncOf("identity");
    takeOver(s1);
    cluster.await("s2 ends", () -> !s2.isUp());
    s2.start();
    Epoch promised = s2.store().identity().promised();

    s2.cutPower(Tear.NOTHING_KEPT);
    s2.start();

    assertThat(s2.store().identity().promised()).isEqualTo(promised);
  }

  @Test
  void soIsAFileThatWasRepaired() {
    start(3);
    writeFor(ofSeconds(1));
    cluster.runFor(A_WHILE);
    String name = s2.store().images().largeBlobs().getFirst().name();
    byte[] sound = s2.disk().bytes(name);
    s2.flipByte(name, 300);
    s2.disk().failNextSyncOf(name);
    cluster.await("s2 ends", () -> !s2.isUp());
    s2.start();
    cluster.await("s2 is back", s2::takesPart);

    assertThat(s2.disk().bytes(name)).isEqualTo(sound);
    assertThat(s2.disk().list()).noneMatch(each -> each.startsWith("mending-"));
    assertAPowerCutChangesNone(s2, name);
  }

  private void writeUntilASyncFails(Machine machine, String prefix) {
    machine.disk().failNextSyncOf(prefix);
    for (int batch = 0; machine.isUp(); batch++) {
      assertThat(batch).as("batches before a sync failed").isLessThan(500);
      saveBatch();
      cluster.runFor(ofMillis(200));
    }
  }

  private static void assertAPowerCutChangesNone(Machine machine, String prefix) {
    List<String> names =
        machine.disk().list().stream().filter(name -> name.startsWith(prefix)).toList();
    List<byte[]> before = names.stream().map(machine.disk()::bytes).toList();
    machine.cutPower(Tear.NAMES_ONLY);

    assertThat(names).isNotEmpty();
    for (int i = 0; i < names.size(); i++) {
      assertThat(Arrays.equals(machine.disk().bytes(names.get(i)), before.get(i)))
          .as("%s is unchanged", names.get(i))
          .isTrue();
    }
  }

  private static byte[] largePut() {
    byte[] noise = new byte[8_000];
    new Random(1).nextBytes(noise);
    return "{\"put\":{\"id\":\"large\",\"picture\":\"%s\"}}"
        .formatted(HexFormat.of().formatHex(noise))
        .getBytes(UTF_8);
  }
}

package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.sim.cluster.Machine;
import tessera.store.env.Disk;
import tessera.store.file.BadSectors;
import tessera.store.part.Blob;

/** A sector that the disk cannot read is damage like any other. */
class UnreadableSectorTest extends Scenario {
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 1})
  void aSectorOfASegmentIsFetchedByARunningPrimary(double where) {
    start(3);
    Blob file = largeFile();
    List<Long> diskIds = diskIds();
    p.spoilSector(file.name(), (int) (where * (double) (file.lengthBytes() - 1)));

    awaitRepaired(p);
    assertThat(bytesOf(p, file.name())).isEqualTo(bytesOf(s1, file.name()));
    assertThat(diskIds()).isEqualTo(diskIds);
    assertRecoversWith("batch1-0");
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 1})
  void aSectorOfASegmentIsFetchedAfterARestart(double where) {
    start(3);
    Blob file = largeFile();
    List<Long> diskIds = diskIds();
    s1.kill();
    s1.spoilSector(file.name(), (int) (where * (double) (file.lengthBytes() - 1)));
    s1.start();
    cluster.runFor(A_WHILE);

    assertThat(bytesOf(s1, file.name())).isEqualTo(bytesOf(p, file.name()));
    assertThat(diskIds()).isEqualTo(diskIds);
    assertRecoversWith("batch1-0");
  }

  @Test
  void twoCopiesThatAreUnreadableInDifferentPlacesRepairEachOther() {
    start(2);
    Blob file = largeFile();
    byte[] sound = bytesOf(p, file.name());
    p.spoilSector(file.name(), 0);
    s1.spoilSector(file.name(), 2 * BadSectors.BYTES);
    cluster.runFor(A_WHILE);

    assertThat(List.of(p, s1))
        .allSatisfy(each -> assertThat(bytesOf(each, file.name())).isEqualTo(sound));
    assertRecoversWith("batch1-0");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, BadSectors.BYTES})
  void aSectorOfManySmallRecordsIsRepairedWellEnoughForARestart(int offset) {
    start(3);
    // The pin keeps these records from being reclaimed.
    try (var _ = cluster.read(s1, after(cluster.save(W).token()))) {
      for (int i = 0; i < 20; i++) {
        cluster.save("small" + i);
      }
      List<Long> diskIds = diskIds();
      String log =
          files(s1, "log-").stream().max(Comparator.comparingInt(s1.disk()::length)).orElseThrow();
      s1.spoilSector(log, offset);

      awaitRepaired(s1);
      s1.kill();
      s1.start();
      assertRecoversWith("small19");
      assertThat(diskIds()).isEqualTo(diskIds);
    }
  }

  @Test
  void aNodeStartsWhicheverSectorOfAnyFileItCannotRead() {
    start(3);
    largeFile();
    for (String kind : List.of("identity", "checkpoint-", "log-", "ballast")) {
      for (int offset : new int[] {0, BadSectors.BYTES}) {
        writeFor(ofSeconds(1));
        cluster.runFor(A_WHILE);
        s1.kill();
        for (String file : files(s1, kind)) {
          s1.spoilSector(file, Math.clamp(s1.disk().length(file) - 1, 0, offset));
        }
        assertRecoversWith("batch1-0");
      }
    }
  }

  private void awaitRepaired(Machine machine) {
    cluster.await(machine + " finds the damage", () -> !machine.takesPart());
    cluster.await(machine + " is mended", machine::takesPart);
    assertThat(world.runUntil(() -> !machine.takesPart(), A_WHILE)).as("found again").isFalse();
  }

  private Blob largeFile() {
    writeFor(ofSeconds(2));
    cluster.runFor(A_WHILE);
    return p.store().images().largeBlobs().stream()
        .max(Comparator.comparingLong(Blob::lengthBytes))
        .orElseThrow();
  }

  private List<Long> diskIds() {
    return cluster.machines().stream().map(each -> each.store().identity().diskId()).toList();
  }

  private static List<String> files(Machine machine, String prefix) {
    return machine.disk().list().stream()
        .filter(name -> name.startsWith(prefix) && machine.disk().length(name) > 0)
        .toList();
  }

  private static byte[] bytesOf(Machine machine, String name) {
    try (Disk.File file = machine.disk().open(name).orElseThrow()) {
      byte[] bytes = new byte[(int) file.length()];
      file.read(0, MemorySegment.ofArray(bytes));
      return bytes;
    }
  }
}

package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Service;
import tessera.index.Refusal;
import tessera.sim.cluster.Machine;
import tessera.store.env.Disk;

/** A stopped node's log loses a stretch of records, with the frames that say where they lie. */
class LostSectorTest extends Scenario {
  private static final int SECTOR = 512;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 8})
  void twoNodesThatLackDifferentSectorsAreRepairedAndRemainWitnesses(int sector) {
    List<Long> diskIds = writeAndStop();
    zero(p, sector);
    zero(s1, sector + 3);

    assertRecoversWith(W);

    assertThat(diskIds()).isEqualTo(diskIds);
    cluster.machines().forEach(Machine::restart);
    assertRecoversWith(W);
    assertThat(diskIds()).isEqualTo(diskIds);
  }

  @Test
  void theyRepairEachOtherThoughNoOtherNodeHasTheLastWrites() {
    writeAndStop();
    s2.wipe();
    zero(p, 1);
    zero(s1, 8);

    assertRecoversWith(W);
  }

  @Test
  void aFirstSectorThatTookTheSyncedMarkWithItCostsNoLaterWrite() {
    writeAndStop();
    boot(p, s1, s2);
    cluster.awaitHealthy();
    cast();
    for (int i = 0; i < 4; i++) {
      cluster.save("shared" + i);
    }
    drop(logTo(s2));
    cluster.save("last");
    cluster.machines().forEach(Machine::kill);
    List.of(p, s1).forEach(each -> zero(each, newestLogOf(each), 0));

    assertRecoversWith("last");
  }

  @Test
  void soDoSectorsThatCannotBeRead() {
    List<Long> diskIds = writeAndStop();
    List.of(p, s1).forEach(each -> each.spoilSector(logOf(each), 0));

    assertRecoversWith(W);

    assertThat(diskIds()).isEqualTo(diskIds);
  }

  @Test
  void recordsThatAreLostEverywhereCostTheLaterOnesOnlyOnceTheyAreNamed() {
    writeAndStop();
    cluster.machines().forEach(each -> zero(each, 8));
    boot(p, s1, s2);
    cluster.runFor(A_WHILE);
    String lost = p.store().recovery().repairs().wanted().getFirst().name();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(p.call(Service::forceRecovery)))
        .withMessageContaining("--give-up " + lost);

    cluster.await(p.call(service -> service.forceRecovery(Set.of(lost))));

    assertRecoversWith("first");
    assertThat(cluster.holds(p, W)).isFalse();
  }

  private List<Long> writeAndStop() {
    start(3);
    cluster.leaveFaultModel();
    for (int i = 0; i < 12; i++) {
      cluster.save("small" + i);
    }
    cluster.save(W);
    cluster.runFor(ofSeconds(1));
    List<Long> diskIds = diskIds();
    cluster.machines().forEach(Machine::kill);
    return diskIds;
  }

  private static void zero(Machine machine, int sector) {
    zero(machine, logOf(machine), sector);
  }

  private static String newestLogOf(Machine machine) {
    return machine.disk().list().stream()
        .filter(name -> name.startsWith("log-"))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static void zero(Machine machine, String log, int sector) {
    try (Disk.File file = machine.disk().open(log).orElseThrow()) {
      file.write((long) sector * SECTOR, MemorySegment.ofArray(new byte[SECTOR]));
      file.sync();
    }
  }

  private static String logOf(Machine machine) {
    return machine.disk().list().stream()
        .filter(name -> name.startsWith("log-"))
        .max(Comparator.comparingInt(machine.disk()::length))
        .orElseThrow();
  }

  private List<Long> diskIds() {
    return cluster.machines().stream().map(each -> each.store().identity().diskId()).toList();
  }
}

package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.config.Formats;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** A key goes with its write, so no recovery can vouch that an older key was never used. */
class LostKeysTest extends PartitionScenario {
  private static final String KEY = "key";
  private static final String WORD = "zebrawood";

  private long sentNanos;

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void afterAForcedRecoveryFromOlderLogs(int partitions, boolean onPreviousFormats) {
    Layout layout = Layout.of(3).withPartitions(partitions);
    if (onPreviousFormats) {
      startOnThePreviousFormats(layout);
      s2.install(Formats.Range.PREVIOUS_RELEASE);
      s2.restart();
    } else {
      start(layout);
    }
    stopOn(disksBeforeTheWrite());
    s2.wipe();
    cluster.machines().stream().filter(each -> !each.equals(p)).forEach(Machine::start);
    cluster.runFor(A_WHILE);

    recoverWithout(s1, p);

    p.wipe();
    assertNoNodeVouchesForTheKey();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void inANewClusterFromOlderLogs(int partitions) {
    start(Layout.of(3).withPartitions(partitions));
    List<Backup> disks = disksBeforeTheWrite();
    List<Machine> emptied =
        cluster.groups().stream().map(group -> group.standbys().getFirst()).toList();
    stopOn(disks);
    emptied.forEach(Machine::wipe);
    cluster.coordinator().loseAll();
    cluster.machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);

    found(p);

    assertNoNodeVouchesForTheKey();
  }

  @Test
  void afterItsRecordIsGivenUp() {
    start(3);
    var _ = disksBeforeTheWrite();
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(each -> damageInTheLog(each, WORD));
    boot(p, s1, s2);
    cluster.runFor(A_WHILE);

    String record = p.store().recovery().repairs().wanted().getFirst().name();
    cluster.await(p.call(service -> service.forceRecovery(Set.of(record))));

    assertNoNodeVouchesForTheKey();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aTakeoverThatLosesNothingVouchesForAllKeys(int partitions) {
    start(Layout.of(3).withPartitions(partitions));
    cluster.groups().forEach(group -> group.leader().cutPower());
    cluster.runFor(A_WHILE);
    recover();

    assertThat(settle(cluster.primary()).keysKeptMillis()).isNull();
  }

  @Test
  void aKeyThatWasSettledBeforeARecoveryKeepsItsAnswer() {
    start(3);
    Refused before = settle(p);
    cluster.awaitHealthy();
    cluster.checkOnlySeqs();
    cluster.machines().forEach(Machine::kill);
    s2.wipe();
    boot(s1, s2);
    cluster.runFor(A_WHILE);

    recoverWithout(s1, p);
    recover();

    assertThat(settle(s1).keysKeptMillis()).isNotNull();
    assertThat(settle(s1).detail()).isEqualTo(before.detail());
  }

  private List<Backup> disksBeforeTheWrite() {
    cluster.awaitHealthy();
    cluster.runFor(ofSeconds(1));
    cluster.checkOnlySeqs();
    List<Backup> disks = cluster.machines().stream().map(Machine::backup).toList();
    sentNanos = world.nanos();
    assertThat(cluster.await(writeUnder(KEY, put(WORD, 1)))).isInstanceOf(Saved.class);
    save(put(A, 1));
    cluster.runFor(ofSeconds(1));
    return disks;
  }

  private void stopOn(List<Backup> disks) {
    cluster.machines().forEach(Machine::kill);
    for (int i = 0; i < disks.size(); i++) {
      cluster.machines().get(i).rollBack(disks.get(i));
    }
  }

  private void assertNoNodeVouchesForTheKey() {
    recover();
    assertKeptOnlySinceTheWrite();
    cluster.machines().forEach(Machine::restart);
    recover();
    assertKeptOnlySinceTheWrite();
  }

  private void assertKeptOnlySinceTheWrite() {
    for (Machine machine : cluster.machines()) {
      assertThat(settle(machine).keysKeptMillis())
          .as("for how long keys have been kept, says %s", machine)
          .isBetween(0L, (world.nanos() - sentNanos) / 1_000_000 - 1);
    }
  }

  private Refused settle(Machine asked) {
    var refused = (Refused) cluster.await(asked.call(service -> service.settle(KEY)));
    assertThat(refused.remembered()).as("%s", refused).isTrue();
    return refused;
  }
}

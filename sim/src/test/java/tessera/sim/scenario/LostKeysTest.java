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

/**
 * A key goes with its write, so a recovery can vouch for an older key only if the history that it
 * gave up had that key's refusal too.
 */
class LostKeysTest extends PartitionScenario {
  private static final String KEY = "key";
  private static final String WORD = "zebrawood";

  private long sentNanos;

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void afterAForcedRecoveryFromOlderLogs(int partitions, boolean onFifthLog) {
    Layout layout = Layout.of(3).withPartitions(partitions);
    if (onFifthLog) {
      startOn(Formats.OF_FIFTH_RELEASE, layout);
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
  void aRefusalThatWasCommittedBeforeAJumpStillVouches() {
    soItDoesHoweverItCame(1, /* bySettling= */ false);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "2, false"})
  void soItDoesHoweverItCame(int partitions, boolean bySettling) {
    start(Layout.of(3).withPartitions(partitions));
    save(put(A, 0));
    var before = (Refused) (bySettling ? settle(p) : cluster.await(writeUnder(KEY, sell(A))));
    save(put(A, 1));

    forceAJump();
    for (int other = 0; other < 40; other++) {
      assertThat(settle(s1, "other " + other).keysKeptMillis()).as("of a new key").isNotNull();
    }
    cluster.runFor(A_WHILE);

    assertThat(settle(s1)).isEqualTo(before);
    cluster.machines().forEach(Machine::restart);
    recover();
    assertThat(settle(s1)).isEqualTo(before);
  }

  @Test
  void oneThatTheJumpItselfCommitsDoesNot() {
    jumpOntoAnUncommittedRefusal(1);
    assertNoNodeVouchesForTheKey();
  }

  @Test
  void norDoesItWithPartitions() {
    jumpOntoAnUncommittedRefusal(2);
    assertNoNodeVouchesForTheKey();
  }

  private void jumpOntoAnUncommittedRefusal(int partitions) {
    start(Layout.of(3).withPartitions(partitions));
    save(put(A, 1));
    cluster.checkOnlySeqs();
    var unsent = drop(logTo(s1, s2));
    var _ = p.call(service -> service.settle(KEY));
    cluster.runFor(A_MOMENT);
    List<Backup> onlyThePrimaryHasIt = cluster.machines().stream().map(Machine::backup).toList();
    p.kill();
    unsent.lift();
    cluster.await("another leads", () -> !roster().lists(p.name()));
    recover();
    sentNanos = world.nanos();
    assertThat(cluster.await(writeUnder(KEY, put(WORD, 1)))).isInstanceOf(Saved.class);

    stopOn(onlyThePrimaryHasIt);
    s2.wipe();
    cluster.machines().stream().filter(each -> !each.equals(s1)).forEach(Machine::start);
    cluster.runFor(A_WHILE);
    recoverWithout(p, s1);
    s1.wipe();
  }

  @Test
  void norDoesOneThatAnotherJumpMayHaveGivenUp() {
    start(3);
    List<Backup> without = imagesOf(cluster.primaryGroup());
    var _ = settle(p);
    save(put(A, 1));
    List<Backup> with = imagesOf(cluster.primaryGroup());
    stopOn(without);
    forceAJump();
    sentNanos = world.nanos();
    assertThat(cluster.await(writeUnder(KEY, put(WORD, 1)))).isInstanceOf(Saved.class);

    stopOn(with);
    forceAJump();

    assertNoNodeVouchesForTheKey();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theTimeSinceAJumpGrowsThoughNothingIsCommitted(int partitions) {
    start(Layout.of(3).withPartitions(partitions));
    forceAJump();
    cluster.runFor(ofSeconds(1));
    sentNanos = world.nanos();
    var _ = settle(s1);
    cluster.runFor(ofSeconds(30));

    assertThat(settle(s1).keysKeptMillis()).isGreaterThan((world.nanos() - sentNanos) / 1_000_000);
  }

  private void forceAJump() {
    cluster.runFor(ofSeconds(1));
    cluster.checkOnlySeqs();
    cluster.machines().forEach(Machine::kill);
    s2.wipe();
    cluster.machines().stream().filter(each -> !each.equals(p)).forEach(Machine::start);
    cluster.runFor(A_WHILE);
    recoverWithout(s1, p);
    p.wipe();
    recover();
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
    return settle(asked, KEY);
  }

  private Refused settle(Machine asked, String key) {
    var refused = (Refused) cluster.await(asked.call(service -> service.settle(key)));
    assertThat(refused.remembered()).as("%s", refused).isTrue();
    return refused;
  }
}

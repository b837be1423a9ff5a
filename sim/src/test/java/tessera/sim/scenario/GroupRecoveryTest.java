package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.cluster.env.Message.AskAgreement;
import tessera.cluster.env.Message.Deliver;
import tessera.cluster.group.Roster;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.store.id.Epoch;
import tessera.store.id.Token;

/** A group of a partitioned cluster goes on by force only from a log that the others agree with. */
class GroupRecoveryTest extends PartitionScenario {
  @Test
  void everyGroupGoesOnAfterTheRecordsAndOneOfItsDisksAreLost() {
    start();
    Token saved = save(put(A, 1), put(B, 1));
    cluster.groups().forEach(group -> group.standbys().getFirst().wipe());
    cluster.machines().forEach(Machine::kill);
    cluster.coordinator().loseAll();
    cluster.machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);
    assertThatThrownBy(() -> recoverWithout(builder)).hasMessageContaining("recover that first");

    cluster.groups().forEach(group -> recoverWithout(best(group)));

    assertGoesOn();
    assertThat(refusalOf(builder, after(saved))).isEmpty();
  }

  @Test
  void aPartitionGoesOnFromAWriteThatItHadOnlyPrepared() {
    start();
    drop(roundsTo(builder));
    save(put(A, 1), put(B, 1));
    Machine left = groupOf(A).standbys().getFirst();
    leaveOnly(left);
    cluster.heal();

    recoverWithout(left);

    assertGoesOn();
  }

  @Test
  void butNotWithoutThatWrite() {
    start();
    drop(roundsTo(builder));
    assertRefusedIfItMissesAWrite(groupOf(A).standbys().getFirst());
  }

  @Test
  void norWithoutARoundThatWasPublished() {
    start();
    Machine left = groupOf(A).standbys().getFirst();
    drop(logTo(left));
    save(put(A, 1));
    cluster.runFor(A_MOMENT);
    save(put(B, 1));
    leaveOnly(left);

    assertThatThrownBy(() -> recoverWithout(left)).hasMessageContaining("lacks writes");
  }

  @Test
  void norThePrimaryWithoutARoundThatAPartitionHas() {
    start();
    assertRefusedIfItMissesAWrite(s1);
  }

  @Test
  void aWriteThatTheOldBuilderSavesMeanwhileEndsTheRecovery() {
    start(Layout.of(5).withPartitions(2));
    List<Machine> standbys = groupOf(A).standbys();
    Machine left = standbys.getFirst();
    Machine[] cutOff = {groupOf(A).leader(), standbys.get(1), standbys.get(2)};
    Machine[] rest =
        groupOf(A).machines().stream()
            .filter(each -> !List.of(cutOff).contains(each))
            .toArray(Machine[]::new);
    cutFromCoordinator(cutOff);
    drop(around(cutOff).and(around(rest)));
    var fromThePrimary = drop(around(cutOff));
    cluster.runFor(ofSeconds(3));
    Set<String> names = Set.copyOf(Stream.of(cutOff).map(Machine::name).toList());
    CompletableFuture<String> recovery = left.call(service -> service.forceRecovery(names));
    cluster.await("a forced claim", () -> groupOf(A).roster().forcer().isPresent());
    fromThePrimary.lift();
    cluster.runFor(ofSeconds(1));
    save(put(A, 1), put(B, 1));

    cluster.await("the recovery ends", recovery::isDone);
    assertThat(recovery).isCompletedExceptionally();
    assertGoesOn();
  }

  @Test
  void aRoundThatNoPartitionHasIsGivenUpWholeAndItsSeqIsPassed() {
    start();
    save(put(A, 1), put(B, 1));
    cluster.runFor(ofSeconds(1));
    cluster.checkOnlySeqs();
    drop(logTo(s1));
    var late = hold(sentBy(p).and(carrying(Deliver.class)));
    Token lost = save(put(A, 5), put(B, 5));
    leaveOnly(s1);
    CompletableFuture<String> recovery = s1.call(Service::forceRecovery);
    awaitSent(
        "the forced epoch's question",
        packet ->
            packet.message() instanceof AskAgreement ask && ask.claimed().isAfter(Epoch.NONE));
    cluster.runFor(A_MOMENT);
    late.lift();
    cluster.await(recovery);

    assertThat(stock(A)).as("the stock, after a late round").contains(1L);
    assertGoesOn();
    assertThat(save(put(A, 2)).seq()).as("the next seq").isGreaterThan(1L << 40);
    assertThat(refusalOf(builder, after(lost))).contains(Code.WRITE_LOST);
    assertThat(refusalOf(builder, at(lost))).isPresent();
  }

  private void assertRefusedIfItMissesAWrite(Machine left) {
    drop(logTo(left));
    save(put(A, 1), put(B, 1));
    leaveOnly(left);
    Roster before = cluster.groupOf(left).roster();

    assertThatThrownBy(() -> recoverWithout(left)).hasMessageContaining("lacks writes");
    assertThat(cluster.groupOf(left).roster()).isEqualTo(before);
    assertGoesOn();
  }

  /** It restarts, its leader stays down with its disk, and the other standby comes back empty. */
  private void leaveOnly(Machine standby) {
    SimulatedGroup group = cluster.groupOf(standby);
    List<Machine> standbys = group.standbys();
    group.machines().forEach(Machine::kill);
    standbys.stream().filter(other -> !other.equals(standby)).forEach(Machine::wipe);
    standbys.forEach(Machine::start);
    cluster.runFor(ofSeconds(20));
  }

  private static Machine best(SimulatedGroup group) {
    return group.running().stream()
        .max(Comparator.comparing(machine -> machine.store().last()))
        .orElseThrow();
  }

  private void assertGoesOn() {
    recover();
    save(sell(A), sell(B));
    assertThat(List.of(stock(A), stock(B))).allSatisfy(stock -> assertThat(stock).contains(0L));
  }
}

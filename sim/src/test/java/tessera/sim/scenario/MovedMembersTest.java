package tessera.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.store.id.Token;

/** Containers return from a power cut on what looks like other machines, and keep their cluster. */
class MovedMembersTest extends PartitionScenario {
  @Test
  void aRecoveryTakesTheOperatorsWordThatAMemberIsNoCopy() {
    Token saved = saveAndCutThePower();
    reboot(List.of(s1, s2));

    assertThatThrownBy(() -> recoverWithout(s1, p, s1, s2))
        .hasMessageContainingAll("--give-up", "old-machine-of-" + s1.name());
    assertThatThrownBy(() -> recoverOn(s1, List.of(p))).hasMessageContaining("no member");
    assertThatThrownBy(() -> recoverOn(s1, List.of(s2)))
        .hasMessageContainingAll("may renew the lease", "old-machine-of-" + s1.name());
    recoverOn(s1, List.of(s1, s2));

    assertGoesOnFrom(saved);
  }

  @Test
  void oneStandbyAloneNeedsTheWordThatThePrimarysMachineIsOff() {
    Token saved = saveAndCutThePower();
    s2.wipe();
    reboot(List.of(s1, s2));

    assertThatThrownBy(() -> recoverOn(s1, List.of(s1)))
        .hasMessageContainingAll("is off", "old-machine-of-" + p.name());
    recoverOn(s1, List.of(p, s1));

    assertThat(cluster.save("later").token().clusterId()).isEqualTo(saved.clusterId());
  }

  @Test
  void aLostRecordIsWrittenAgainOnThatWordForEveryMember() {
    Token saved = saveAndCutThePower();
    cluster.coordinator().loseAll();
    reboot(cluster.machines());

    assertThat(cluster.await(s1.call(Service::cluster)).waitingFor()).contains("tessera recover");
    assertThatThrownBy(() -> recoverOn(s1, List.of(p, s1)))
        .hasMessageContainingAll("record is lost", "old-machine-of-" + s2.name());
    recoverOn(s1, cluster.machines());

    assertGoesOnFrom(saved);
    assertThat(cluster.save(W).token().seq()).as("the seq, with nothing given up").isLessThan(1000);
  }

  @Test
  void thatWordDoesNotMakeAnEmptyNodeAMember() {
    saveAndCutThePower();
    cluster.coordinator().loseAll();
    s2.wipe();
    reboot(cluster.machines());

    assertThatThrownBy(() -> recoverOn(s1, cluster.machines()))
        .hasMessageContaining("record is lost")
        .hasMessageNotContaining("old-machine-of");
    assertThat(roster().isLost()).isTrue();
  }

  @Test
  void withPartitionsEachGroupWritesItsOwnRecordAgain() {
    start();
    Token saved = cluster.save(W).token();
    cluster.machines().forEach(Machine::kill);
    cluster.coordinator().loseAll();
    reboot(cluster.machines());

    for (SimulatedGroup group : List.of(cluster.primaryGroup(), groupOf(B))) {
      assertThatThrownBy(() -> recoverOn(group.machines().getFirst(), group.machines()))
          .hasMessageContainingAll("has its record again", groupOf(A).id().toString());
    }
    recoverOn(builder, groupOf(A).machines());

    recover();
    assertThat(refusalOf(builder, after(saved))).isEmpty();
    assertThat(save(put(A, 1), put(B, 1)).clusterId()).isEqualTo(saved.clusterId());
  }

  @Test
  void andEachIsRecoveredWithoutItsLeader() {
    start();
    Token saved = save(put(A, 1), put(B, 1));
    cluster.machines().forEach(Machine::kill);
    reboot(cluster.groups().stream().flatMap(group -> group.standbys().stream()).toList());

    cluster.groups().forEach(group -> recoverOn(best(group), group.running()));
    cluster.runFor(A_WHILE);

    assertThat(save(sell(A), sell(B)).clusterId()).isEqualTo(saved.clusterId());
  }

  private Token saveAndCutThePower() {
    start(3);
    Token saved = cluster.save(W).token();
    cluster.machines().forEach(Machine::kill);
    return saved;
  }

  private void reboot(List<Machine> containers) {
    containers.forEach(Machine::moveToOtherHardware);
    cluster.runFor(A_WHILE);
  }

  private void recoverOn(Machine asked, List<Machine> originals) {
    Set<String> givenUp =
        originals.stream().map(each -> "old-machine-of-" + each.name()).collect(Collectors.toSet());
    cluster.await(asked.call(service -> service.forceRecovery(givenUp)));
  }

  private void assertGoesOnFrom(Token saved) {
    assertRecoversWith(W);
    assertThat(refusalOf(s1, after(saved))).isEmpty();
    assertThat(s1.store().identity().clusterId()).isEqualTo(saved.clusterId());
  }
}

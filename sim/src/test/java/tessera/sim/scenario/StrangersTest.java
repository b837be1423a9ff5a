package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.cluster.env.HeartbeatMessage.Probe;
import tessera.cluster.env.Message;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.StatusMessage;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Roster;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.id.Epoch;
import tessera.store.id.Token;

/** Nodes that have the cluster's id, and are not its own: those of a restore, and copies. */
class StrangersTest extends GroupOfThreeScenario {
  private List<Machine> originals;
  private List<Machine> copies;

  /** A forced recovery that the record forgets leaves two disks just as a restore does. */
  @Test
  void nodesOfARestoreLeaveTheOriginalAlone() {
    start(5);
    cluster.leaveFaultModel();
    Versioned original = cluster.coordinator().current();
    List<Machine> spares = cluster.replicas();
    Backup unfenced = s2.backup();
    List.of(p, s1).forEach(Machine::kill);
    cluster.runFor(A_WHILE);
    cluster.await(r.call(Service::forceRecovery));
    spares.forEach(Machine::kill);
    s2.rollBack(unfenced);
    cluster.coordinator().rollBackTo(original);
    assertThat(cluster.running()).isEmpty();
    boot(p, s1, s2);
    cluster.awaitHealthy();
    cluster.runFor(ofSeconds(1));
    cluster.save(W);
    Roster before = roster();

    spares.forEach(Machine::start);
    cluster.runFor(A_WHILE.multipliedBy(2));

    assertThat(roster()).as("the record").isEqualTo(before);
    assertThat(spares).noneMatch(Machine::isServing);
    assertThat(List.of(p, s1, s2)).allMatch(each -> each.isServing() && cluster.holds(each, W));
  }

  @InBothGroups
  void aLeapThatTheCoordinatorsDoNotKnowDeposesNobody() {
    start(4);
    Roster before = roster();
    var restored = new Epoch(p.loop().wallMillis());
    var probe =
        new Envelope(
            p.store().identity().clusterId(), r.self().orElseThrow(), restored, new Probe(1, null));

    cluster.machines().forEach(each -> cluster.network().from(r.name()).send(each.name(), probe));
    cluster.runFor(A_WHILE);

    assertThat(roster()).as("the record").isEqualTo(before);
    assertThat(cluster.machines()).as("nodes that serve").allMatch(Machine::isServing);
  }

  @InBothGroups
  void aTokenOfAHistoryWithALaterEpochIsReportedAsLost() {
    start(4);
    long restored = p.loop().wallMillis();
    var token =
        new Token(p.store().identity().clusterId(), new Epoch(restored), restored * 1000 + 1);

    assertThat(cluster.machines())
        .allSatisfy(each -> assertThat(refusalOf(each, after(token))).contains(Code.WRITE_LOST));
  }

  @Test
  void copiesOfTheWholeGroupLeaveTheOriginalsAlone() {
    copyTheGroupAndWrite();
    Epoch before = roster().epoch();
    drop(around(copies.toArray(Machine[]::new)).and(packet -> !isPoll(packet.message())));

    copies.forEach(Machine::start);
    cluster.runFor(A_WHILE.multipliedBy(3));

    assertThat(roster().epoch()).as("the epoch").isEqualTo(before);
    cluster.save("later");
  }

  @Test
  void copiesWaitForOriginalsThatStandStill() {
    copyTheGroupAndWrite();
    originals.forEach(Machine::pause);
    copies.forEach(Machine::start);
    cluster.runFor(A_WHILE);
    originals.forEach(Machine::resume);
    cluster.runFor(A_WHILE);

    assertThat(cluster.running())
        .filteredOn(Machine::isServing)
        .as("holders of w")
        .isNotEmpty()
        .allMatch(each -> cluster.holds(each, W));
  }

  @Test
  void aGroupThatHasMovedToOtherAddressesGoesOn() {
    copyTheGroupAndWrite();
    originals.forEach(Machine::cutPower);
    IntStream.range(0, 3).forEach(i -> copies.get(i).becomeCopyOf(originals.get(i)));

    copies.forEach(Machine::start);
    cluster.awaitHealthy();

    assertThat(copies).allMatch(each -> cluster.holds(each, W));
  }

  private static boolean isPoll(Message message) {
    return message instanceof StatusMessage.AskNodeReport
        || message instanceof StatusMessage.NodeReport;
  }

  private void copyTheGroupAndWrite() {
    cluster = new Cluster(world, Layout.of(6));
    originals = cluster.machines().subList(0, 3);
    copies = cluster.machines().subList(3, 6);
    originals.forEach(Machine::start);
    cluster.awaitHealthy();
    cluster.save("first");
    cluster.runFor(ofSeconds(1));
    IntStream.range(0, 3).forEach(i -> copies.get(i).becomeCopyOf(originals.get(i)));
    cluster.save(W);
  }
}

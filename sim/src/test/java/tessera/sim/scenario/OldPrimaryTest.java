package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.id.Epoch;
import tessera.store.write.WriteOutcome.Saved;

/** The primary's group returns with old disks, and the partitions have rounds that it lacks. */
class OldPrimaryTest extends PartitionScenario {
  @Test
  void itWaitsUntilANodeWithThoseRoundsIsBack() {
    start();
    List<Backup> own = goBackBefore(() -> save(put(A, 1), put(B, 1)));
    assertWaitsBecause("lacks writes");
    Epoch claimed = roster().epoch();
    cluster.runFor(ofSeconds(60));
    assertThat(roster().epoch()).as("the claim, after a long wait").isEqualTo(claimed);

    List<Machine> group = cluster.primaryGroup().machines();
    Machine back =
        group.stream().filter(each -> !each.is(roster().candidate())).findFirst().orElseThrow();
    back.kill();
    back.rollBack(own.get(group.indexOf(back)));
    recover();
    save(sell(A), sell(B));
  }

  @Test
  void silentPartitionsDoNotAgree() {
    start();
    goBackBefore(
        () -> {
          save(put(A, 1), put(B, 1));
          Stream.of(A, B).forEach(id -> groupOf(id).machines().forEach(Machine::kill));
        });

    assertWaitsBecause("do not answer");
  }

  @Test
  void otherTakeoversDoNotWaitForThem() {
    start();
    groupOf(A).machines().forEach(Machine::kill);
    p.kill();

    takeOver(s1);

    assertThat(cluster.primary()).isEqualTo(s1);
  }

  @Test
  void aRoundThatTakesNoSeqIsToldFromAnotherOfItsNumber() {
    start();
    List<Backup> images = imagesWithARoundThatIsThenDropped();

    restartOn(images);

    assertWaitsBecause("lacks writes");
  }

  @Test
  void aPrimaryThatMeetsSuchARoundLaterNeitherVouchesNorWrites() {
    start();
    cluster.leaveFaultModel();
    List<Machine> partitions =
        cluster.machines().stream()
            .filter(each -> cluster.groupOf(each).id().holdsListings())
            .toList();
    List<Backup> early = partitions.stream().map(Machine::backup).toList();
    List<Backup> images = imagesWithARoundThatIsThenDropped();
    partitions.forEach(Machine::kill);
    List<Backup> own = groupOf(A).machines().stream().map(Machine::backup).toList();
    var leaderless = cutFromCoordinator(partitions.toArray(Machine[]::new));
    restartOn(partitions, early);
    restartOn(images);
    cluster.runFor(A_WHILE);
    assertThat(roster().primary()).isPresent();

    restartOn(groupOf(A).machines(), own);
    agreeInThePrimarysPlace();
    leaderless.lift();
    cluster.runFor(A_WHILE);

    assertThat(troubles())
        .as("the troubles")
        .anyMatch(why -> why.contains("has writes that the primary lacks"));
    assertThat(cluster.await(write(put(B, 1)))).isNotInstanceOf(Saved.class);
    assertThat(cluster.await(cluster.primary().call(Service::cluster)).nodes())
        .as("the nodes that it vouches for")
        .filteredOn(node -> cluster.groupOf(cluster.machine(node.name())).id().ordersWrites())
        .allMatch(node -> node.lagNanos() > ofSeconds(3).toNanos());
  }

  /** The partitions then have its successor's empty round under that number. */
  private List<Backup> imagesWithARoundThatIsThenDropped() {
    cluster.checkOnlySeqs();
    var unshared = drop(logTo(s1, s2));
    var _ = cluster.setLimits(p, limits());
    cluster.runFor(A_MOMENT);
    List<Backup> images = images();
    p.kill();
    unshared.lift();
    cluster.awaitPrimaryOtherThan(p);
    cluster.runFor(ofSeconds(1));
    return images;
  }

  /** Gives the disks that they had after it. */
  private List<Backup> goBackBefore(Runnable writing) {
    cluster.checkOnlySeqs();
    List<Backup> images = images();
    writing.run();
    cluster.runFor(A_MOMENT);
    List<Backup> own = images();
    restartOn(images);
    return own;
  }

  private List<Backup> images() {
    return cluster.primaryGroup().machines().stream().map(Machine::backup).toList();
  }

  private void restartOn(List<Backup> images) {
    restartOn(cluster.primaryGroup().machines(), images);
  }

  private void assertWaitsBecause(String why) {
    cluster.runFor(A_WHILE);
    assertThat(roster().primary()).as("a primary on old disks").isEmpty();
    assertThat(troubles()).anyMatch(trouble -> trouble.contains(why));
  }

  private List<String> troubles() {
    return cluster.await(s1.call(Service::cluster)).nodes().stream()
        .flatMap(node -> Stream.ofNullable(node.trouble()))
        .toList();
  }
}

package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Caller;
import tessera.cluster.api.Service;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.FollowMessage.Released;
import tessera.cluster.env.LogMessage;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Lineage.Role;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.log.Edit;
import tessera.store.part.StoredPart;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/** A planned promotion loses nothing, and never leaves two clusters that take writes. */
@ParameterizedClass(name = "partitions: {0}")
@ValueSource(ints = {1, 2})
class PromotionTest extends FollowerScenario {

  @Test
  void theTwoChangePlacesAndBackWithNoNewCopy() {
    startBoth();
    List<Packet> images = watch(across(FollowMessage.Copy.class));
    List<Token> tokens = new ArrayList<>();

    for (int turn = 1; turn <= 3; turn++) {
      writeFor(ofSeconds(5));
      tokens.add(saveBatch());
      assertThat(promote()).isEqualTo(turn);
      tokens.add(saveBatch());
      assertLevel();
    }

    assertThat(images).isEmpty();
    assertThat(tokens).extracting(Token::clusterId).containsOnly(tokens.getFirst().clusterId());
    assertHonouredEverywhere(tokens);
  }

  @Test
  void noWriteThroughAnyNodeIsRefusedOnTheWay() {
    startBoth();
    List<Machine> nodes =
        cluster.withPartner().stream().flatMap(side -> side.machines().stream()).toList();
    List<CompletableFuture<WriteOutcome>> answers = new ArrayList<>();
    for (int write = 0; write < 200; write++) {
      answers.add(cluster.put(nodes.get(write % nodes.size()), "id" + write));
      if (write == 20) {
        var _ = follower.primary().call(Service::promote);
      }
      cluster.runFor(ofMillis(10));
    }

    assertThat(lineageOf(follower).role()).isEqualTo(Role.OPEN);
    assertThat(answers.stream().map(answer -> cluster.await(answer)))
        .hasOnlyElementsOfType(WriteOutcome.Saved.class);
  }

  @Test
  void theNewOwnersPartsHaveNamesOfTheirOwn() {
    startBoth();
    promote();

    saveBatch();
    cluster.awaitHealthy();

    try (Snapshot newest = cluster.partition(0).leader().store().snapshots().newest()) {
      assertThat(newest.manifest().orElseThrow().parts())
          .extracting(StoredPart::id)
          .as("the names of its parts")
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void keysAndRefusalsThatTookNoSeqStayGood() {
    startBoth();
    WriteOutcome saved = cluster.await(cluster.put(p, W));
    var late = hold(across(LogMessage.Append.class));
    WriteOutcome settled = cluster.await(p.call(node -> node.settle("never")));
    world.after(ofMillis(600), late::lift);

    promote();

    assertThat(cluster.await(cluster.put(cluster.primary(), W))).isEqualTo(saved);
    assertThat(refusalOf(cluster.await(cluster.put(cluster.primary(), "never"))))
        .isEqualTo(refusalOf(settled));
  }

  @Test
  void theNewOwnersTokensComeAfterAllOfTheOldOnes() {
    startBoth();
    for (int epochs = 0; epochs < 3; epochs++) {
      takeOver(cluster.standbys().getFirst());
      cluster.awaitHealthy();
    }
    Token before = saveBatch();
    assertLevel();
    promote();
    var late = hold(across(LogMessage.Append.class));
    Token after = saveBatch();

    assertThat(after.epoch()).as("the epoch of the next token").isGreaterThan(before.epoch());
    assertThat(refusalOf(follower.primary(), after(after))).contains(Code.TOO_STALE);
    late.lift();
    assertLevel();
    assertHonouredEverywhere(List.of(before, after));
  }

  @Test
  void aFollowerOfManyEpochsWaitsForATokenOfItsSource() {
    startBoth();
    for (int epochs = 0; epochs < 3; epochs++) {
      follower.await(follower.primary().call(node -> node.handOver(null, Caller.PATIENT)));
      follower.awaitHealthy();
    }
    drop(across(LogMessage.Append.class));

    assertThat(refusalOf(follower.primary(), after(saveBatch()))).contains(Code.TOO_STALE);
  }

  @Test
  void theOwnerTakesWritesAgainIfTheFollowerFallsSilent() {
    startBoth();
    fenceAndHoldReady();
    drop(link);

    assertThat(timeToSave(p, W)).isLessThan(ofSeconds(5));

    cluster.heal();
    assertLevel();
    promote();
    assertLevel();
  }

  @Test
  void aCommandThatKeepsTryingLeavesTimeForWrites() {
    startBoth();
    drop(READY);
    var _ = follower.primary().call(Service::promote);
    awaitRole(cluster, Role.FENCED);
    awaitRole(cluster, Role.OPEN);

    cluster.runFor(ofMillis(1500));

    assertThat(lineageOf(cluster).role()).as("the owner's role").isEqualTo(Role.OPEN);
    awaitRole(cluster, Role.FENCED);
  }

  @Test
  void aLateReadyReleasesNoLaterFence() {
    startBoth();
    var late = fenceAndHoldReady();
    awaitRole(cluster, Role.OPEN);
    cluster.await("the follower hears of it", () -> lineageOf(follower).heir() == 0);
    cluster.await("it is fenced again", () -> p.store().lineage().role() == Role.FENCED);
    drop(across(LogMessage.Append.class));

    late.lift();
    cluster.runFor(ofSeconds(1));

    assertThat(lineageOf(cluster).role()).as("the old owner's role").isEqualTo(Role.FENCED);
  }

  @Test
  void aLateRequestUndoesNoReturn() {
    startBoth();
    List<Packet> asked = watch(ASK_FENCE);
    promote();
    assertLevel();
    promote();
    assertLevel();

    Packet first = asked.getFirst();
    cluster.network().from(first.from()).send(first.to(), first.envelope());
    cluster.runFor(ofSeconds(1));

    assertThat(lineageOf(cluster).role()).as("the owner's role").isEqualTo(Role.OPEN);
    assertThat(lineageOf(cluster).timeline()).as("the owner's timeline").isEqualTo(2);
  }

  @Test
  void aLateReleaseOpensNoLaterFence() {
    startBoth();
    List<Packet> told = watch(across(Released.class));
    promote();
    assertLevel();
    promote();
    assertLevel();
    fenceAndHoldReady();

    Packet first = told.getFirst();
    cluster.network().from(first.from()).send(first.to(), first.envelope());
    cluster.runFor(ofSeconds(1));

    assertThat(lineageOf(follower).role()).as("the follower's role").isEqualTo(Role.FOLLOWING);
  }

  @Test
  void aPrimaryThatInheritsAFenceResumesAtOnce() {
    startBoth();
    fenceAndHoldReady();
    drop(link);

    takeOver(s1);
    cluster.runFor(ofMillis(500));

    assertThat(lineageOf(cluster).role()).as("the owner's role").isEqualTo(Role.OPEN);
  }

  @Test
  void noMergeIsLoggedBehindTheFence() {
    startBoth();
    List<Machine> leaders = cluster.groups().stream().map(SimulatedGroup::leader).toList();
    leaders.forEach(leader -> leader.loop().stall(Lane.MERGE));
    writeFor(ofSeconds(2));
    fenceAndHoldReady();
    Machine builder = cluster.partition(0).leader();
    LogPosition fenced = builder.store().log().last().position();

    leaders.forEach(leader -> leader.loop().unstall(Lane.MERGE));
    cluster.runFor(ofSeconds(2));

    assertThat(hasLoggedAfter(builder, fenced, Edit.Merge.class))
        .as("a merge behind the fence")
        .isFalse();
    cluster.heal();
    awaitRole(follower, Role.OPEN);
    swap();
    writeFor(ofSeconds(4));
    assertLevel();
  }

  @Test
  void theReleaseIsToldOnlyOnceItIsRecordedAndASuccessorTellsIt() {
    startBoth();
    impose(Fate.REFUSED, Kind.COMPARE_AND_SET, p);
    List<Packet> told = watch(across(Released.class));
    var _ = follower.primary().call(Service::promote);
    awaitRole(cluster, Role.FOLLOWING);
    cluster.runFor(ofSeconds(1));
    assertThat(told).as("word of a release that is not recorded").isEmpty();

    p.cutPower();
    awaitRole(follower, Role.OPEN);
    p.start();
    cluster.heal();

    swap();
    timeToSave(p, W);
    assertLevel();
  }

  @Test
  void aPromotedClusterSurvivesTakeoversAndRestarts() {
    startBoth();
    List<Token> tokens = new ArrayList<>(List.of(saveBatch()));
    promote();

    for (Cluster side : cluster.withPartner()) {
      writeFor(ofSeconds(8));
      side.machines().forEach(Machine::restart);
      cluster.awaitHealthy();
      tokens.add(saveBatch());
      assertLevel();
    }

    assertHonouredEverywhere(tokens);
  }
}

package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Epoch;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A group with a slow or full disk replaces its leader if that helps, and holds up no other. */
class SickDiskTest extends PartitionScenario {
  private static final Duration LONGEST_WAIT = ofSeconds(4);

  enum Sickness {
    FULL,
    SLOW,
    HUNG;

    void strike(Machine machine) {
      switch (this) {
        case FULL -> machine.disk().fill(0);
        case SLOW -> machine.delaySyncs(ofSeconds(3));
        case HUNG -> machine.loop().stall(Lane.SYNC);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 500", "3, 3000", "3, 4800", "4, 1000"})
  void aBuilderWithSlowSyncsHandsOver(int nodes, int syncMillis) {
    startWithGroupsOf(nodes);
    builder.delaySyncs(ofMillis(syncMillis));
    assertIsReplaced(cluster.partition(0));
  }

  @ParameterizedTest
  @CsvSource({"1, 500", "1, 3000", "2, 500", "2, 3000"})
  void soDoesAPrimary(int partitions, int syncMillis) {
    start(Layout.of(3).withPartitions(partitions));
    p.delaySyncs(ofMillis(syncMillis));
    assertIsReplaced(cluster.groupOf(p));
  }

  @Test
  void soDoesABuilderThatKeepsStandingStill() {
    startWithGroupsOf(3);
    for (int second = 0; second < 60; second++) {
      world.after(ofSeconds(second), builder::pause);
      world.after(ofSeconds(second).plusMillis(800), builder::resume);
    }
    assertIsReplaced(cluster.partition(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesALeaderWithAFullDisk(boolean isPrimary) {
    start();
    Machine leader = isPrimary ? p : builder;
    leader.disk().fill(0);
    assertIsReplaced(cluster.groupOf(leader));
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 1", "3, 2"})
  void aSlowBuilderStaysIfItsSuccessorWouldWaitForASlowDiskToo(int nodes, int slowStandbys) {
    startWithGroupsOf(nodes);
    SimulatedGroup group = cluster.partition(0);
    Epoch before = group.roster().epoch();
    builder.delaySyncs(ofMillis(900));
    group.standbys().subList(0, slowStandbys).forEach(it -> it.delaySyncs(ofMillis(600)));

    List<Answer> answers = putFor(ofSeconds(40), A);

    assertThat(group.roster().epoch()).isEqualTo(before);
    assertThat(answers).allMatch(Answer::isSaved);
  }

  @Test
  void oneLongSyncCostsNoRole() {
    start(3);
    Epoch before = roster().epoch();
    cluster.runFor(A_WHILE);
    p.loop().stall(Lane.SYNC);
    world.after(ofMillis(4800), () -> p.loop().unstall(Lane.SYNC));

    assertThat(putFor(ofSeconds(20), A)).allMatch(Answer::isSaved);
    assertThat(roster().epoch()).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"2, FULL", "3, FULL", "4, FULL", "2, SLOW", "3, SLOW", "2, HUNG", "3, HUNG"})
  void sickStandbysHoldUpNoOtherPartitionForLong(int nodes, Sickness sickness) {
    startWithGroupsOf(nodes);
    cluster.partition(0).standbys().forEach(sickness::strike);
    assertHoldsUpNothingForLong();
  }

  @ParameterizedTest
  @ValueSource(strings = {"FULL", "SLOW", "HUNG"})
  void norDoesABuilderThatNobodyCanReplace(Sickness sickness) {
    startWithGroupsOf(2);
    cutFromCoordinator(cluster.partition(0).standbys().getFirst());
    sickness.strike(builder);
    assertHoldsUpNothingForLong();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowBatchesAreNotRefusedIfNoOtherWouldGain(boolean areAllSlow) {
    startWithGroupsOf(2);
    String[] ids = areAllSlow ? new String[] {A, B} : new String[] {A};
    for (String id : ids) {
      groupOf(id).machines().forEach(machine -> machine.delaySyncs(ofSeconds(2)));
    }
    save(put(A, 1), put(B, 1));

    assertThat(putFor(ofSeconds(20), ids)).allMatch(Answer::isSaved);
  }

  private void assertHoldsUpNothingForLong() {
    List<Answer> answers = putFor(ofSeconds(20), A, B);
    var settled = p.call(service -> service.settle("unused"));
    cluster.runFor(LONGEST_WAIT);

    assertThat(settled).isDone();
    assertThat(answers).noneMatch(answer -> answer.took.compareTo(LONGEST_WAIT) > 0);
    assertThat(answers)
        .filteredOn(answer -> !answer.isSaved())
        .isNotEmpty()
        .allMatch(answer -> answer.id.equals(A) && refusalOf(answer.outcome) == Code.UNAVAILABLE);

    cluster.running().forEach(machine -> machine.delaySyncs(Duration.ZERO));
    cluster.running().forEach(machine -> machine.disk().makeRoom());
    recover();
    assertThat(stock(A))
        .as("the stock, which no refused batch has set")
        .isEqualTo(
            answers.reversed().stream()
                .filter(answer -> answer.id.equals(A) && answer.isSaved())
                .map(answer -> (long) answer.stock)
                .findFirst());
    save(put(A, 1), put(B, 1));
  }

  private void assertIsReplaced(SimulatedGroup group) {
    Machine sick = group.leader();
    putFor(ofSeconds(28), A);
    Epoch next = group.roster().epoch();

    assertThat(group.leader()).isNotEqualTo(sick);
    assertThat(putFor(A_WHILE, A))
        .allMatch(answer -> answer.isSaved() && answer.took.toMillis() < 500);
    assertThat(group.roster().epoch()).isEqualTo(next);
  }

  private void startWithGroupsOf(int nodes) {
    Layout layout = Layout.of(nodes).withPartitions(2);
    start(layout.with(layout.limits().withMaxLag(ofMinutes(2))));
    builder = cluster.partition(0).leader();
  }

  private record Answer(String id, int stock, WriteOutcome outcome, Duration took) {
    boolean isSaved() {
      return outcome instanceof Saved;
    }
  }

  /** Puts each listing by itself four times a second, whether or not earlier puts are answered. */
  private List<Answer> putFor(Duration time, String... ids) {
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
      long sent = world.nanos();
      int stock = answers.size();
      for (String id : ids) {
        answers.add(
            write(put(id, stock))
                .thenApply(
                    it -> new Answer(id, stock, it, Duration.ofNanos(world.nanos() - sent))));
      }
      cluster.runFor(ofMillis(250));
    }
    return answers.stream().map(cluster::await).toList();
  }
}

package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.probe.Mirror;
import tessera.store.changes.IdRun;
import tessera.store.config.ConfigChange.SetLimits;
import tessera.store.config.Formats;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;
import tessera.verify.oracle.Json;

/** Every node gives all the changes since a token, or says that it cannot. */
class ChangeHistoryTest extends Scenario {
  private static final long AMPLE_BYTES = 1 << 20;

  @ParameterizedTest
  @ValueSource(ints = {3, 16})
  void everyKindOfWriteIsGivenAndNothingElse(int partitions) {
    startKeeping(Layout.of(2).withPartitions(partitions), AMPLE_BYTES);
    write(
        IntStream.range(0, 100)
            .mapToObj("{'put':{'id':'k%1$d','title':'kettle','stock':%1$d},'version':5}"::formatted)
            .toArray(String[]::new));
    List<SimulatedGroup> groups =
        cluster.groups().stream().filter(group -> group.id().holdsListings()).toList();
    List<Mirror> mirrors = groups.stream().map(group -> mirrorOf(group.leader(), "{}")).toList();

    write("{'put':{'id':'new'}}", "{'patch':{'id':'k1','stock':500}}", "{'delete':{'id':'k2'}}");
    write("{'patch':{'id':'k3','title':'lamp'}}", "{'put':{'id':'k4','title':'mug'}}");
    write("{'put':{'id':'k5','title':'kettle','stock':5}}", "{'delete':{'id':'absent'}}");
    write("{'delete':{'id':'k6'},'version':1}");
    write("{'delete_where':{'stock':{'gte':98,'lte':99}}}", "{'put':{'id':'beside'}}");
    write("{'patch_where':{'stock':97},'set':{'price':1}}", "{'put':{'id':'k7'},'version':1}");
    write("{'patch_where':{'stock':96},'set':{'title':'oak'}}");

    List<String> ids = new ArrayList<>();
    for (int i = 0; i < groups.size(); i++) {
      ids.addAll(changedIds(mirrors.get(i), groups.get(i).standbys().getFirst()));
    }
    assertThat(ids)
        .containsExactlyInAnyOrder(
            "new", "k1", "k2", "k3", "k4", "beside", "k96", "k97", "k98", "k99");
  }

  @Test
  void soItIsWithOnePartition() {
    everyKindOfWriteIsGivenAndNothingElse(1);
  }

  @Test
  void changesOutlastMergesRestartsATakeoverAndAnEmptyDisk() {
    startKeeping(Layout.of(3), AMPLE_BYTES);
    write("{'put':{'id':'twice','stock':1}}");
    Mirror mirror = mirrorOf(p, "{}");
    write("{'patch':{'id':'twice','stock':2}}");
    writeFor(ofSeconds(8));
    cluster.runFor(A_WHILE);
    List<String> ids = changedIds(mirror, p);
    assertThat(runsOf(p)).hasSizeLessThan(10).anyMatch(IdRun::hasOwnFile);

    takeOver(s1);
    cluster.awaitHealthy();
    p.wipe();
    p.start();
    cluster.awaitHealthy();
    cluster.machines().forEach(Machine::restart);
    cluster.awaitHealthy();

    assertThat(cluster.machines())
        .allSatisfy(each -> assertThat(changedIds(mirror, each)).isEqualTo(ids));
  }

  @Test
  void theHistoryStaysWithinItsLimitAndRefusesWhatItHasDropped() {
    long limit = 8 << 10;
    startKeeping(Layout.of(3), limit);
    Mirror old = mirrorOf(p, "{}");
    writeFor(ofSeconds(10));
    Mirror recent = mirrorOf(p, "{}");
    writeFor(ofSeconds(2));
    cluster.runFor(A_WHILE);
    s1.restart();
    cluster.awaitHealthy();

    assertThat(runsOf(s1).stream().mapToLong(run -> run.part().lengthBytes()).sum())
        .isBetween(limit, limit + limit / 8);
    assertThat(changedIds(recent, s1)).isNotEmpty();
    assertUnknown(old, s1);
  }

  @Test
  void nothingIsKnownOfATimeInWhichNoneWereKept() {
    startKeeping(Layout.of(3), AMPLE_BYTES);
    Mirror mirror = mirrorOf(p, "{}");
    keep(0);
    saveBatch();
    keep(AMPLE_BYTES);
    saveBatch();
    assertUnknown(mirror, p);
  }

  @Test
  void aDeleteOnAShortDiskDropsTheHistory() {
    startKeeping(Layout.of(3), AMPLE_BYTES);
    cluster.machines().forEach(machine -> machine.disk().fill(1 << 20));
    for (int batch = 0; !p.store().disk().takesOnlyDeletes(); batch++) {
      String prefix = "b" + batch;
      var _ =
          send(
              IntStream.range(0, 100)
                  .mapToObj(i -> "{'put':{'id':'%s-%d'}}".formatted(prefix, i))
                  .collect(joining("\n")));
      if (p.store().disk().takesOnlyDeletes()) {
        cluster.runFor(A_WHILE); // Merges may end the shortage.
      }
    }
    Mirror mirror = mirrorOf(p, "{}");
    assertThat(send("{'delete':{'id':'first'}}")).isInstanceOf(Saved.class);
    assertThat(p.store().disk().takesOnlyDeletes()).as("the disk is still short").isTrue();
    assertUnknown(mirror, p);
    assertThat(runsOf(p)).isEmpty();
  }

  @Test
  void aShortDiskDropsItWithoutAnyWrite() {
    startKeeping(Layout.of(3), 1 << 30);
    cluster.machines().forEach(machine -> machine.disk().fill(1 << 20));
    Mirror mirror = mirrorOf(p, "{}");
    for (int batch = 0; !p.store().disk().takesOnlyDeletes(); batch++) {
      String suffix = batch + "x".repeat(240);
      var _ =
          send(
              IntStream.range(0, 20)
                  .mapToObj(i -> "{'put':{'id':'%d-%s'}}".formatted(i, suffix))
                  .collect(joining("\n")));
      if (!p.store().disk().takesOnlyDeletes()) {
        var _ = send("{'delete_where':{'id':{'exists':true}}}");
      }
    }
    cluster.runFor(A_WHILE);

    assertThat(send("{'put':{'id':'next'}}")).isInstanceOf(Saved.class);
    assertUnknown(mirror, p);
  }

  @Test
  void smallRunsKeepFewLogFiles() {
    startKeeping(Layout.of(3), AMPLE_BYTES);
    for (int batch = 0; batch < 40; batch++) {
      saveBatch();
      cluster.runFor(ofMillis(500));
      assertThat(
              runsOf(p).stream()
                  .filter(run -> !run.hasOwnFile())
                  .map(run -> run.extent().file())
                  .distinct())
          .hasSizeLessThanOrEqualTo(4);
    }
  }

  @Test
  void aNewSchemaEndsOnlyTheFeedsThatHaveAFilter() {
    startKeeping(Layout.of(3), AMPLE_BYTES);
    write("{'put':{'id':'odd','price':1.5}}");
    Mirror whole = mirrorOf(p, "{}");
    Mirror cheap = mirrorOf(p, "{\"filter\":{\"price\":{\"lt\":5}}}");
    cluster.await(cluster.reindex(p, "{\"fields\":{\"price\":{\"type\":\"integer\"}}}"));
    cluster.awaitHealthy();

    assertThat(changedIds(whole, p)).isEmpty();
    assertUnknown(cheap, p);
  }

  @Test
  void aDamagedRunGivesNoAnswerAndIsRepaired() {
    startKeeping(Layout.of(3), AMPLE_BYTES);
    Mirror mirror = mirrorOf(p, "{}");
    String file = awaitFileOf("ids-");
    s1.flipByte(file, 100);

    assertThatExceptionOfType(CorruptDataException.class)
        .isThrownBy(() -> changedIds(mirror, s1))
        .satisfies(s1.service()::reportDamage);
    cluster.runFor(ofSeconds(2));
    cluster.awaitHealthy();
    assertThat(changedIds(mirror, s1)).isEqualTo(changedIds(mirror, p));
  }

  @Test
  void aSalvageEndsTheHistory() {
    salvageWithout("segment-");
  }

  @Test
  void soDoesGivingUpARunOfIds() {
    salvageWithout("ids-");
  }

  /** Earlier tokens get {@code write_lost} anyway, but that of seq 0 does not. */
  private void salvageWithout(String prefix) {
    startKeeping(Layout.of(3), AMPLE_BYTES);
    cluster.leaveFaultModel();
    Mirror mirror = mirrorOf(p, "{}");
    String lost = awaitFileOf(prefix);
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(each -> each.disk().delete(lost));
    cluster.machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);
    var recovered = s1.call(service -> service.forceRecovery(Set.of(lost)));
    cluster.runFor(ofSeconds(30));
    cluster.await(recovered);
    cluster.awaitHealthy();

    assertUnknown(mirror, p);
    Mirror afterwards = mirrorOf(p, "{}");
    write("{'put':{'id':'next'}}");
    assertThat(changedIds(afterwards, p)).containsExactly("next");
  }

  @Test
  void noneAreKeptInTheFifthLog() {
    startOn(Formats.OF_FIFTH_RELEASE, 3);
    assertThat(refusalOf(keep(AMPLE_BYTES))).isEqualTo(Refusal.Code.UNAVAILABLE);
    assertUnknown(mirrorOf(p, "{}"), p);
  }

  private void startKeeping(Layout layout, long bytes) {
    start(layout.with(layout.limits().keepingChanges(bytes)));
  }

  private WriteOutcome keep(long bytes) {
    return cluster.await(p.call(node -> node.reconfigure(SetLimits.ofKeptChanges(bytes))));
  }

  private WriteOutcome send(String lines) {
    byte[] body = lines.replace('\'', '"').getBytes(UTF_8);
    return cluster.await(cluster.primary().call(node -> node.write(body, null)));
  }

  private void write(String... lines) {
    assertThat(send(String.join("\n", lines))).isInstanceOf(Saved.class);
    cluster.runFor(ofSeconds(1));
    cluster.awaitHealthy();
  }

  private String awaitFileOf(String prefix) {
    writeFor(ofSeconds(8));
    cluster.runFor(A_WHILE);
    return p.disk().list().stream().filter(name -> name.startsWith(prefix)).findAny().orElseThrow();
  }

  private static Mirror mirrorOf(Machine machine, String request) {
    try (Snapshot snapshot = machine.store().snapshots().newest()) {
      return Mirror.of(snapshot, Json.parse(request));
    }
  }

  private static List<IdRun> runsOf(Machine machine) {
    try (Snapshot snapshot = machine.store().snapshots().newest()) {
      return snapshot.manifest().orElseThrow().changes().runs();
    }
  }

  private static List<String> changedIds(Mirror since, Machine machine) {
    try (Snapshot snapshot = machine.store().snapshots().newest()) {
      return since.checkChangesUpTo(snapshot).stream()
          .map(each -> each.id().utf8ToString())
          .toList();
    }
  }

  private static void assertUnknown(Mirror since, Machine machine) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> changedIds(since, machine))
        .matches(refusal -> refusal.code() == Refusal.Code.SNAPSHOT_EXPIRED);
  }
}

package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Caller;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.store.config.ConfigChange;
import tessera.store.config.ConfigChange.SetLimits;
import tessera.store.config.VersionFloor.Unit;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A deleted listing stays deleted, whatever time, the disks and the floor do. */
class VersionFloorTest extends Scenario {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void noTimeForgetsADelete() {
    start(3);
    change(new SetLimits(null, null, null, null, ofSeconds(1)));
    write(line("delete", W, 5));
    writeFor(ofSeconds(5));

    assertThat(((Saved) putLate(4)).stale()).containsExactly(W);
  }

  @Test
  void aNewPrimaryRefusesWhatTheOldOneForgot() {
    start(3);
    write(line("delete", W, 5));
    change(SetLimits.ofFloor(10L, null));
    cluster.runFor(ofSeconds(1));
    p.cutPower();
    takeOver(s1);

    assertThat(refusalOf(putLate(4))).isEqualTo(Code.PRECONDITION_FAILED);
    assertRecoversWithout(W);
  }

  @Test
  void aLaterPatchLetsNoOlderPutIn() {
    start(3);
    write(line("delete", W, 5));
    change(SetLimits.ofFloor(10L, null));
    assertThat(write("{'patch':{'id':'w','stock':1},'version':12}")).isInstanceOf(Saved.class);

    assertThat(refusalOf(putLate(4))).isEqualTo(Code.PRECONDITION_FAILED);
  }

  @Test
  void aDeleteAtTheFloorIsRemembered() {
    start(3);
    write(line("delete", W, 5));
    change(SetLimits.ofFloor(5L, null));
    cluster.runFor(ofSeconds(1));

    assertThat(((Saved) putLate(5)).stale()).containsExactly(W);
  }

  @Test
  void aRefusalDoesNotWaitForTheRowToGo() {
    start(3);
    p.loop().stall(Lane.MERGE);
    write(line("delete", W, 5));
    change(SetLimits.ofFloor(10L, null));
    WriteOutcome before = putLate(4);

    p.loop().unstall(Lane.MERGE);
    cluster.runFor(ofSeconds(5));

    assertThat(putLate(4)).as("the answer once the row has gone").isEqualTo(before);
  }

  @Test
  void theFloorFreesFullDisks() {
    start(3);
    fillAndFree(cluster.machines(), () -> {});
  }

  @Test
  void theFloorFreesFullStandbys() {
    start(3);
    fillAndFree(cluster.standbys(), () -> {});
  }

  @Test
  void aNewPrimaryFreesTheDisksIfTheOldOneDiesOnceTheFloorIsRaised() {
    start(3);
    fillAndFree(cluster.machines(), p::cutPower);
  }

  @Test
  void aClockThatJumpsYearsAheadRevivesNothingAndKeepsNoNewListingOut() {
    start(3);
    change(SetLimits.ofFloor(null, Unit.MS));
    long now = p.loop().wallMillis();
    write(line("delete", W, now));

    p.loop().jumpWallClock(ofDays(3650));
    cluster.runFor(ofSeconds(2));
    cluster.awaitHealthy();
    if (!cluster.primary().equals(p)) {
      takeOver(p);
    }
    cluster.runFor(ofSeconds(2));

    assertThat(refusalOf(putLate(now - 1))).isEqualTo(Code.PRECONDITION_FAILED);
    assertThat(write(line("put", "new", s1.loop().wallMillis())))
        .as("the put of a new listing")
        .isInstanceOf(Saved.class);
  }

  @Test
  void aFloorThatWasRefusedStaysRefusedUnderItsKey() {
    start(3);
    var floor = SetLimits.ofFloor(100L, null);

    for (ConfigChange tried : List.of(new ConfigChange.RefuseLimits(floor, "mistyped"), floor)) {
      assertThat(
              refusalOf(
                  cluster.await(s2.call(node -> node.reconfigure(tried, "k", Caller.PATIENT)))))
          .isEqualTo(Code.INVALID_REQUEST);
    }
  }

  private void fillAndFree(List<Machine> small, Runnable onceRaised) {
    small.forEach(machine -> machine.disk().fill(2 << 20));
    write(line("delete", W, 5));
    fill("{'delete':{'id':'%s'},'version':5}\n");
    assertThat(write(line("put", "beside", 10))).as("a put at the share").isInstanceOf(Saved.class);
    fill("{'restore':{'id':'%s'},'versions':{'deleted':true,'whole':5}}\n");
    assertThat(refusalOf(write(line("put", "new", 10)))).isEqualTo(Code.UNAVAILABLE);

    change(SetLimits.ofFloor(10L, null));
    onceRaised.run();
    cluster.runFor(ofSeconds(30));

    assertThat(write(line("put", "new", 10))).as("a put after the rise").isInstanceOf(Saved.class);
    assertThat(refusalOf(putLate(4))).isEqualTo(Code.PRECONDITION_FAILED);
    small.forEach(machine -> machine.disk().makeRoom());
    assertRecoversWithout(W);
  }

  private void fill(String line) {
    for (int refusals = 0; refusals < 25; ) {
      String batch = Stream.generate(() -> line.formatted(noise())).limit(100).collect(joining());
      refusals = write(batch) instanceof Saved ? 0 : refusals + 1;
      cluster.runFor(ofMillis(200));
    }
  }

  private WriteOutcome putLate(long version) {
    WriteOutcome outcome = write(line("put", W, version));
    assertThat(cluster.holds(cluster.primary(), W)).as("the deleted listing is back").isFalse();
    return outcome;
  }

  /** Through a standby, so that it crosses the wire. */
  private void change(ConfigChange change) {
    WriteOutcome outcome = cluster.await(s2.call(node -> node.reconfigure(change)));
    assertThat(outcome).isInstanceOf(Saved.class);
  }

  private static String line(String verb, String id, long version) {
    return "{'%s':{'id':'%s'},'version':%d}\n".formatted(verb, id, version);
  }

  private WriteOutcome write(String lines) {
    byte[] body = lines.replace('\'', '"').getBytes(UTF_8);
    return cluster.await(cluster.primary().call(node -> node.write(body, null)));
  }

  private String noise() {
    byte[] bytes = new byte[100];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}

package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.id.Epoch;
import tessera.store.id.Token;

/** A takeover in doubt needs no more of the coordinators than any other does. */
class LeapWithoutCoordinatorsTest extends Scenario {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aMemberThatCannotReachThemTakesPart(int partitions) {
    start(Layout.of(3).withPartitions(partitions));
    assertServesAfterALeap(s1, List.of(p, s1, s2));
  }

  @Test
  void soDoesAReplica() {
    start(5);
    assertServesAfterALeap(r, List.of(p, s1, s2, s3));
  }

  private void assertServesAfterALeap(Machine cutOff, List<Machine> group) {
    Token saved = cluster.save(W).token();
    Epoch before = roster().epoch();
    group.forEach(Machine::kill);
    cutFromCoordinator(cutOff);
    s2.wipe();
    group.forEach(Machine::start);

    cluster.runFor(ofSeconds(20));

    assertThat(roster().epoch().leapsFrom(before)).as("the epoch has leapt").isTrue();
    assertThat(cutOff.isServing()).as("%s serves", cutOff).isTrue();
    assertThat(refusalOf(cutOff, after(cluster.save("next").token()))).isEmpty();
    assertThat(refusalOf(cutOff, after(saved))).isEmpty();
    recover();
  }
}

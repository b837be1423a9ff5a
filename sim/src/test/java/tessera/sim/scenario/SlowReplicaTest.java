package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.onChannel;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.Message.Channel;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.config.Tuning;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Two slow replicas of twelve cost the others neither segments nor writes. */
class SlowReplicaTest extends Scenario {
  /** Every merge makes a file, as under the full stream. */
  private static final Layout THIRTEEN =
      Layout.of(13).with(new Tuning(ofMillis(10), 256 << 10, 1 << 10, 8, 256 << 10));

  private final List<WriteOutcome> outcomes = new ArrayList<>();
  private int sent;

  @Test
  void twoOnSlowLinks() {
    start(THIRTEEN);
    assertCostLittle(List.of(leaf(), relay()), this::delayFilesTo);
  }

  @Test
  void twoThatAreBusy() {
    start(THIRTEEN);
    assertCostLittle(List.of(leaf(), relay()), machine -> machine.setJobTime(ofMillis(30)));
  }

  @Test
  void aStandbyAndALeafOnSlowLinks() {
    start(THIRTEEN);
    assertCostLittle(List.of(leaf(), s2), this::delayFilesTo);
  }

  private Machine relay() {
    return cluster.replicas().stream().filter(m -> parentOf(m).equals(p)).findFirst().orElseThrow();
  }

  private void delayFilesTo(Machine machine) {
    cluster.network().slow(sentTo(machine).and(onChannel(Channel.BULK)), ofMillis(200));
  }

  private void assertCostLittle(List<Machine> slow, Consumer<Machine> slowing) {
    // A few long merges pile up a third more segments, with or without a slow replica.
    p.loop().steady(Lane.MERGE);
    flood(ofSeconds(4));
    double usualSegments = flood(ofSeconds(6)).getAverage();

    slow.forEach(slowing);
    double segments = flood(ofSeconds(10)).getAverage();

    assertThat(segments).as("segments").isLessThan(1.1 * usualSegments);
    assertThat(outcomes).allMatch(Saved.class::isInstance);
    assertThat(cluster.machines())
        .filteredOn(machine -> !slow.contains(machine))
        .allMatch(Machine::isServing);
  }

  /** Sends 50 batches a second, and counts the primary's segments after each. */
  private IntSummaryStatistics flood(Duration time) {
    IntSummaryStatistics segments = new IntSummaryStatistics();
    for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
      byte[] body =
          IntStream.range(0, 5)
              .mapToObj(_ -> "{\"put\":{\"id\":\"k%d\",\"title\":\"kettle\"}}".formatted(sent++))
              .collect(joining("\n"))
              .getBytes(UTF_8);
      var _ = p.call(node -> node.write(body, null)).thenAccept(outcomes::add);
      cluster.runFor(ofMillis(20));
      segments.accept(p.store().stats().segments());
    }
    return segments;
  }
}

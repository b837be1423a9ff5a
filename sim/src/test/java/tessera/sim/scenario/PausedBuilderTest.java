package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.Message.Propose;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.write.WriteOutcome.Saved;

/** How soon the writes that waited for a paused builder are answered, once it has a successor. */
class PausedBuilderTest extends PartitionScenario {
  @Test
  void theyDoNotWaitForABatchThatThePausedNodeHadForwarded() {
    start();
    byte[] body = put(A, 1).replace('\'', '"').getBytes(UTF_8);
    var _ = builder.call(service -> service.write(body, null));
    awaitSent("the batch is proposed", sentTo(builder).and(carrying(Propose.class)));
    builder.pause();
    var behindIt = write(put(A, 2));
    save(put(B, 1));
    cluster.await("a takeover", () -> !cluster.partition(0).leader().equals(builder));
    long listedNanos = world.nanos();

    assertThat(cluster.await(behindIt)).isInstanceOf(Saved.class);
    assertThat(Duration.ofNanos(world.nanos() - listedNanos))
        .as("the wait after the takeover")
        .isLessThan(ofMillis(400));
  }

  @Test
  void theOldestDoNotWaitForAColdBuilderToBuildThemAll() {
    start();
    builder.pause();
    cluster.runFor(ofMillis(400));
    List<Packet> proposals = watch(carrying(Propose.class));
    var outcomes =
        IntStream.range(0, 70)
            .mapToObj(stock -> Collections.nCopies(100, put(A, stock)).toArray(String[]::new))
            .map(this::write)
            .toList();

    outcomes.forEach(each -> assertThat(cluster.await(each)).isInstanceOf(Saved.class));
    assertThat(
            proposals.stream().map(sent -> ((Propose) sent.message()).proposal().entries().size()))
        .as("the batches in each round")
        .containsExactly(11, 22, 37);
  }
}

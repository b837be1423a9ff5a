package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.cluster.api.Service;
import tessera.cluster.env.FileMessage.AskImage;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.env.Loop.Lane;
import tessera.store.read.StorageReport;

/** A copy shares its source's link with all else that the source sends, such as its answers. */
class CopyTest extends Scenario {
  private static final long LINK_BYTES_PER_SECOND = 40_000_000;

  @ParameterizedTest
  @CsvSource({"full, 10", "hung, 45"})
  void aNodeLeavesAParentThatCannotMakeAnImage(String trouble, int seconds) {
    start(5);
    r.wipe();
    writeFor(ofSeconds(6));
    cluster.runFor(ofSeconds(6));
    List<Packet> asked = watch(carrying(AskImage.class));
    var question = hold(carrying(AskImage.class));
    r.start();
    cluster.await("an image is asked for", () -> !asked.isEmpty());
    Machine parent = cluster.machine(asked.getFirst().to());
    if (trouble.equals("full")) {
      parent.disk().fill(0);
    } else {
      parent.loop().stall(Lane.MAINTENANCE);
    }
    question.lift();

    cluster.runFor(ofSeconds(seconds));

    assertThat(asked).anyMatch(packet -> !packet.to().equals(parent.name()));
    assertThat(r.isServing()).isTrue();
  }

  @Test
  void aCopyFillsItsSourcesLinkButKeepsTheQueueShort() {
    start(5);
    r.wipe();
    IntStream.range(0, 6).forEach(this::saveLongListings);
    cluster.runFor(ofSeconds(10));
    long indexBytes =
        p.store().storage().segments().stream().mapToLong(StorageReport.Segment::bytes).sum();
    Duration atFullSpeed = ofMillis(1000 * indexBytes / LINK_BYTES_PER_SECOND);
    List<Packet> chunks = watch(sentTo(r).and(carrying(Chunk.class)));
    r.start();
    cluster.await("the copy begins", () -> !chunks.isEmpty());
    Machine source = cluster.machine(chunks.getFirst().from());
    cluster.network().throttle(sentBy(source), LINK_BYTES_PER_SECOND);

    long beganNanos = world.nanos();
    long longestNanos = 0;
    while (!r.isServing()) {
      long askedNanos = world.nanos();
      cluster.await(source.call(Service::cluster));
      longestNanos = Math.max(longestNanos, world.nanos() - askedNanos);
    }
    Duration took = Duration.ofNanos(world.nanos() - beganNanos);
    assertThat(Duration.ofNanos(longestNanos)).isLessThan(ofMillis(50));
    assertThat(took).isLessThan(atFullSpeed.multipliedBy(3).dividedBy(2));
  }
}

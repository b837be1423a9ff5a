package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.SimulatedNetwork.Rule;
import tessera.store.config.Tuning;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** When the primary's link is full, its standbys pass merges' files to each other. */
class FullLinkTest extends Scenario {
  private final List<WriteOutcome> outcomes = new ArrayList<>();
  private int sent;

  @Test
  void aLinkWithRoomForAThirdOfTheCopiesCarriesEachFileOnce() {
    var _ = fillTheLink();
    List<Packet> fromPrimary = watch(filesFromPrimary());
    List<Packet> toOne = watch(sentTo(s1).and(carrying(Chunk.class)));

    assertKeepsUp();

    assertThat(bytesOf(fromPrimary)).isLessThan(bytesOf(toOne) * 5 / 4);
    assertRecoversWith("k0");
  }

  @Test
  void aStandbyJoinsASiblingThatSharesOnceItsOwnFilesWaitALittle() {
    startWithSmallMerges();
    List<Packet> asksOfS3 = watch(sentBy(s3).and(asksASibling()));
    List<Packet> asksToS3 = watch(sentTo(s3).and(asksASibling()));
    delayAFileTo(s3, ofMillis(140));
    assertThat(asksOfS3).isEmpty();

    delayAFileTo(s1, ofMillis(300));
    floodUntilAnyOf(asksToS3);
    flood(ofSeconds(1));
    assertThat(asksOfS3).isEmpty();

    delayAFileTo(s3, ofMillis(140));
    floodUntilAnyOf(asksOfS3);
  }

  @Test
  void aSiblingThatSendsNoFilesCostsWritesNothing() {
    fillTheLink().lift();
    drop(sentBy(s2).and(carrying(Chunk.class)));

    assertKeepsUp();

    assertThat(parentOf(s1)).isEqualTo(p);
    assertRecoversWith("k0");
  }

  @Test
  void aSiblingThatGetsNoFilesIsPassedOverAndLeavesTheGroup() {
    fillTheLink().lift();
    drop(sentTo(s2).and(carrying(Chunk.class)));
    flood(ofSeconds(6));

    assertKeepsUp();

    assertThat(cluster.standbys()).contains(s1).doesNotContain(s2);
    assertRecoversWith("k0");
  }

  private void startWithSmallMerges() {
    start(Layout.of(4).with(new Tuning(ofMillis(10), 32 << 10, 1 << 10, 4, 32 << 10)));
    flood(ofSeconds(1));
  }

  private void delayAFileTo(Machine standby, Duration time) {
    Predicate<Packet> files = filesFromPrimary().and(sentTo(standby));
    List<Packet> seen = watch(files);
    Rule late = hold(files);
    floodUntilAnyOf(seen);
    cluster.runFor(time);
    late.lift();
    flood(ofSeconds(1));
  }

  private void floodUntilAnyOf(List<Packet> watched) {
    for (int batch = 0; batch < 1500 && watched.isEmpty(); batch++) {
      flood(ofMillis(20));
    }
    assertThat(watched).isNotEmpty();
  }

  private Predicate<Packet> asksASibling() {
    return carrying(AskChunk.class).and(sentTo(p).negate());
  }

  private Rule fillTheLink() {
    startWithSmallMerges();
    List<Packet> seen = watch(filesFromPrimary());
    flood(ofSeconds(2));
    Rule narrow = cluster.network().throttle(filesFromPrimary(), bytesOf(seen) / 2 / 3);
    flood(ofSeconds(6));
    return narrow;
  }

  private void assertKeepsUp() {
    outcomes.clear();
    flood(ofSeconds(3));
    assertThat(outcomes).isNotEmpty().allMatch(Saved.class::isInstance);
    assertThat(s1.store().stats().segments()).isLessThan(30);
  }

  private Predicate<Packet> filesFromPrimary() {
    return sentBy(p).and(carrying(Chunk.class));
  }

  private static long bytesOf(List<Packet> packets) {
    return packets.stream().mapToLong(Packet::payloadBytes).sum();
  }

  private void flood(Duration time) {
    for (long end = world.nanos() + time.toNanos(); world.nanos() < end; sent += 20) {
      byte[] body =
          IntStream.range(sent, sent + 20)
              .mapToObj(
                  n -> "{\"put\":{\"id\":\"k%d\",\"title\":\"kettle v%d\"}}".formatted(n % 300, n))
              .collect(joining("\n"))
              .getBytes(UTF_8);
      var _ = p.call(node -> node.write(body, null)).thenAccept(outcomes::add);
      cluster.runFor(ofMillis(20));
    }
  }
}

package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.config.Limits;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A merge's stored listings are copied from its inputs, and its checksum has the last word. */
class MergeDeltasTest extends Scenario {
  private static final int BATCH = 200;

  private final Random random = new Random(1);
  private int batches;

  @Test
  void aMergeOfPatchedListingsReachesALeafInAFifthOfItsBytes() {
    start(roomy(6));
    Machine leaf = leaf();
    List<Packet> chunks = watch(sentTo(leaf).and(carrying(Chunk.class)));

    Blob merged = mergeOnEveryNode();

    assertThat(merged.lengthBytes()).isGreaterThan(2L * Blobs.CHUNK_BYTES);
    assertThat(chunks.stream().filter(of(merged)).mapToLong(Packet::payloadBytes).sum())
        .isBetween(1L, merged.lengthBytes() / 5);
  }

  @Test
  void aDeltaWaitsForALogThatIsLate() {
    start(roomy(5));
    List<Packet> chunks = watch(sentTo(r).and(carrying(Chunk.class)));
    var log = hold(logTo(r));
    Blob merged = merge();
    cluster.runFor(ofMillis(200));
    assertThat(chunks).anyMatch(of(merged));
    assertThat(r.store().blobs().holds(merged)).isFalse();

    log.lift();

    awaitEverywhere(merged);
    assertThat(chunks.stream().filter(of(merged)).mapToLong(Packet::payloadBytes).sum())
        .isLessThan(merged.lengthBytes() / 5);
  }

  @Test
  void aWrongChunkIsFoundByTheChecksumAndTheFileIsSentWhole() {
    start(roomy(5));
    Machine parent = parentOf(r);
    cluster.network().observe(packet -> spoilLiterals(packet, r));
    List<Packet> whole = watch(sentTo(r).and(carrying(Chunk.class)).and(MergeDeltasTest::isWhole));

    Blob merged = merge();
    cluster.await(r + " holds the file", () -> r.store().blobs().holds(merged));

    assertThat(whole.stream().filter(of(merged)).mapToLong(Packet::payloadBytes).sum())
        .as("bytes sent whole")
        .isGreaterThanOrEqualTo(merged.lengthBytes());
    awaitEverywhere(merged);
    assertThat(parentOf(r)).isEqualTo(parent);
    assertRecoversWith("k0");
  }

  @Test
  void aCopyByDeltasGoesOnFromAnotherParent() {
    start(roomy(6));
    Machine leaf = leaf();
    Machine parent = parentOf(leaf);
    Predicate<Packet> later = packet -> packet.message() instanceof Chunk c && c.offset() > 0;
    drop(sentBy(parent).and(sentTo(leaf)).and(later));
    Blob merged = merge();
    cluster.await("a first chunk", () -> leaf.store().blobs().received(merged) > 0);
    List<Packet> chunks = watch(sentTo(leaf).and(carrying(Chunk.class)).and(of(merged)));

    parent.kill();

    cluster.await("the rest", () -> leaf.store().blobs().holds(merged));
    assertThat(chunks).isNotEmpty().allMatch(later).anyMatch(packet -> !isWhole(packet));
  }

  private static Layout roomy(int nodes) {
    return Layout.of(nodes).with(Limits.DEFAULT);
  }

  /** Changes a patched listing, which nothing but the file's checksum checks as it arrives. */
  private static void spoilLiterals(Packet packet, Machine receiver) {
    if (sentTo(receiver).test(packet)
        && packet.message() instanceof Chunk chunk
        && chunk.delta() != null
        && chunk.offset() == 0
        && chunk.blob().lengthBytes() > Blobs.CHUNK_BYTES) {
      chunk.bytes()[chunk.bytes().length - 1] ^= 1;
    }
  }

  private static boolean isWhole(Packet packet) {
    return ((Chunk) packet.message()).delta() == null;
  }

  private static Predicate<Packet> of(Blob blob) {
    return packet -> ((Chunk) packet.message()).blob().equals(blob);
  }

  private Blob mergeOnEveryNode() {
    Blob merged = merge();
    awaitEverywhere(merged);
    return merged;
  }

  private void awaitEverywhere(Blob merged) {
    cluster.await(
        "every node has applied the merge",
        () ->
            cluster.machines().stream()
                .allMatch(m -> m.store().images().largeBlobs().contains(merged)));
    cluster.runFor(ofSeconds(1));
  }

  /** Writes until a merge of several chunks is on its way. */
  private Blob merge() {
    List<Packet> asked =
        watch(
            packet ->
                packet.message() instanceof AskChunk ask
                    && ask.blob().lengthBytes() > Blobs.CHUNK_BYTES);
    while (asked.isEmpty()) {
      assertThat(batches).as("batches without a merge").isLessThan(10);
      saveLongListings();
    }
    return ((AskChunk) asked.getFirst().message()).blob();
  }

  /** Then patches half of them and deletes a tenth. */
  private void saveLongListings() {
    int first = BATCH * batches++;
    save(
        i -> {
          byte[] picture = new byte[2_000];
          random.nextBytes(picture);
          return "{\"put\":{\"id\":\"k%d\",\"popularity\":%d,\"price\":5,\"picture\":\"%s\"}}"
              .formatted(first + i, random.nextInt(1000), HexFormat.of().formatHex(picture));
        });
    save(
        i ->
            i % 10 == 1
                ? "{\"delete\":{\"id\":\"k%d\"}}".formatted(first + i)
                : "{\"patch\":{\"id\":\"k%d\",\"price\":%d,\"seen\":\"today\"}}"
                    .formatted(first + i / 2 * 2, i));
  }

  private void save(IntFunction<String> line) {
    byte[] body = IntStream.range(0, BATCH).mapToObj(line).collect(joining("\n")).getBytes(UTF_8);
    WriteOutcome outcome = cluster.await(p.call(node -> node.write(body, null)));
    assertThat(outcome).isInstanceOf(Saved.class);
    cluster.runFor(ofMillis(50));
  }
}

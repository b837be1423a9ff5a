package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.replication.Children;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.config.Limits;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;

/** A large merge holds up neither a node that is behind nor a follower for the time of its copy. */
class CatchUpTest extends FollowerScenario {
  private static final Layout ROOMY = Layout.of(3).with(Limits.DEFAULT);

  private int batches;

  @Test
  void aNodeThatIsBehindFetchesAFileLongBeforeItsRecord() {
    start(ROOMY);
    s2.pause();
    p.loop().stall(Lane.MERGE);
    saveLong(4);
    // More than a parent's window lies between the merge's inputs and its record.
    saveLong(2);
    LogPosition between = p.store().log().last().position();
    p.loop().unstall(Lane.MERGE);
    cluster.runFor(ofSeconds(1));
    List<Blob> merged = largeFilesAfter(between);
    cluster.network().throttle(logTo(s2), 8 << 20);

    s2.resume();

    cluster.await(s2 + " holds a file", () -> merged.stream().anyMatch(s2.store().blobs()::holds));
    assertThat(between.isAfter(s2.store().log().last().position()))
        .as("it fetched the file while it replayed")
        .isTrue();
    assertRecoversWith("long0-0");
  }

  @Test
  void theChunksOfAnAwaitedFileAreAssembledAndWrittenSideBySide() {
    start(ROOMY);
    var late = hold(largeChunks().and(sentTo(s2)));
    LogPosition before = p.store().log().last().position();
    saveLong(4);
    cluster.await("a large merge is logged", () -> !largeFilesAfter(before).isEmpty());
    Blob merged = largeFilesAfter(before).getFirst();
    Duration job = ofMillis(10);
    s2.setJobTime(job);
    s2.loop().steady(Lane.COPY);
    long startNanos = world.nanos();

    late.lift();

    cluster.await(s2 + " holds the file", () -> s2.store().blobs().holds(merged));
    assertThat(Duration.ofNanos(world.nanos() - startNanos))
        .as("the time of the copy")
        .isLessThan(job.multipliedBy(merged.lengthBytes() / Blobs.CHUNK_BYTES));
  }

  @Test
  void aFileReachesAFollowersStandbyWhileTheSourceIsStillCopyingIt() {
    start(ROOMY);
    startFollower();
    var end = hold(lastChunks().and(sentTo(s1, s2)));

    Blob merged = passOnAllButTheEnd();

    assertThat(List.of(s1, s2)).noneMatch(standby -> standby.store().blobs().holds(merged));
    end.lift();
    assertFollowerApplies(merged);
  }

  @Test
  void wrongBytesThatWerePassedOnAreFoundByEveryChecksum() {
    start(ROOMY);
    startFollower();
    var end = hold(lastChunks().and(sentTo(s1, s2)));
    Predicate<Packet> first = largeChunks().and(sentTo(s1, s2));
    cluster
        .network()
        .observe(
            packet -> {
              if (first.test(packet)
                  && packet.message() instanceof Chunk chunk
                  && chunk.offset() == 0
                  && chunk.delta() != null) {
                chunk.bytes()[chunk.bytes().length - 1] ^= 1;
              }
            });
    Blob merged = passOnAllButTheEnd();

    end.lift();

    assertFollowerApplies(merged);
    assertThat(follower.machines()).noneMatch(Machine::wasEverDamaged);
  }

  private Blob passOnAllButTheEnd() {
    List<Packet> chunks = watch(largeChunks());
    saveLong(4);
    cluster.await("a large merge is copied", () -> !chunks.isEmpty());
    Blob merged = ((Chunk) chunks.getFirst().message()).blob();
    cluster.runFor(ofMillis(1500));
    assertThat(follower.machines())
        .as("the follower's nodes that have most of the file")
        .allMatch(node -> node.store().blobs().received(merged) > merged.lengthBytes() / 2);
    return merged;
  }

  private void assertFollowerApplies(Blob merged) {
    follower.await(
        "the follower has applied the merge",
        () ->
            follower.machines().stream()
                .allMatch(node -> node.store().images().largeBlobs().contains(merged)));
    cluster.runFor(ofSeconds(1));
    assertLevel();
  }

  private static Predicate<Packet> largeChunks() {
    return packet -> packet.message() instanceof Chunk chunk && isLarge(chunk.blob());
  }

  private static Predicate<Packet> lastChunks() {
    return largeChunks()
        .and(
            packet ->
                packet.message() instanceof Chunk chunk
                    && chunk.offset() + Blobs.CHUNK_BYTES >= chunk.blob().lengthBytes());
  }

  private static boolean isLarge(Blob blob) {
    return blob.lengthBytes() >= Children.LARGE_BYTES;
  }

  private List<Blob> largeFilesAfter(LogPosition position) {
    return p.store().log().needsAfter(position).stream().filter(CatchUpTest::isLarge).toList();
  }

  private void saveLong(int count) {
    for (int i = 0; i < count; i++) {
      saveLongListings(batches++);
    }
  }
}

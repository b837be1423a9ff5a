package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.delete;
import static tessera.store.Rig.patch;
import static tessera.store.Rig.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Refusal;
import tessera.store.checkpoint.Image;
import tessera.store.part.Blob;
import tessera.store.write.WriteOutcome;

class ReplicationTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Long> expected = new TreeMap<>();
  private Rig primary;
  private Rig replica;

  @BeforeEach
  void open(@TempDir Path directory) {
    primary = new Rig(directory.resolve("primary")).lead();
    replica = new Rig(directory.resolve("replica"));
  }

  @AfterEach
  void close() {
    assertThat(primary.damage).isEmpty();
    assertThat(replica.damage).isEmpty();
    primary.close();
    replica.close();
  }

  @Test
  void aReplicaAgreesThroughMergesCheckpointsAndRestarts() {
    for (int round = 0; round < 300; round++) {
      write(1);
      replica.follow(primary);
      assertThat(replica.stock()).isEqualTo(expected);
      primary.writer.reclaim(primary.store.log().committed().position());
      replica.loop.pass(Duration.ofMillis(100));
      if (round % 41 == 0) {
        replica.restart();
      }
      if (round % 67 == 0) {
        primary.restart();
        primary.lead();
      }
    }
    assertThat(primary.stock()).isEqualTo(expected);
    assertThat(primary.store.images().largeBlobs()).isNotEmpty();
    assertThat(primary.store.stats().segments()).isLessThan(16);
    assertThat(replica.files("checkpoint")).hasSize(1);
  }

  @Test
  void anImageCarriesListingsAndKeysToANodeThatCanThenLead() {
    WriteOutcome first = primary.write(delete("absent"), "first");
    write(100);
    long diskId = replica.store.identity().diskId();

    replica.copy(primary);
    assertThat(replica.store.identity().diskId()).isNotEqualTo(diskId);
    assertThat(replica.stock()).isEqualTo(expected);
    write(20);
    replica.follow(primary);
    replica.restart();
    replica.lead();

    assertThat(replica.stock()).isEqualTo(expected);
    assertThat(replica.write(delete("absent"), "first")).isEqualTo(first);
  }

  @Test
  void aCopyOverAFileThatProvesDamagedCostsOnlyThatFile() throws IOException {
    write(60);
    Image image = primary.image();
    image.blobs().forEach(blob -> replica.fetch(blob, primary));
    Blob blob = primary.store.images().largeBlobs().getFirst();
    Files.delete(replica.path.resolve(blob.name()));

    replica.store.recovery().install(image);

    assertThat(replica.store.recovery().repairs().wanted()).containsExactly(blob);
    assertThat(replica.store.recovery().reach().last()).isEqualTo(image.at());
  }

  @Test
  void aLogThatIsSetAsideKeepsAFileWhoseNameABadCopyTakes() {
    write(60);
    replica.copy(primary);
    Blob blob = primary.store.images().largeBlobs().getFirst();
    replica.store.recovery().setLogAside();
    replica.store.recovery().reset();
    replica.loop.settle();
    replica.store.images().dropSparesOtherThan(List.of());
    replica.store.blobs().write(blob, new byte[(int) blob.lengthBytes()], () -> {});
    replica.loop.pass(Duration.ofSeconds(5));

    replica.restart();

    assertThat(replica.store.recovery().isDamaged()).isFalse();
    assertThat(replica.stock()).isEqualTo(expected);
    assertThat(replica.files("displaced")).isEmpty();
  }

  @Test
  void aCopyLacksOlderSnapshotsButKnowsThatOthersHaveThem() {
    write(10);
    replica.copy(primary);

    Rig.assertRefused(Refusal.Code.TOO_STALE, () -> replica.stockAt(5));
  }

  @Test
  void imagesOfOneStateAreTheSameBlobsOnEveryNode() {
    write(40);
    replica.copy(primary);
    write(40);
    replica.follow(primary);

    assertThat(replica.image()).isEqualTo(primary.image());
  }

  @Test
  void aBlobWithAWrongByteIsDroppedAndCanBeCopiedAgain() {
    write(60);
    Blob blob = primary.store.images().largeBlobs().getFirst();
    byte[] bytes = primary.read(blob, 0, (int) blob.lengthBytes());
    bytes[50] ^= 1;
    replica.store.blobs().write(blob, bytes, () -> {});
    replica.loop.settle();
    assertThat(replica.store.blobs().holds(blob)).isFalse();
    assertThat(replica.store.blobs().received(blob)).isZero();

    replica.fetch(blob, primary);
    replica.loop.pass(Duration.ofMinutes(5));
    assertThat(replica.store.blobs().holds(blob)).isTrue();
  }

  @Test
  void anOutputCopiedAheadGoesWhenItsEpochEnds() {
    for (int i = 0; i < 4; i++) {
      primary.write(Rig.puts(i * 100, 100, 1), null);
    }
    Blob offer = primary.writer.offers().getFirst();
    replica.fetch(offer, primary);
    replica.follow(primary);
    replica.loop.pass(Duration.ofSeconds(5));
    assertThat(replica.store.blobs().holds(offer)).isTrue();

    primary.writer.close();
    replica.follow(primary.lead());
    for (Rig node : List.of(primary, replica)) {
      node.loop.pass(Duration.ofSeconds(5));
      assertThat(node.files("segment")).doesNotContain(offer.name());
    }
  }

  private void write(int batches) {
    for (int batch = 0; batch < batches; batch++) {
      StringBuilder lines = new StringBuilder();
      for (int line = 0; line < 20; line++) {
        String id = "k" + random.nextInt(1000);
        int stock = random.nextInt(100);
        switch (random.nextInt(5)) {
          case 0 -> {
            lines.append(delete(id));
            expected.remove(id);
          }
          case 1, 2 -> {
            lines.append(patch(id, stock));
            expected.replace(id, (long) stock);
          }
          default -> {
            lines.append(put(id, stock));
            expected.put(id, (long) stock);
          }
        }
      }
      assertThat(primary.write(lines.toString(), "key " + random.nextLong()))
          .isInstanceOf(WriteOutcome.Saved.class);
      if (random.nextInt(3) == 0) {
        primary.logMerges();
      }
    }
  }
}

package tessera.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.client.Reply;
import tessera.store.file.Checksums;
import tessera.store.id.Epoch;
import tessera.store.id.Token;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives backups of one segment, which has its epoch's name, and an image. */
final class FakeNode {
  boolean givesDigests = true;
  boolean hasRot;
  boolean isBestEffort;
  long clusterId = 7;
  int logFormat = 5;
  List<BackupDescription.Inherited> ancestors = List.of();
  String givenUp = "[]";
  String epochs = "[]";
  long bytesPerSecond = Long.MAX_VALUE;

  BackupDescription take(
      BackupRepository repository, long epoch, long position, long seq, String listing, int keep)
      throws IOException {
    var files = new LinkedHashMap<String, byte[]>();
    files.put("segment-" + epoch + "-1", endingInItsChecksum(listing));
    files.put("image-" + epoch + "-" + position, ("at " + position).getBytes(UTF_8));
    ObjectNode started =
        BackupRepository.JSON
            .createObjectNode()
            .put("id", "1")
            .put("snapshot", seq)
            .put("token", new Token(clusterId, new Epoch(epoch), seq).encode())
            .put("listings", 1)
            .put("log_format", logFormat)
            .put("epoch", epoch)
            .put("position", position);
    started.set("ancestors", BackupRepository.JSON.valueToTree(ancestors));
    started.set("given_up", BackupRepository.JSON.readTree(givenUp));
    started.set("epochs", BackupRepository.JSON.readTree(epochs));
    if (isBestEffort) {
      started.put("best_effort", true);
    }
    if (givesDigests) {
      started.put("digests", true);
    }
    files.forEach(
        (name, bytes) ->
            started
                .withArray("files")
                .addObject()
                .put("name", name)
                .put("bytes", bytes.length)
                .put("crc32c", Integer.toUnsignedLong(Checksums.of(bytes, bytes.length))));
    if (hasRot) {
      files.firstEntry().getValue()[0] ^= 1;
    }
    BackupDownload.Node node =
        (path, json) ->
            new Reply(
                200,
                path.endsWith("/read")
                    ? read(files, BackupRepository.JSON.readTree(json))
                    : BackupRepository.JSON.writeValueAsBytes(started));
    try (var download = new BackupDownload(repository, node, bytesPerSecond)) {
      BackupDescription taken = download.take(isBestEffort);
      download.keepNewest(taken, keep);
      download.requireOthersSound(taken);
      return taken;
    }
  }

  private byte[] read(Map<String, byte[]> files, JsonNode range) {
    byte[] whole = files.get(range.get("file").stringValue());
    int from = range.get("offset").intValue();
    int to = Math.min(whole.length, from + range.get("length").intValue());
    byte[] bytes = Arrays.copyOfRange(whole, from, to);
    assertThat(givesDigests || !range.has("digest")).isTrue();
    return range.has("digest") ? Checksums.sha256(bytes) : bytes;
  }

  /** As a segment's pieces do, which gives all such files of one length the same CRC32C. */
  static byte[] endingInItsChecksum(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return ByteBuffer.allocate(bytes.length + Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(bytes)
        .putInt(Checksums.of(bytes, bytes.length))
        .array();
  }
}

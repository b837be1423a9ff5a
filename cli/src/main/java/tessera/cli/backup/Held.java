package tessera.cli.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import tessera.store.file.Checksums;
import tools.jackson.databind.node.ObjectNode;

/** The files of a backup, which a node holds until this is closed. */
final class Held implements AutoCloseable {
  static final int CHUNK_BYTES = 4 << 20;

  private final Download.Node node;
  private final String id;
  private final boolean givesDigests;
  private final Thread renewing;

  /** Takes from the node's first answer what describes the holding, and not the backup. */
  Held(Download.Node node, ObjectNode started, Duration renewal) {
    this.node = node;
    this.id = started.remove("id").stringValue();
    this.givesDigests = started.remove("digests") != null;
    String anyFile = started.path("files").path(0).path("name").asString("");
    this.renewing = Thread.ofVirtual().start(() -> renew(anyFile, renewal));
  }

  /**
   * The node lets go when it is left unread, and checking one of the shelf's files may take long.
   */
  private void renew(String file, Duration period) {
    try {
      while (true) {
        Thread.sleep(period);
        post("/v1/backup/read", Map.of("id", id, "file", file, "length", 1));
      }
    } catch (InterruptedException | IOException | RuntimeException over) {
      // If the node has let go, the next read says so.
    }
  }

  byte[] read(Description.File file, long offset, long length) throws IOException {
    return post(
        "/v1/backup/read",
        Map.of("id", id, "file", file.name(), "offset", offset, "length", length));
  }

  /**
   * Whether the node's file starts with all the bytes of this one. Name, length and CRC32C cannot
   * tell: a file holds the CRC32C of each of its pieces, so its own does not depend on them.
   */
  boolean startsAs(Description.File file, Path local) throws IOException {
    if (Files.size(local) > file.bytes()) {
      return false;
    }
    try (InputStream in = Files.newInputStream(local)) {
      for (long offset = 0; offset < Files.size(local); offset += CHUNK_BYTES) {
        byte[] chunk = in.readNBytes(CHUNK_BYTES);
        if (!Arrays.equals(Checksums.sha256(chunk), digest(file, offset, chunk.length))) {
          return false;
        }
      }
    }
    return true;
  }

  private byte[] digest(Description.File file, long offset, int length) throws IOException {
    return givesDigests
        ? post(
            "/v1/backup/read",
            Map.of(
                "id", id, "file", file.name(), "offset", offset, "length", length, "digest", true))
        : Checksums.sha256(read(file, offset, length));
  }

  /** An interrupted backup must be ended too, or it takes one of the node's few places. */
  @Override
  public void close() throws IOException {
    renewing.interrupt();
    boolean interrupted = Thread.interrupted();
    try {
      post("/v1/backup/end", Map.of("id", id));
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private byte[] post(String path, Map<String, ?> members) throws IOException {
    return node.post(path, Shelf.JSON.writeValueAsString(members)).body();
  }
}

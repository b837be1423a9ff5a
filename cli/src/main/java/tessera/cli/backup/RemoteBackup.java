package tessera.cli.backup;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.apache.lucene.store.RateLimiter;
import tessera.store.file.Checksums;
import tools.jackson.databind.node.ObjectNode;

/** The files of a backup, which a node holds until this is closed. */
final class RemoteBackup implements AutoCloseable {
  static final int CHUNK_BYTES = 4 << 20;

  /** After so many without progress the command's own disk hangs, and the node may let go. */
  static final int MOST_IDLE_RENEWALS = 40;

  private final BackupDownload.Node node;
  private final String id;
  private final boolean givesDigests;
  private final Thread renewing;
  private final RateLimiter pace;
  private final int readBytes;
  private final AtomicInteger idlePeriods = new AtomicInteger();
  private volatile boolean isClosed;
  private long receivedBytes;

  /** How a file in the repository relates to the node's of the same name, length and CRC32C. */
  enum Likeness {
    SAME,
    DAMAGED_ON_THE_NODE,
    OF_ANOTHER_HISTORY
  }

  /** Takes from the node's first answer what describes the holding, and not the backup. */
  RemoteBackup(
      BackupDownload.Node node, ObjectNode started, Duration renewal, long bytesPerSecond) {
    this.node = node;
    this.pace = new RateLimiter.SimpleRateLimiter(bytesPerSecond / (double) (1 << 20));
    this.readBytes = (int) Math.min(CHUNK_BYTES, bytesPerSecond);
    this.id = started.remove("id").stringValue();
    this.givesDigests = started.remove("digests") != null;
    String anyFile = started.path("files").path(0).path("name").asString("");
    this.renewing = Thread.ofVirtual().start(() -> renew(anyFile, renewal));
  }

  /**
   * The node lets go when it is left unread, and checking one of the repository's files may take
   * long.
   */
  private void renew(String file, Duration period) {
    while (!isClosed) {
      try {
        Thread.sleep(period);
        if (idlePeriods.incrementAndGet() <= MOST_IDLE_RENEWALS) {
          post("/v1/backup/read", Map.of("id", id, "file", file, "length", 1));
        }
      } catch (InterruptedException | IOException | RuntimeException failure) {
        // If the node has let go, the next read says so.
      }
    }
  }

  /** Call it as any long work proceeds that asks nothing of the node. */
  void noteProgress() {
    idlePeriods.set(0);
  }

  /** The next bytes from an offset, at the rate that is allowed. */
  byte[] read(BackupDescription.File file, long offset) throws IOException {
    return read(file, offset, readBytes);
  }

  /** The same, but all of one chunk. */
  byte[] readChunk(BackupDescription.File file, long offset) throws IOException {
    ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(CHUNK_BYTES, file.bytes() - offset));
    while (chunk.hasRemaining()) {
      chunk.put(read(file, offset + chunk.position(), Math.min(readBytes, chunk.remaining())));
    }
    return chunk.array();
  }

  private byte[] read(BackupDescription.File file, long offset, int length) throws IOException {
    byte[] chunk =
        post(
            "/v1/backup/read",
            Map.of("id", id, "file", file.name(), "offset", offset, "length", length));
    noteProgress();
    receivedBytes += chunk.length;
    pace.pause(chunk.length);
    return chunk;
  }

  long receivedBytes() {
    return receivedBytes;
  }

  static IOException arrivedDamaged(BackupDescription.File file) {
    return new IOException(file.name() + " arrived damaged; try again, or from another node");
  }

  /** The SHA-256 of each chunk of the node's file, one after another. */
  byte[] digests(BackupDescription.File file) throws IOException {
    var all = new ByteArrayOutputStream();
    for (long offset = 0; offset < file.bytes(); offset += CHUNK_BYTES) {
      all.writeBytes(digest(file, offset, (int) Math.min(CHUNK_BYTES, file.bytes() - offset)));
    }
    return all.toByteArray();
  }

  /** Where digests differ the whole is read once more, since the node may be mending it. */
  Likeness compare(BackupDescription.File file, BackupStorage storage) throws IOException {
    var crc = new CRC32C();
    boolean isSame = true;
    try (InputStream in = storage.open(file.nameInRepository())) {
      for (long offset = 0; offset < file.bytes(); ) {
        byte[] chunk = read(file, offset);
        crc.update(chunk);
        isSame &= Arrays.equals(chunk, in.readNBytes(chunk.length));
        offset += chunk.length;
      }
    }
    if (crc.getValue() != file.crc32c()) {
      return Likeness.DAMAGED_ON_THE_NODE;
    }
    return isSame ? Likeness.SAME : Likeness.OF_ANOTHER_HISTORY;
  }

  /**
   * Whether the node's file starts with all the bytes of this one. Name, length and CRC32C cannot
   * tell: a file holds the CRC32C of each of its pieces, so its own does not depend on them.
   */
  boolean startsAs(BackupDescription.File file, Path local) throws IOException {
    if (Files.size(local) > file.bytes()) {
      return false;
    }
    int step = givesDigests ? CHUNK_BYTES : readBytes;
    try (InputStream in = Files.newInputStream(local)) {
      for (long offset = 0; offset < Files.size(local); offset += step) {
        byte[] chunk = in.readNBytes(step);
        if (!Arrays.equals(Checksums.sha256(chunk), digest(file, offset, chunk.length))) {
          return false;
        }
      }
    }
    return true;
  }

  private byte[] digest(BackupDescription.File file, long offset, int length) throws IOException {
    noteProgress();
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
    isClosed = true;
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
    return node.post(path, BackupRepository.JSON.writeValueAsString(members)).body();
  }
}

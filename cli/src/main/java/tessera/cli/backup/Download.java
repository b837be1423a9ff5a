package tessera.cli.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.lucene.store.RateLimiter;
import tessera.client.Reply;
import tessera.store.env.Disk;
import tessera.store.env.FileDisk;
import tools.jackson.databind.node.ObjectNode;

/** Adds a backup to a {@link Shelf}, fetching only the files that it lacks. */
public final class Download implements AutoCloseable {
  private static final int CHUNK_BYTES = 4 << 20;
  private static final String PARTIAL = ".part";

  /** Nothing else in the directory is ever removed. */
  private static final Pattern OURS =
      Pattern.compile("[a-z]+(-[0-9a-f]+)+\\.[0-9a-f]{8}(\\.part)?|backup-[0-9]+\\.json(\\.part)?");

  /** The node that is backed up. */
  @FunctionalInterface
  public interface Node {
    /** Gives the answer if the request succeeded, and throws otherwise. */
    Reply post(String path, String json) throws IOException;
  }

  private final Shelf shelf;
  private final FileDisk files;
  private final Node node;
  private final RateLimiter pace;
  private final long chunkBytes;
  private long fetchedBytes;

  /** Holds the directory against other downloads until it is closed. */
  public Download(Path directory, Node node, long bytesPerSecond) {
    this.shelf = new Shelf(directory);
    this.files = FileDisk.open(directory);
    this.node = node;
    this.pace = new RateLimiter.SimpleRateLimiter(bytesPerSecond / (double) (1 << 20));
    this.chunkBytes = Math.min(CHUNK_BYTES, bytesPerSecond);
  }

  /** Checks files before and after the node holds them, since it lets go when left unread. */
  public Description take() throws IOException {
    Optional<Description> last = shelf.backups().reversed().stream().findFirst();
    Set<Description.File> sound = new HashSet<>();
    for (Description.File file : last.map(Description::files).orElse(List.of())) {
      if (shelf.isSound(file)) {
        sound.add(file);
      }
    }
    ObjectNode started = (ObjectNode) node.post("/v1/backup", "").json();
    String id = started.remove("id").stringValue();
    Description backup;
    List<Description.File> fetched = new ArrayList<>();
    try (Ending _ = () -> end(id)) {
      backup = describe(started);
      if (last.isPresent() && last.get().clusterId() != backup.clusterId()) {
        throw new IOException(shelf.directory() + " holds the backups of another cluster");
      }
      for (Description.File file : backup.files()) {
        if (!sound.contains(file) && !shelf.isSound(file)) {
          fetch(id, file);
          fetched.add(file);
        }
      }
    }
    for (Description.File file : fetched) {
      shelve(file);
    }
    publish(backup);
    return backup;
  }

  public long fetchedBytes() {
    return fetchedBytes;
  }

  /** Removes all but the newest backups, and every file that those do not use. */
  public void keepNewest(int count) throws IOException {
    Set<String> used = new HashSet<>();
    for (Description backup : shelf.backups().reversed().stream().limit(count).toList()) {
      used.add(Shelf.nameOf(backup));
      backup.files().forEach(file -> used.add(file.nameOnShelf()));
    }
    List<String> unused =
        files.list().stream()
            .filter(OURS.asMatchPredicate())
            .filter(name -> !used.contains(name))
            .toList();
    // Descriptions first, so that a crash leaves none without its files.
    unused.stream().filter(name -> name.endsWith(".json")).forEach(files::delete);
    files.syncDirectory();
    unused.forEach(files::delete);
  }

  @Override
  public void close() {
    files.close();
  }

  private static Description describe(ObjectNode started) {
    started.put("format", Description.FORMAT);
    started.put("taken", Instant.now().truncatedTo(ChronoUnit.SECONDS).toString());
    return Shelf.JSON.treeToValue(started, Description.class);
  }

  private void fetch(String id, Description.File file) throws IOException {
    String partial = file.nameOnShelf() + PARTIAL;
    try (Disk.File to = files.open(partial).orElseGet(() -> files.create(partial))) {
      for (long offset; (offset = to.length()) < file.bytes(); ) {
        var range = Map.of("id", id, "file", file.name(), "offset", offset, "length", chunkBytes);
        byte[] chunk = node.post("/v1/backup/read", json(range)).body();
        to.write(offset, MemorySegment.ofArray(chunk));
        fetchedBytes += chunk.length;
        pace.pause(chunk.length);
      }
    }
  }

  /** An interrupted backup must be ended too, or it takes one of the node's few places. */
  private void end(String id) throws IOException {
    boolean interrupted = Thread.interrupted();
    try {
      node.post("/v1/backup/end", json(Map.of("id", id)));
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void shelve(Description.File file) throws IOException {
    String partial = file.nameOnShelf() + PARTIAL;
    try (Disk.File whole = files.open(partial).orElseThrow()) {
      whole.sync();
    }
    if (!Shelf.copy(shelf.directory().resolve(partial), file, OutputStream.nullOutputStream())) {
      files.delete(partial);
      throw new IOException(file.name() + " arrived damaged; try again, or from another node");
    }
    files.rename(partial, file.nameOnShelf());
  }

  private void publish(Description backup) {
    files.syncDirectory();
    String name = Shelf.nameOf(backup);
    try (Disk.File to = files.create(name + PARTIAL)) {
      to.write(0, MemorySegment.ofArray(Shelf.JSON.writeValueAsBytes(backup)));
      to.sync();
    }
    files.rename(name + PARTIAL, name);
    files.syncDirectory();
  }

  private static String json(Map<String, ?> members) {
    return Shelf.JSON.writeValueAsString(members);
  }

  private interface Ending extends AutoCloseable {
    @Override
    void close() throws IOException;
  }
}

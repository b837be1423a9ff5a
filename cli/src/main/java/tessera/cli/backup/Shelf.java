package tessera.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import tessera.store.log.Epoch;
import tessera.store.log.Jump;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A directory of one cluster's backups. It need not be writable, except to note a restore.
 *
 * <pre>
 * backup-SNAPSHOT.json   a {@link Description}
 * NAME.CRC32C            a file of one backup or of several
 * NAME.CRC32C.part       the start of one, which the next backup goes on with
 * restore-EPOCH          an empty file, for each restore that was made from here
 * </pre>
 */
public record Shelf(Path directory) {
  static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  private static final Pattern DESCRIPTION = Pattern.compile("backup-[0-9]+\\.json");
  private static final String RESTORE = "restore-";

  static String nameOf(Description backup) {
    return "backup-" + backup.snapshot() + ".json";
  }

  /** Oldest first. */
  public List<Description> backups() throws IOException {
    List<Description> backups = new ArrayList<>();
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.toList()) {
        if (DESCRIPTION.matcher(entry.getFileName().toString()).matches()) {
          backups.add(read(entry));
        }
      }
    }
    backups.sort(
        Comparator.comparingLong(Description::epoch).thenComparingLong(Description::position));
    return backups;
  }

  /** The backup of a snapshot, or the newest. */
  public Description find(@Nullable Long snapshot) throws IOException {
    List<Description> all = backups();
    String wanted = snapshot == null ? "" : " of snapshot " + snapshot;
    return all.reversed().stream()
        .filter(backup -> snapshot == null || backup.snapshot() == snapshot)
        .findFirst()
        .orElseThrow(() -> new IOException(directory + " holds no backup" + wanted));
  }

  /**
   * The epoch for a restore of any of these backups. It follows every backup and every noted
   * restore, even if the clock is behind them.
   */
  public Epoch epochOfRestore(Instant now) throws IOException {
    long known;
    try (Stream<Path> entries = Files.list(directory)) {
      known =
          entries
              .map(entry -> entry.getFileName().toString())
              .filter(name -> name.matches(RESTORE + "[0-9]{1,18}"))
              .mapToLong(name -> Long.parseLong(name.substring(RESTORE.length())))
              .max()
              .orElse(0);
    }
    long millis = now.toEpochMilli();
    for (Description backup : backups()) {
      known = Math.max(known, backup.epoch());
      millis = Math.max(millis, Instant.parse(backup.taken()).toEpochMilli());
    }
    return Jump.restoredAfter(new Epoch(known), millis);
  }

  /** Durably tells later restores of this one, before its cluster can issue a seq. */
  public void noteRestore(Epoch epoch) throws IOException {
    Files.createFile(directory.resolve(RESTORE + epoch.value()));
    IOUtils.fsync(directory, /* isDir= */ true);
  }

  /** Whether a file is here, whole and unchanged. */
  public boolean isSound(Description.File file) throws IOException {
    Path path = directory.resolve(file.nameOnShelf());
    return Files.exists(path) && copy(path, file, OutputStream.nullOutputStream());
  }

  /** Copies a backup's files into a node's directory, checking each. */
  public void copyTo(Path data, Description backup) throws IOException {
    for (Description.File file : backup.files()) {
      Path from = directory.resolve(file.nameOnShelf());
      try (OutputStream to = Files.newOutputStream(data.resolve(file.name()), CREATE_NEW)) {
        if (!copy(from, file, to)) {
          throw new IOException(from + " fails its checksum");
        }
      }
    }
  }

  /** Returns whether what it copied was the file expected. */
  static boolean copy(Path from, Description.File expected, OutputStream to) throws IOException {
    CRC32C crc = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(from), crc)) {
      return in.transferTo(to) == expected.bytes() && crc.getValue() == expected.crc32c();
    }
  }

  private static Description read(Path path) throws IOException {
    try {
      return JSON.readValue(Files.readAllBytes(path), Description.class);
    } catch (JacksonException e) {
      throw new IOException(path + " does not describe a backup", e);
    }
  }
}

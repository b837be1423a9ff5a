package tessera.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import tessera.store.log.Epoch;
import tessera.store.log.Jump;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A directory of one cluster's backups. It need not be writable, except to note a restore.
 *
 * <pre>
 * backup-SNAPSHOT.json   a {@link Description}
 * backup-SNAPSHOT-N.json another of the same snapshot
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

  private static final String RESTORE = "restore-";

  /** Sets apart even the restores under a clock that has stopped. */
  private static final int CHANCE_MILLIS = 1_000;

  private static final Duration MOST_SKEW = Duration.ofDays(1);

  /** A backup, and the name of its description. */
  public record Entry(String name, Description backup) {}

  /**
   * What the directory holds.
   *
   * @param readable oldest first
   * @param damaged the names of the descriptions that cannot be read
   */
  public record Contents(List<Entry> readable, List<String> damaged) {}

  public Contents contents() throws IOException {
    List<Entry> readable = new ArrayList<>();
    List<String> damaged = new ArrayList<>();
    for (DescriptionFile file : descriptionFiles()) {
      file.read(directory)
          .ifPresentOrElse(
              backup -> readable.add(new Entry(file.name(), backup)),
              () -> damaged.add(file.name()));
    }
    readable.sort(Comparator.comparing(entry -> entry.backup().image().at()));
    return new Contents(readable, damaged);
  }

  /** Those that can be read, oldest first. */
  public List<Description> backups() throws IOException {
    return contents().readable().stream().map(Entry::backup).toList();
  }

  List<DescriptionFile> descriptionFiles() throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .flatMap(entry -> DescriptionFile.named(entry.getFileName().toString()).stream())
          .sorted(
              Comparator.comparingLong(DescriptionFile::snapshot)
                  .thenComparingInt(DescriptionFile::number))
          .toList();
    }
  }

  /** The newest backup of a snapshot, or of all. An older one never stands in for it unasked. */
  public Description find(@Nullable Long snapshot) throws IOException {
    Contents contents = contents();
    Optional<Entry> found =
        contents.readable().reversed().stream()
            .filter(entry -> snapshot == null || entry.backup().snapshot() == snapshot)
            .findFirst();
    for (DescriptionFile file : descriptionFiles().reversed()) {
      if (found.isPresent() && found.get().name().equals(file.name())) {
        break;
      }
      if (contents.damaged().contains(file.name())
          && (snapshot == null || file.snapshot() == snapshot)) {
        throw new IOException(
            directory.resolve(file.name())
                + " is damaged or describes no backup; move it away, or give another --snapshot");
      }
    }
    String wanted = snapshot == null ? "" : " of snapshot " + snapshot;
    return found
        .orElseThrow(() -> new IOException(directory + " holds no backup" + wanted))
        .backup();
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
    long takenMillis = Long.MIN_VALUE;
    for (Description backup : backups()) {
      known = Math.max(known, backup.epoch());
      takenMillis = Math.max(takenMillis, Instant.parse(backup.taken()).toEpochMilli());
    }
    long millis = now.toEpochMilli();
    if (millis <= Math.max(known, takenMillis)) {
      // Another restore may have been made from a copy of this directory, which looked the same.
      millis += ThreadLocalRandom.current().nextInt(CHANCE_MILLIS);
    }
    // Of two clocks that nearly agree either may be right, and a jump would pass later restores.
    boolean isAbsurd = millis + MOST_SKEW.toMillis() < takenMillis;
    return Jump.restoredAfter(
        new Epoch(known), isAbsurd ? Jump.notBefore(takenMillis, millis) : millis);
  }

  /** Durably tells later restores of this one, before its cluster can issue a seq. */
  public void noteRestore(Epoch epoch) throws IOException {
    Files.createFile(directory.resolve(RESTORE + epoch.value()));
    IOUtils.fsync(directory, /* isDir= */ true);
  }

  /** Whether a file is here, whole and unchanged. */
  public boolean isSound(Description.File file) throws IOException {
    return isSound(file, () -> {});
  }

  boolean isSound(Description.File file, Runnable onProgress) throws IOException {
    Path path = directory.resolve(file.nameOnShelf());
    try {
      return Files.exists(path) && copy(path, file, discarding(onProgress));
    } catch (IOException failure) {
      requireDamage(failure);
      return false;
    }
  }

  static boolean isReadable(Path path, Runnable onProgress) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      in.transferTo(discarding(onProgress));
      return true;
    } catch (IOException failure) {
      requireDamage(failure);
      return false;
    }
  }

  /** A file that opens and cannot be read is damaged. Any other failure is thrown again. */
  static void requireDamage(IOException failure) throws IOException {
    if (failure instanceof FileSystemException || failure instanceof ClosedByInterruptException) {
      throw failure;
    }
  }

  private static OutputStream discarding(Runnable onWrite) {
    return new OutputStream() {
      @Override
      public void write(int oneByte) {
        onWrite.run();
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        onWrite.run();
      }
    };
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
}

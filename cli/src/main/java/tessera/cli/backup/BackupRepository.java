package tessera.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A directory, or a prefix in a bucket, with the backups of one cluster, and of those that it has
 * replaced. It is only read here.
 *
 * <pre>
 * backup-SNAPSHOT.json   a {@link BackupDescription}
 * backup-SNAPSHOT-N.json another of the same snapshot
 * backup-gG-SNAPSHOT...  the same, of the cluster that came G after the first
 * NAME.CRC32C            a file of one backup or of several
 * NAME.CRC32C.part       the start of one, which the next backup goes on with
 * files/RUN/             in an object store, the files that one run added
 * tessera.run            there too, the {@link LastRun}
 * </pre>
 */
public record BackupRepository(BackupStorage storage) {
  static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  private static final int MAX_LISTINGS = 10;

  /** A backup, and the name of its description. */
  public record Entry(String name, BackupDescription backup) {}

  /**
   * What the directory holds.
   *
   * @param readable oldest first
   * @param damaged the names of the descriptions that cannot be read
   * @param abandoned the names of those that a killed run wrote too late
   */
  public record Contents(List<Entry> readable, List<String> damaged, List<String> abandoned) {
    List<BackupDescription> backups() {
      return readable.stream().map(Entry::backup).toList();
    }
  }

  public BackupRepository(Path directory) {
    this(new DirectoryStorage(directory));
  }

  /** The one at {@code s3://BUCKET/PREFIX}. Nothing is asked of the store until it is used. */
  public static BackupRepository inS3(String url) {
    return new BackupRepository(new S3Storage(url));
  }

  @Override
  public String toString() {
    return storage.toString();
  }

  /** Lists again if a backup removes or replaces a description meanwhile. */
  public Contents contents() throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return readContents();
      } catch (NoSuchFileException gone) {
        if (tries == MAX_LISTINGS) {
          throw gone;
        }
      }
    }
  }

  private Contents readContents() throws IOException {
    List<Entry> readable = new ArrayList<>();
    List<String> damaged = new ArrayList<>();
    for (DescriptionFile file : descriptionFiles()) {
      file.read(storage)
          .ifPresentOrElse(
              backup -> readable.add(new Entry(file.name(), backup)),
              () -> damaged.add(file.name()));
    }
    List<String> runs = LastRun.in(storage).abandoned();
    List<Entry> late = readable.stream().filter(each -> runs.contains(each.backup.run())).toList();
    readable.removeAll(late);
    return new Contents(inOrder(readable), damaged, late.stream().map(Entry::name).toList());
  }

  /**
   * A run that could not read the other descriptions has given its own too low a generation. So a
   * cluster has the greatest of its backups', and a greater one than its ancestors.
   *
   * <p>A follower and its source share their id and their seqs, but not the places in their logs.
   * The backups of one snapshot stay in the order of their names, in which they were taken.
   */
  private static List<Entry> inOrder(List<Entry> entries) {
    Map<Long, Integer> generations = new HashMap<>();
    entries.stream()
        .map(Entry::backup)
        .sorted(Comparator.comparingInt(backup -> backup.ancestors().size()))
        .forEach(
            backup -> {
              int least =
                  backup.ancestors().stream()
                      .mapToInt(ancestor -> generations.getOrDefault(ancestor.clusterId(), -1) + 1)
                      .reduce(backup.generation(), Math::max);
              generations.merge(backup.clusterId(), least, Math::max);
            });
    return entries.stream()
        .map(
            each ->
                new Entry(
                    each.name,
                    each.backup.in(requireNonNull(generations.get(each.backup.clusterId())))))
        .sorted(
            Comparator.comparingInt((Entry each) -> each.backup.generation())
                .thenComparingLong(each -> each.backup.snapshot()))
        .toList();
  }

  /** Those that can be read, oldest first. */
  public List<BackupDescription> backups() throws IOException {
    return contents().backups();
  }

  /** All that it may have written, among other names. */
  Set<String> names() throws IOException {
    Set<String> names = new LinkedHashSet<>(storage.list());
    names.addAll(storage.listFolders());
    return names;
  }

  List<DescriptionFile> descriptionFiles() throws IOException {
    return storage.list().stream()
        .flatMap(name -> DescriptionFile.named(name).stream())
        .sorted(
            Comparator.comparingInt(DescriptionFile::generation)
                .thenComparingLong(DescriptionFile::snapshot)
                .thenComparingInt(DescriptionFile::number))
        .toList();
  }

  public BackupDescription find(@Nullable Long snapshot) throws IOException {
    return find(snapshot, null);
  }

  /**
   * The newest backup of a snapshot and a cluster, where null stands for any. An older one never
   * stands in for it unasked.
   */
  public BackupDescription find(@Nullable Long snapshot, @Nullable Long clusterId)
      throws IOException {
    Contents contents = contents();
    List<Entry> matching =
        contents.readable().reversed().stream()
            .filter(entry -> snapshot == null || entry.backup().snapshot() == snapshot)
            .filter(entry -> clusterId == null || entry.backup().clusterId() == clusterId)
            .toList();
    Optional<Entry> found = matching.stream().findFirst();
    List<Long> clusters =
        matching.stream()
            .map(Entry::backup)
            .filter(
                each ->
                    snapshot != null
                        || each.generation() == matching.getFirst().backup().generation())
            .map(BackupDescription::clusterId)
            .distinct()
            .toList();
    if (clusters.size() > 1) {
      throw new IOException(
          "%s holds such a backup of each of the clusters %s; choose one with --of-cluster"
              .formatted(storage, clusters));
    }
    for (DescriptionFile file : descriptionFiles().reversed()) {
      if (found.isPresent() && found.get().name().equals(file.name())) {
        break;
      }
      if (contents.damaged().contains(file.name())
          && (snapshot == null || file.snapshot() == snapshot)) {
        throw new IOException(
            "%s/%s: %s. To do without it, move it away, or give another --snapshot"
                .formatted(storage, file.name(), faultOfDescription(file.name())));
      }
    }
    String wanted =
        (snapshot == null ? "" : " of snapshot " + snapshot)
            + (clusterId == null ? "" : " of cluster " + clusterId);
    return found.orElseThrow(() -> new IOException(storage + " holds no backup" + wanted)).backup();
  }

  /** Takes one that could not be read. */
  String faultOfDescription(String name) {
    if (storage.failedToSend(name)) {
      return faultOfFiles(List.of(name));
    }
    int format = statedFormatOf(name);
    return format > BackupDescription.FORMAT
        ? "of backup format %d, which takes a newer release to read".formatted(format)
        : "damaged, or describes no backup";
  }

  private int statedFormatOf(String name) {
    try (InputStream in = storage.open(name)) {
      return JSON.readTree(in.readAllBytes()).path("format").asInt(0);
    } catch (IOException | JacksonException unreadable) {
      return 0;
    }
  }

  /** Takes some that are not sound. A store answers alike while it is down, and after a loss. */
  String faultOfFiles(List<String> names) {
    List<String> damaged = names.stream().filter(name -> !storage.failedToSend(name)).toList();
    if (damaged.isEmpty() && names.stream().allMatch(storage::isArchived)) {
      return "the store has archived " + names + "; have it restore them, and try again";
    }
    return damaged.isEmpty()
        ? "the store fails to send " + names + "; it may be down, so try again"
        : "missing or damaged " + damaged;
  }

  /** Whether a file is here, whole and unchanged. */
  public boolean isSound(BackupDescription.File file) throws IOException {
    return isSound(file, () -> {});
  }

  boolean isSound(BackupDescription.File file, Runnable onProgress) throws IOException {
    try {
      return copy(storage.open(file.nameInRepository()), file, discarding(onProgress));
    } catch (NoSuchFileException missing) {
      return false;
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

  /** Copies those of a backup's files that have a name in a node's directory, checking each. */
  public void copyTo(Path data, BackupDescription backup, Map<String, String> names)
      throws IOException {
    for (BackupDescription.File file : backup.files()) {
      String name = names.get(file.name());
      if (name == null) {
        continue;
      }
      String from = file.nameInRepository();
      try (OutputStream to = Files.newOutputStream(data.resolve(name), CREATE_NEW)) {
        if (!copy(storage.open(from), file, to)) {
          throw new IOException(storage + "/" + from + " fails its checksum");
        }
      }
    }
  }

  /** Returns whether what it copied was the file expected. It closes its input. */
  static boolean copy(InputStream from, BackupDescription.File expected, OutputStream to)
      throws IOException {
    CRC32C crc = new CRC32C();
    try (InputStream in = new CheckedInputStream(from, crc)) {
      return in.transferTo(to) == expected.bytes() && crc.getValue() == expected.crc32c();
    }
  }
}

package tessera.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tessera.client.Reply;
import tessera.store.checkpoint.GroupImages;
import tessera.store.config.Formats;
import tessera.store.id.GroupId;
import tessera.store.id.Token;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds a backup to a {@link BackupRepository}, fetching only the files that it lacks. */
public final class BackupDownload implements AutoCloseable {
  static final String PARTIAL = ".part";
  private static final Duration RENEWAL = Duration.ofSeconds(15);

  /** The node that is backed up. */
  @FunctionalInterface
  public interface Node {
    /** Gives the answer if the request succeeded, and throws otherwise. */
    Reply post(String path, String json) throws IOException;
  }

  private final BackupRepository repository;
  private final BackupStorage.Writer files;
  private final Node node;
  private final long bytesPerSecond;
  private final Set<BackupDescription.File> sound = new HashSet<>();
  private long fetchedBytes;
  private JsonNode epochs = BackupRepository.JSON.missingNode();
  private JsonNode givenUp = BackupRepository.JSON.missingNode();

  public BackupDownload(Path directory, Node node, long bytesPerSecond) throws IOException {
    this(new BackupRepository(directory), node, bytesPerSecond);
  }

  /** Holds the repository against other downloads until it is closed. */
  public BackupDownload(BackupRepository repository, Node node, long bytesPerSecond)
      throws IOException {
    this.repository = repository;
    this.files = repository.storage().lock();
    this.node = node;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Checks what files it can before and after the node holds them, since that costs it disk. */
  public BackupDescription take() throws IOException {
    return take(/* isBestEffort= */ false);
  }

  /**
   * The same, of either kind. A best-effort backup shares a repository with no other, since it may
   * have less than an earlier one, or more than a later.
   */
  public BackupDescription take(boolean isBestEffort) throws IOException {
    BackupRepository.Contents earlier = repository.contents();
    if ((isBestEffort && !earlier.damaged().isEmpty())
        || earlier.backups().stream().anyMatch(other -> isBestEffort || other.bestEffort())) {
      throw new IOException(
          repository
              + " holds a backup, and a best-effort one needs a directory to itself; use another");
    }
    Optional<BackupDescription> last = earlier.backups().reversed().stream().findFirst();
    for (BackupDescription.File file : last.map(BackupDescription::files).orElse(List.of())) {
      if (files.has(file, () -> {})) {
        sound.add(file);
      }
    }
    ObjectNode started =
        (ObjectNode) node.post("/v1/backup", isBestEffort ? "{\"best_effort\": true}" : "").json();
    givenUp = started.path("given_up");
    epochs = started.path("epochs");
    BackupDescription backup;
    List<BackupStorage.Fetched> fetched = new ArrayList<>();
    try (var remote = new RemoteBackup(node, started, RENEWAL, bytesPerSecond)) {
      backup = describe(started);
      if (last.isPresent()) {
        backup = backup.in(generationAfter(last.get(), backup));
      }
      backup = files.begin(backup, earlier);
      // What interrupted runs have left may take the room that this one needs.
      BackupPruner.removeUnused(repository, files, backup.files());
      for (BackupDescription.File file : backup.files()) {
        if (!sound.contains(file) && !files.has(file, remote::noteProgress)) {
          long before = remote.receivedBytes();
          fetched.add(files.fetch(file, remote));
          fetchedBytes += remote.receivedBytes() - before;
        } else {
          requireSame(remote, file);
        }
      }
    }
    for (BackupStorage.Fetched file : fetched) {
      file.finish();
    }
    sound.addAll(backup.files());
    Optional<String> objection = PartitionCheck.objection(repository, backup);
    if (objection.isPresent()) {
      throw new IOException(
          "the node's backup " + objection.get() + "; take another in two minutes");
    }
    files.publish(nameFor(backup), backup);
    return backup;
  }

  public long fetchedBytes() {
    return fetchedBytes;
  }

  /** Removes all but this backup and the newest others, and every file that those do not use. */
  public void keepNewest(BackupDescription taken, int count) throws IOException {
    BackupPruner.keep(repository, files, taken, count, other -> supersedes(taken, other));
  }

  /** Fails if any of the other backups that are kept cannot be restored. */
  public void requireOthersSound(BackupDescription taken) throws IOException {
    List<String> objections = BackupCheck.of(repository, sound).objections();
    if (!objections.isEmpty()) {
      throw new IOException(
          "the backup of snapshot %d is sound, but others in %s cannot be restored: %s. Put back the files that are lost for good, or delete the descriptions that need them"
              .formatted(taken.snapshot(), repository, String.join("; ", objections)));
    }
  }

  /** Whether the backup that was just taken comes after all the writes of another. */
  public boolean supersedes(BackupDescription taken, BackupDescription other) {
    return taken.sharesHistoryWith(other)
        && !wasIssuedAgain(Token.parse(other.token()))
        && givenUp
            .valueStream()
            .noneMatch(
                seqs ->
                    seqs.path("first_seq").longValue() <= other.snapshot()
                        && other.snapshot() <= seqs.path("last_seq").longValue());
  }

  @Override
  public void close() throws IOException {
    files.close();
  }

  /** Old disks can lose a write unseen. Its seq then belongs to another epoch than its token's. */
  private boolean wasIssuedAgain(Token token) {
    return epochs
        .valueStream()
        .filter(term -> term.path("first_seq").longValue() <= token.seq())
        .reduce((_, later) -> later)
        .filter(term -> term.path("epoch").longValue() != token.epoch().value())
        .isPresent();
  }

  private static BackupDescription describe(ObjectNode started) {
    started.put("format", formatOf(started));
    started.put("taken", Instant.now().truncatedTo(ChronoUnit.SECONDS).toString());
    return BackupDescription.of(started);
  }

  private static int formatOf(ObjectNode started) {
    int log = started.path("log_format").asInt(0);
    var firstFile = GroupImages.Name.parse(started.at("/files/0/name").asString(""));
    if (log >= Formats.SIXTH_LOG) {
      return log == Formats.SIXTH_LOG ? BackupDescription.FOURTH_FORMAT : BackupDescription.FORMAT;
    } else if (started.has("best_effort")) {
      return BackupDescription.THIRD_FORMAT;
    }
    return started.path("ancestors").isEmpty() && firstFile.partition() == GroupId.NO_PARTITION
        ? BackupDescription.FIRST_FORMAT
        : BackupDescription.SECOND_FORMAT;
  }

  /** A backup that came before the newest would be neither restored by default, nor kept. */
  private int generationAfter(BackupDescription newest, BackupDescription backup)
      throws IOException {
    if (newest.clusterId() != backup.clusterId()) {
      requireToReplace(newest, backup);
      return newest.generation() + 1;
    }
    if (backup.snapshot() < newest.snapshot()) {
      throw new IOException(
          "%s holds a backup of snapshot %d, and this cluster is only at %d, so that one is of a restore or recovery which this cluster has not been through; use another directory, or move away the later backup-*.json"
              .formatted(repository, newest.snapshot(), backup.snapshot()));
    }
    return newest.generation();
  }

  /** A directory passes on to a related cluster, and never back: both may be running. */
  private void requireToReplace(BackupDescription newest, BackupDescription backup)
      throws IOException {
    if (Collections.disjoint(newest.lineage(), backup.lineage())) {
      throw new IOException(repository + " holds the backups of another cluster");
    }
    if (repository.backups().stream()
        .anyMatch(each -> each.lineage().contains(backup.clusterId()))) {
      throw new IOException(
          "%s has passed to cluster %d, which came after this one; use another directory, or move away the later backup-g*.json"
              .formatted(repository, newest.clusterId()));
    }
  }

  private void requireSame(RemoteBackup remote, BackupDescription.File file) throws IOException {
    if (files.isSame(file, remote)) {
      return;
    }
    switch (remote.compare(file, repository.storage())) {
      case SAME -> {}
      case DAMAGED_ON_THE_NODE ->
          throw new IOException(
              file.name()
                  + " is damaged on the node, and sound in the backups; try another node, or again once this one has mended it");
      case OF_ANOTHER_HISTORY ->
          throw new IOException(
              "%s in %s is not this cluster's file of that name, so the backups there are of another history; use a new directory"
                  .formatted(file.nameInRepository(), repository));
    }
  }

  /**
   * A backup replaces only one that has the same files, and only the last of its snapshot, since a
   * delete of any other may be under way.
   */
  private String nameFor(BackupDescription backup) throws IOException {
    Optional<DescriptionFile> last =
        repository.descriptionFiles().reversed().stream()
            .filter(
                file ->
                    file.generation() == backup.generation()
                        && file.snapshot() == backup.snapshot())
            .findFirst();
    if (last.isPresent()
        && last.get()
            .read(repository.storage())
            .filter(other -> other.files().equals(backup.files()))
            .isPresent()) {
      return last.get().name();
    }
    int number = last.map(DescriptionFile::number).orElse(0) + 1;
    return new DescriptionFile(backup.generation(), backup.snapshot(), number).name();
  }
}

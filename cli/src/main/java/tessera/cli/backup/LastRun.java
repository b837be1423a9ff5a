package tessera.cli.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/**
 * What the last run in an object store set out to do, where any of its requests may yet arrive.
 *
 * <p>A run writes this before it copies or deletes anything. It takes over only the files of the
 * newest backup and of the run before, and has the others in a folder of its own. So no name that
 * one run has left out, and may have deleted, is ever used again.
 *
 * @param awaited the files of its backup, until that has a description
 * @param abandoned the newest runs that were seen to have none when the next began. Their files may
 *     be gone, so a description of theirs is no backup.
 */
record LastRun(
    String id, long clusterId, List<BackupDescription.File> awaited, List<String> abandoned) {
  static final String NAME = "tessera.run";

  private static final LastRun NONE = new LastRun("", 0, List.of(), List.of());
  private static final int MAX_ABANDONED = 100;

  /** Takes a damaged one for none, which costs only the files that a killed run had copied. */
  static LastRun in(BackupStorage storage) throws IOException {
    try (InputStream in = storage.open(NAME)) {
      return BackupRepository.JSON.readValue(in.readAllBytes(), LastRun.class);
    } catch (NoSuchFileException | JacksonException unusable) {
      return NONE;
    } catch (IOException failure) {
      BackupRepository.requireDamage(failure);
      return NONE;
    }
  }

  /** Another cluster's files may be namesakes. */
  List<BackupDescription.File> leftFor(long cluster) {
    return cluster == clusterId ? awaited : List.of();
  }

  /** A description that cannot be read just now may be this run's. */
  LastRun followedBy(String nextId, BackupDescription next, BackupRepository.Contents found) {
    boolean mayBeDone =
        awaited.isEmpty()
            || !found.damaged().isEmpty()
            || found.backups().stream().anyMatch(each -> each.run().equals(id));
    return new LastRun(
        nextId,
        next.clusterId(),
        next.files().stream().filter(file -> !file.folder().isEmpty()).toList(),
        mayBeDone
            ? abandoned
            : Stream.concat(Stream.of(id), abandoned.stream()).limit(MAX_ABANDONED).toList());
  }

  LastRun done() {
    return new LastRun(id, clusterId, List.of(), abandoned);
  }
}

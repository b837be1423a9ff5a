package tessera.cli.backup;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Removes the backups that are not to be kept, and their files. It removes nothing else. */
final class BackupPruner {
  private BackupPruner() {}

  /**
   * Keeps this backup and the newest others of its history, so many in all. It keeps all of any
   * other history, since they may be the last copy of writes that a restore or a recovery gave up.
   */
  static void keep(
      BackupRepository repository,
      BackupStorage.Writer files,
      BackupDescription taken,
      int count,
      Predicate<BackupDescription> superseded)
      throws IOException {
    BackupRepository.Contents contents = repository.contents();
    List<BackupRepository.Entry> newestFirst = contents.readable().reversed();
    List<BackupRepository.Entry> unwanted =
        Stream.concat(
                newestFirst.stream().filter(entry -> entry.backup().equals(taken)),
                newestFirst.stream())
            .distinct()
            .filter(entry -> superseded.test(entry.backup()))
            .skip(count)
            .toList();
    // Descriptions first, so that a crash leaves none without its files.
    files.delete(unwanted.stream().map(BackupRepository.Entry::name).toList());
    files.delete(contents.abandoned());
    removeUnused(repository, files, List.of());
  }

  /**
   * Removes the files, whole or partial, that are neither awaited nor any backup's. While a
   * description is damaged none goes, since nobody can tell which ones it needs.
   */
  static void removeUnused(
      BackupRepository repository, BackupStorage.Writer files, List<BackupDescription.File> awaited)
      throws IOException {
    BackupRepository.Contents contents = repository.contents();
    if (!contents.damaged().isEmpty()) {
      return;
    }
    Set<String> used = new HashSet<>();
    for (BackupRepository.Entry entry : contents.readable()) {
      entry.backup().files().forEach(file -> used.add(file.nameInRepository()));
    }
    for (BackupDescription.File file : awaited) {
      used.add(file.nameInRepository());
      used.add(file.nameInRepository() + BackupDownload.PARTIAL);
    }
    files.delete(
        repository.names().stream().filter(name -> isOurs(name) && !used.contains(name)).toList());
  }

  private static boolean isOurs(String name) {
    if (!name.endsWith(BackupDownload.PARTIAL)) {
      return BackupDescription.File.isNameInRepository(name);
    }
    String whole = name.substring(0, name.length() - BackupDownload.PARTIAL.length());
    return BackupDescription.File.isNameInRepository(whole)
        || DescriptionFile.named(whole).isPresent();
  }
}

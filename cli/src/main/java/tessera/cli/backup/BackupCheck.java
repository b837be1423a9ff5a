package tessera.cli.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds which of a repository's backups can be restored. It takes no lock. */
public final class BackupCheck {
  /** A backup, and why it cannot be restored, if so. */
  public record Verdict(BackupRepository.Entry entry, Optional<String> objection) {}

  /**
   * What was found.
   *
   * @param verdicts oldest first
   * @param damaged by name, why each of some descriptions cannot be read
   */
  public record Report(List<Verdict> verdicts, Map<String, String> damaged) {
    /** One for each backup that cannot be restored, after the name of its description. */
    List<String> objections() {
      return Stream.concat(
              unsound().stream()
                  .map(each -> each.entry.name() + ": " + each.objection.orElseThrow()),
              damaged.entrySet().stream().map(each -> each.getKey() + ": " + each.getValue()))
          .toList();
    }

    public List<Verdict> unsound() {
      return verdicts.stream().filter(verdict -> verdict.objection.isPresent()).toList();
    }
  }

  private final BackupRepository repository;
  private final Set<BackupDescription.File> sound;
  private final Set<BackupDescription.File> unsound = new HashSet<>();

  private BackupCheck(BackupRepository repository, Collection<BackupDescription.File> sound) {
    this.repository = repository;
    this.sound = new HashSet<>(sound);
  }

  /** Reads each file once, except those that are known to be sound. */
  public static Report of(BackupRepository repository, Collection<BackupDescription.File> sound)
      throws IOException {
    return new BackupCheck(repository, sound).report();
  }

  /** A description goes before its files, so one that is still there was not being pruned. */
  private Report report() throws IOException {
    while (true) {
      unsound.clear();
      BackupRepository.Contents contents = repository.contents();
      List<Verdict> verdicts = new ArrayList<>();
      for (BackupRepository.Entry entry : contents.readable()) {
        verdicts.add(new Verdict(entry, objectionTo(entry.backup())));
      }
      Map<String, String> damaged = new LinkedHashMap<>();
      contents.damaged().forEach(name -> damaged.put(name, repository.faultOfDescription(name)));
      var report = new Report(verdicts, damaged);
      List<BackupRepository.Entry> faulted = report.unsound().stream().map(Verdict::entry).toList();
      if (faulted.isEmpty() || repository.contents().readable().containsAll(faulted)) {
        return report;
      }
    }
  }

  private Optional<String> objectionTo(BackupDescription backup) throws IOException {
    for (BackupDescription.File file : backup.files()) {
      if (!sound.contains(file) && !unsound.contains(file)) {
        (repository.isSound(file) ? sound : unsound).add(file);
      }
    }
    List<String> damaged =
        backup.files().stream()
            .filter(unsound::contains)
            .map(BackupDescription.File::nameInRepository)
            .toList();
    return damaged.isEmpty()
        ? PartitionCheck.objection(repository, backup)
        : Optional.of(repository.faultOfFiles(damaged));
  }
}

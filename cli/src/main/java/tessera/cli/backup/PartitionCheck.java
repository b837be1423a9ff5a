package tessera.cli.backup;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import tessera.cluster.group.Member;
import tessera.cluster.group.RosterCodec;
import tessera.store.checkpoint.CheckpointCodec;
import tessera.store.checkpoint.GroupImages;
import tessera.store.id.GroupId;

/**
 * Whether a backup has each partition's own image. A node of 0.4.0 may give one partition's in
 * place of another's. The roster that an image holds says whose it is.
 */
public final class PartitionCheck {
  private PartitionCheck() {}

  /** What is wrong, if anything. A damaged image is left for its checksum to report. */
  public static Optional<String> objection(BackupRepository repository, BackupDescription backup)
      throws IOException {
    int partitions = backup.partitions();
    for (int partition = 0; partitions > 1 && partition < partitions; partition++) {
      Optional<GroupId> owner = ownerOf(imageOf(partition, backup.files()), repository);
      if (owner.isPresent() && owner.get().partition() != partition) {
        return Optional.of(
            "lacks partition %d, and has the files of %s in its place"
                .formatted(partition, owner.get()));
      }
    }
    return Optional.empty();
  }

  private static BackupDescription.File imageOf(int partition, List<BackupDescription.File> files) {
    return files.stream()
        .filter(file -> GroupImages.Name.parse(file.name()).partition() == partition)
        .toList()
        .getLast();
  }

  private static Optional<GroupId> ownerOf(
      BackupDescription.File image, BackupRepository repository) throws IOException {
    try (InputStream in = repository.storage().open(image.nameInRepository())) {
      return CheckpointCodec.groupIn(new BufferedInputStream(in))
          .flatMap(logged -> RosterCodec.decode(logged.group()).members().stream().findFirst())
          .map(Member::group);
    } catch (IOException | RuntimeException unreadable) {
      if (repository.isSound(image)) {
        throw unreadable;
      }
      return Optional.empty();
    }
  }
}

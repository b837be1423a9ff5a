package tessera.cli.backup;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import tessera.cluster.group.Member;
import tessera.cluster.group.RosterCodec;
import tessera.store.checkpoint.CheckpointCodec;
import tessera.store.checkpoint.CheckpointCodec.Head;
import tessera.store.checkpoint.GroupImages;
import tessera.store.id.GroupId;

/**
 * Whether a backup has each partition's own image. A node of 0.4.0 may give one partition's in
 * place of another's, or one of a lost history. The roster that an image holds says whose it is.
 */
public final class PartitionCheck {
  private PartitionCheck() {}

  /** What is wrong, if anything. A damaged image is left for its checksum to report. */
  public static Optional<String> objection(BackupRepository repository, BackupDescription backup)
      throws IOException {
    int partitions = backup.partitions();
    for (int partition = 0; partitions > 1 && partition < partitions; partition++) {
      Optional<Head> head = headOf(imageOf(partition, backup.files()), repository);
      Optional<GroupId> owner = head.flatMap(PartitionCheck::ownerOf);
      if (owner.isPresent() && owner.get().partition() != partition) {
        return Optional.of(
            "lacks partition %d, and has the files of %s in its place"
                .formatted(partition, owner.get()));
      } else if (!backup.bestEffort()
          && head.isPresent()
          && head.get().seq() != backup.snapshot()) {
        return Optional.of(
            "has partition %d as of another snapshot, %d".formatted(partition, head.get().seq()));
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

  private static Optional<GroupId> ownerOf(Head image) {
    return image
        .group()
        .flatMap(logged -> RosterCodec.decode(logged.group()).members().stream().findFirst())
        .map(Member::group);
  }

  private static Optional<Head> headOf(BackupDescription.File image, BackupRepository repository)
      throws IOException {
    try (InputStream in = repository.storage().open(image.nameInRepository())) {
      return Optional.of(CheckpointCodec.headOf(new BufferedInputStream(in)));
    } catch (IOException | RuntimeException unreadable) {
      if (repository.isSound(image)) {
        throw unreadable;
      }
      return Optional.empty();
    }
  }
}

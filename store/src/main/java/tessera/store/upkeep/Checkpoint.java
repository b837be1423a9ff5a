package tessera.store.upkeep;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.log.Position;
import tessera.store.manifest.Manifest;

/**
 * The durable state that recovery starts from. Each has a file of its own name, and the one before
 * is deleted only afterwards, so recovery takes the newest that is whole.
 *
 * @param file absent for the state before the first record
 */
record Checkpoint(Manifest manifest, Optional<Extent> file) {
  static final Checkpoint NONE = new Checkpoint(Manifest.EMPTY, Optional.empty());

  static String prefix(long diskId) {
    return "checkpoint-" + Long.toHexString(diskId) + "-";
  }

  static String name(long diskId, Position position) {
    return prefix(diskId) + position;
  }

  static Optional<Position> positionOf(long diskId, String name) {
    return Optional.of(name)
        .filter(each -> each.matches(prefix(diskId) + "\\d{1,18}"))
        .map(each -> new Position(Long.parseLong(each.substring(prefix(diskId).length()))));
  }

  long sizeBytes() {
    return file.map(Extent::lengthBytes).orElse(0L);
  }

  /** Its own file, and those of its parts. */
  List<DataFile> files() {
    List<DataFile> files = new ArrayList<>(manifest.files());
    file.ifPresent(own -> files.add(own.file()));
    return files;
  }
}

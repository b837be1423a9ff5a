package tessera.store.checkpoint;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.id.LogPosition;
import tessera.store.manifest.Manifest;

/**
 * The durable state that recovery starts from. Each has a file of its own name, and the one before
 * is deleted only afterwards, so recovery takes the newest that is whole.
 *
 * @param file absent for the state before the first record
 */
public record Checkpoint(Manifest manifest, Optional<Extent> file) {
  public static final Checkpoint NONE = new Checkpoint(Manifest.EMPTY, Optional.empty());

  public static String prefix(long diskId) {
    return "checkpoint-" + Long.toHexString(diskId) + "-";
  }

  public static String name(long diskId, LogPosition position) {
    return prefix(diskId) + position;
  }

  public static Optional<LogPosition> positionOf(long diskId, String name) {
    return Optional.of(name)
        .filter(each -> each.matches(prefix(diskId) + "\\d{1,18}"))
        .map(each -> new LogPosition(Long.parseLong(each.substring(prefix(diskId).length()))));
  }

  long sizeBytes() {
    return file.map(Extent::lengthBytes).orElse(0L);
  }

  /** Its own file, and those of its parts. */
  public List<DataFile> files() {
    List<DataFile> files = new ArrayList<>(manifest.files());
    file.ifPresent(own -> files.add(own.file()));
    return files;
  }
}

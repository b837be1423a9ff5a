package tessera.cli.backup;

import java.util.List;
import tessera.store.Blob;
import tessera.store.Image;
import tessera.store.Token;
import tessera.store.log.Epoch;
import tessera.store.log.LogId;
import tessera.store.log.Position;
import tessera.store.part.PartId;

/**
 * One backup, as its JSON file has it.
 *
 * @param taken when it began, in RFC 3339
 * @param epoch with {@code position}, the last record of the log that it has
 */
public record Description(
    int format,
    String taken,
    long snapshot,
    String token,
    long listings,
    long epoch,
    long position,
    List<File> files) {
  static final int FORMAT = 1;

  /** One of its files. The name is the one that a node gives it. */
  public record File(String name, long bytes, long crc32c) {
    public File {
      if (PartId.parse(name).isEmpty()) {
        throw new IllegalArgumentException(name + " is not the name of a node's file");
      }
    }

    /** A restored cluster may use a name again, so the checksum is part of it. */
    public String nameOnShelf() {
      return "%s.%08x".formatted(name, crc32c);
    }

    static boolean isNameOnShelf(String name) {
      return name.matches(".*\\.[0-9a-f]{8}")
          && PartId.parse(name.substring(0, name.lastIndexOf('.'))).isPresent();
    }
  }

  public Description {
    if (format != FORMAT) {
      throw new IllegalArgumentException("its format, " + format + ", is unknown");
    }
  }

  public long clusterId() {
    return Token.parse(token).clusterId();
  }

  public long bytes() {
    return files.stream().mapToLong(File::bytes).sum();
  }

  public Image image() {
    return new Image(
        new LogId(new Epoch(epoch), new Position(position)),
        files.stream().map(file -> new Blob(file.name, file.bytes, file.crc32c)).toList());
  }
}

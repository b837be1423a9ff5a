package tessera.store.part;

import tessera.index.io.CorruptDataException;
import tessera.store.Blob;
import tessera.store.file.Extent;

/**
 * Bytes of this node's that other nodes may hold too, though perhaps in another place: a part, or a
 * record of the log.
 */
public record Piece(Blob blob, Extent extent) {
  public static Piece of(String name, Extent extent) {
    return new Piece(
        new Blob(name, extent.lengthBytes(), Integer.toUnsignedLong(extent.checksum())), extent);
  }

  public static Piece of(Stored stored) {
    return new Piece(stored.part().blob(), stored.extent());
  }

  /** Whether a report of damage with this source could be about it. */
  public boolean isIn(String source) {
    return source.equals(CorruptDataException.SOME_FILE)
        || blob.name().equals(source)
        || extent.file().name().equals(source);
  }
}

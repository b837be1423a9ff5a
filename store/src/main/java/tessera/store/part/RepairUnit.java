package tessera.store.part;

import tessera.index.io.CorruptDataException;
import tessera.store.file.Extent;

/**
 * Bytes of this node's that other nodes may hold too, though perhaps in another place: a part, or a
 * record of the log.
 */
public record RepairUnit(Blob blob, Extent extent) {
  public static RepairUnit of(String name, Extent extent) {
    return new RepairUnit(
        new Blob(name, extent.lengthBytes(), Integer.toUnsignedLong(extent.checksum())), extent);
  }

  public static RepairUnit of(StoredPart stored) {
    return new RepairUnit(stored.part().blob(), stored.extent());
  }

  /** Whether a report of damage with this source could be about it. */
  public boolean isIn(String source) {
    return source.equals(CorruptDataException.SOME_FILE)
        || blob.name().equals(source)
        || extent.file().name().equals(source);
  }
}

package tessera.store.upkeep;

import tessera.index.io.CheckedBytes;
import tessera.store.file.DataFile;
import tessera.store.part.PartId;
import tessera.store.part.StoredSegment;

/**
 * The bytes of a segment under one schema. They are not opened here, since that can meet damage.
 */
record Edition(PartId id, DataFile file, CheckedBytes bytes) {
  static Edition inUse(StoredSegment segment) {
    return of(segment, segment.bytes());
  }

  static Edition of(StoredSegment segment, CheckedBytes bytes) {
    return new Edition(segment.id(), segment.extent().file(), bytes);
  }
}

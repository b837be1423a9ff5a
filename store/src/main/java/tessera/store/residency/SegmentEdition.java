package tessera.store.residency;

import tessera.index.io.CheckedBytes;
import tessera.store.file.DataFile;
import tessera.store.part.PartId;
import tessera.store.segment.StoredSegment;

/**
 * The bytes of a segment under one schema. They are not opened here, since that can meet damage.
 */
record SegmentEdition(PartId id, DataFile file, CheckedBytes bytes) {
  static SegmentEdition inUse(StoredSegment segment) {
    return of(segment, segment.bytes());
  }

  static SegmentEdition of(StoredSegment segment, CheckedBytes bytes) {
    return new SegmentEdition(segment.id(), segment.extent().file(), bytes);
  }
}

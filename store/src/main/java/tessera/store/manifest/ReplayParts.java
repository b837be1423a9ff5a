package tessera.store.manifest;

import org.jspecify.annotations.Nullable;
import tessera.index.updates.PatchSet;
import tessera.store.file.Extent;
import tessera.store.log.LogRecord;
import tessera.store.part.Part;
import tessera.store.segment.SegmentJournals;
import tessera.store.segment.StoredSegment;

/** Finds the parts that a record introduces. */
public interface ReplayParts {
  Extent locate(LogRecord record, Part part);

  @Nullable SegmentJournals loadedJournals(Part part);

  default LostParts lostParts() {
    return LostParts.NONE;
  }

  ImageReader images();

  /** In a follower of another layout: a new segment, with the listings of others deleted. */
  default StoredSegment ownShare(StoredSegment whole) {
    return whole;
  }

  /** Likewise: those of a source's positions in a segment that are this group's. */
  default int[] ownPositions(StoredSegment segment, int[] positions) {
    return positions;
  }

  default PatchSet ownPatches(StoredSegment segment, PatchSet patches) {
    return patches;
  }

  /** The index with this round's {@code PREPARE} applied, if its journals have that already. */
  default @Nullable IndexState appliedEarly(long round) {
    return null;
  }
}

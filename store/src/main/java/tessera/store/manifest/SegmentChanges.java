package tessera.store.manifest;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tessera.index.segment.LegacyPatches;
import tessera.index.segment.LiveSegment;
import tessera.index.updates.PatchSet;
import tessera.store.id.LogId;
import tessera.store.log.Edit;
import tessera.store.part.PartId;
import tessera.store.segment.StoredSegment;

/**
 * Applies a commit's deletes and patches.
 *
 * @param families the lists of segments, by kind, which it changes in place
 */
record SegmentChanges(
    Function<PartId.Kind, List<StoredSegment>> families, ReplayParts parts, LogId record) {
  void apply(Edit.Commit commit) {
    List<Edit.Patching> patchings =
        commit.patchings().stream()
            .filter(patching -> !parts.lostParts().has(patching.segment()))
            .map(this::upgraded)
            .toList();
    for (Edit.Removal removal : commit.removals()) {
      if (!parts.lostParts().has(removal.segment())) {
        change(removal.segment(), segment -> segment.delete(positionsIn(segment, removal)));
      }
    }
    for (Edit.Patching patching : patchings) {
      change(patching.segment(), segment -> segment.patch(patchesOf(segment, patching)));
    }
  }

  /** What 0.6.0 meant for a namesake may name a position that is deleted here. */
  private int[] positionsIn(StoredSegment segment, Edit.Removal removal) {
    return segment.id().mayHaveNamesake()
        ? IntStream.of(removal.positions()).filter(segment.live()::isLive).toArray()
        : parts.ownPositions(segment, removal.positions());
  }

  private PatchSet patchesOf(StoredSegment segment, Edit.Patching patching) {
    return segment.id().mayHaveNamesake()
        ? patching.patches().only(segment.live()::isLive)
        : parts.ownPatches(segment, patching.patches());
  }

  /** Translating reads the segment, and so comes before any change. */
  private Edit.Patching upgraded(Edit.Patching patching) {
    PartId id = patching.segment();
    LiveSegment live = families.apply(id.kind()).get(indexOf(id)).live();
    return new Edit.Patching(id, LegacyPatches.upgrade(patching.patches(), live));
  }

  private void change(PartId segment, UnaryOperator<StoredSegment> change) {
    List<StoredSegment> family = families.apply(segment.kind());
    int index = indexOf(segment);
    family.set(index, change.apply(family.get(index)));
  }

  private int indexOf(PartId segment) {
    List<StoredSegment> family = families.apply(segment.kind());
    for (int index = 0; index < family.size(); index++) {
      if (family.get(index).id().equals(segment)) {
        return index;
      }
    }
    throw new IllegalStateException("record " + record + " names " + segment.name());
  }
}

package tessera.store.manifest;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Schema;
import tessera.index.segment.SegmentCache;
import tessera.store.file.Extent;
import tessera.store.log.Edit;
import tessera.store.part.MergeChanges;
import tessera.store.part.Part;
import tessera.store.segment.SegmentJournals;
import tessera.store.segment.StoredSegment;

/** Opens the segments that a record brings. */
record SegmentOpener(ReplayParts parts, Function<Part, Extent> places, Schema schema) {
  /** Journals that were made ready for some other record are left for those in the file. */
  StoredSegment openMerged(Part part, Edit.Merge merge, List<StoredSegment> inputs) {
    List<Part> rounds = merge.rounds();
    SegmentJournals loaded = parts.loadedJournals(part);
    Optional<MergeChanges> rest =
        loaded == null ? Optional.empty() : loaded.lackOf(rounds.size(), merge.changes());
    SegmentJournals usable = rest.isPresent() ? loaded : null;
    MergeChanges due = rest.orElse(merge.changes());
    StoredSegment output = open(part, usable);
    for (Part changes : rounds.subList(usable == null ? 0 : usable.rounds(), rounds.size())) {
      output = output.withRound(places.apply(changes));
    }
    // A second edition was analysed afresh, and may have other terms than the inputs.
    if (output.editions() == null) {
      cacheOf(output).inherit(inputs.stream().map(SegmentOpener::cacheOf).toList());
    }
    return parts.ownShare(output.delete(due.deleted()).patch(due.patches()));
  }

  private static SegmentCache cacheOf(StoredSegment stored) {
    return stored.live().segment().cache();
  }

  StoredSegment open(Part part, @Nullable SegmentJournals loaded) {
    StoredSegment opened = StoredSegment.open(part, places.apply(part), loaded, schema);
    return part.inline() ? opened.load() : opened;
  }
}

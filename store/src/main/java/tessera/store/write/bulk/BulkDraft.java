package tessera.store.write.bulk;

import static tessera.store.write.bulk.FilterSelection.docOf;
import static tessera.store.write.bulk.FilterSelection.segmentOf;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.LiveSegment;
import tessera.index.write.RowSegments;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.segment.StoredSegment;
import tessera.store.write.ListingId;
import tessera.store.write.bulk.BulkFlush.Made;

/**
 * What a large or slow bulk batch makes of the listings that it selects in one state, worked out
 * while other writes go on. A listing's outcome depends on no other, so all of it stays right but
 * for the ids that those writes name. The batch's flush takes these out, and does them again.
 *
 * <p>It names positions, so its parts may not be merged meanwhile. Belongs to the loop, but for the
 * jobs of that flush, during which nothing is noted.
 */
final class BulkDraft {
  /**
   * One job's share.
   *
   * @param rows those of its part of versions, if it has one, by position
   * @param toIndex the listings that it has left to the flush
   */
  record Piece(Made made, List<RowSegments.Row> rows, List<ListingId> toIndex) {}

  /** What the flush must do itself, and the jobs that give what is still right of the draft. */
  record Rest(Targets targets, List<Callable<Made>> kept) {}

  private final PinnedState pinned;
  private final Manifest base;
  private final Targets targets;
  private final @Nullable PrebuiltSegment prebuilt;
  private final Set<PartId> parts;
  private @Nullable List<Piece> pieces;

  /** Takes targets with none that is named. */
  BulkDraft(PinnedState pinned, Targets targets, @Nullable PrebuiltSegment prebuilt) {
    this.pinned = pinned;
    this.targets = targets;
    this.prebuilt = prebuilt;
    base = targets.base();
    parts = targets.parts();
  }

  /** Those whose positions it names. */
  Set<PartId> parts() {
    return parts;
  }

  FilterSelection selection() {
    return targets.selection();
  }

  void finish(List<Piece> made) {
    pieces = made;
    made.forEach(piece -> pinned.note(piece.toIndex));
  }

  boolean suits(Manifest state) {
    return pinned.knowsChanges() && state.config().equals(base.config());
  }

  /** For a job, once it is finished. Throws as making a {@link FilterSelection} does. */
  Rest restIn(Manifest state, Runnable checkpoint) {
    List<ListingId> ids = pinned.changed();
    Map<PartId, BitSet> outdated = new HashMap<>();
    for (StoredSegment segment : base.allSegments()) {
      outdated.put(segment.id(), new BitSet());
    }
    int[] unmatched = new int[targets.selection().filterCount()];
    for (long place : FilterSelection.placesOf(ids, base.segments())) {
      docsOf(outdated, base.segments().get(segmentOf(place)).id()).set(docOf(place));
      targets.forEachMatch(place, filter -> unmatched[filter]--);
    }
    for (long place : FilterSelection.placesOf(ids, base.versions())) {
      docsOf(outdated, base.versions().get(segmentOf(place)).id()).set(docOf(place));
    }
    BitSet ofPrebuilt = new BitSet();
    if (prebuilt != null) {
      outdated.put(prebuilt.file().part().id(), ofPrebuilt);
      prebuilt.docsOf(ids).forEach(ofPrebuilt::set);
    }
    List<Callable<Made>> kept = new ArrayList<>();
    kept.add(() -> Made.ofCounts(unmatched));
    for (Piece piece : Objects.requireNonNull(pieces)) {
      kept.add(() -> keep(piece, state, outdated, ofPrebuilt));
    }
    return new Rest(targets.among(ids, state, checkpoint), kept);
  }

  private Made keep(Piece piece, Manifest state, Map<PartId, BitSet> outdated, BitSet ofPrebuilt) {
    Made made = piece.made;
    List<Edit.Removal> removals = new ArrayList<>();
    for (Edit.Removal removal : made.removals()) {
      BitSet gone = docsOf(outdated, removal.segment());
      // A forgotten row may have been swept meanwhile.
      LiveSegment now = state.segment(removal.segment()).orElseThrow().live();
      int[] docs = IntStream.of(without(removal.positions(), gone)).filter(now::isLive).toArray();
      removals.add(new Edit.Removal(removal.segment(), docs));
    }
    for (Part ownRows : made.parts().keySet()) {
      IntPredicate isOutdated = row -> pinned.hasChanged(new ListingId(piece.rows.get(row).id()));
      int[] rows = IntStream.range(0, piece.rows.size()).filter(isOutdated).toArray();
      removals.add(new Edit.Removal(ownRows.id(), rows));
    }
    removals.removeIf(removal -> removal.positions().length == 0);
    List<Edit.Patching> patchings = new ArrayList<>();
    for (Edit.Patching patching : made.patchings()) {
      BitSet gone = docsOf(outdated, patching.segment());
      patchings.add(new Edit.Patching(patching.segment(), patching.patches().without(gone)));
    }
    patchings.removeIf(patching -> patching.patches().isEmpty());
    return made.with(removals, patchings, without(made.prebuiltDocs(), ofPrebuilt));
  }

  private static int[] without(int[] docs, BitSet gone) {
    return gone.isEmpty() ? docs : IntStream.of(docs).filter(doc -> !gone.get(doc)).toArray();
  }

  private static BitSet docsOf(Map<PartId, BitSet> outdated, PartId part) {
    return Objects.requireNonNull(outdated.get(part));
  }
}

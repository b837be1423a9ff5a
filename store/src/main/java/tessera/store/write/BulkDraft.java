package tessera.store.write;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapLedger;
import tessera.index.segment.Derived;
import tessera.index.segment.IdFinder;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Reading;
import tessera.index.write.Rows;
import tessera.store.file.Lease;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.StoredSegment;
import tessera.store.write.BulkFlush.Made;

/**
 * What a large bulk batch makes of the listings that it selects in one state, worked out while
 * other writes go on. A listing's outcome depends on no other, so all of it stays right but for the
 * ids that those writes name. The batch's flush takes these out, and does them again.
 *
 * <p>It names positions, so its parts may not be merged meanwhile. Belongs to the loop, but for the
 * jobs of that flush, during which nothing is noted.
 */
final class BulkDraft {
  /** Its deletes are dated so far ahead, and served time does not pass that date. */
  private static final Duration DATED_AHEAD = Duration.ofSeconds(5);

  private static final int NOTED_ID_BYTES = 96;

  /**
   * One job's share.
   *
   * @param rows those of its part of versions, if it has one, by position
   * @param toIndex the listings that it has left to the flush
   */
  record Piece(Made made, List<Rows.Row> rows, List<Id> toIndex) {}

  /** What the flush must do itself, and the jobs that give what is still right of the draft. */
  record Rest(Targets targets, List<Callable<Made>> kept) {}

  private final Manifest base;
  private final Targets targets;
  private final @Nullable Prebuilt prebuilt;
  private final long datedMillis;
  private final Set<PartId> parts;
  private final Lease lease;
  private final HeapLedger.Account heap;
  private final Set<Id> changed = new HashSet<>();
  private boolean hasNotedAll = true;
  private @Nullable List<Piece> pieces;

  /** Takes targets with none that is named. */
  BulkDraft(Targets targets, @Nullable Prebuilt prebuilt, long servedMillis, HeapLedger ledger) {
    this.targets = targets;
    this.prebuilt = prebuilt;
    base = targets.base();
    datedMillis = servedMillis + DATED_AHEAD.toMillis();
    parts = targets.parts();
    lease = new Lease(base.files());
    heap = ledger.open();
  }

  long datedMillis() {
    return datedMillis;
  }

  /** Those whose positions it names. */
  Set<PartId> parts() {
    return parts;
  }

  /** Hears of every id that a commit since its state may have changed. */
  void note(Collection<Id> ids) {
    if (hasNotedAll) {
      changed.addAll(ids);
      hasNotedAll = heap.tryCover((long) NOTED_ID_BYTES * changed.size());
    }
  }

  void finish(List<Piece> made) {
    pieces = made;
    made.forEach(piece -> note(piece.toIndex));
  }

  boolean isFinished() {
    return pieces != null;
  }

  boolean suits(Manifest state) {
    return hasNotedAll && state.config().equals(base.config());
  }

  void close() {
    lease.release();
    heap.close();
  }

  /** For a job, once it is finished. Throws as {@link Targets#find} does. */
  Rest restIn(Manifest state, Derived caches) {
    List<Id> ids = List.copyOf(changed);
    Map<PartId, BitSet> outdated = new HashMap<>();
    for (StoredSegment segment : base.allSegments()) {
      outdated.put(segment.id(), new BitSet());
    }
    int[] unmatched = new int[targets.selectingLines()];
    visit(
        base.segments(),
        ids,
        (segment, doc) -> {
          docsOf(outdated, base.segments().get(segment).id()).set(doc);
          targets.forEachMatch(segment, doc, filter -> unmatched[filter]--);
        });
    visit(
        base.versions(),
        ids,
        (segment, doc) -> docsOf(outdated, base.versions().get(segment).id()).set(doc));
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
    return new Rest(targets.among(ids, state, caches), kept);
  }

  private Made keep(Piece piece, Manifest state, Map<PartId, BitSet> outdated, BitSet ofPrebuilt) {
    Made made = piece.made;
    List<Edit.Removal> removals = new ArrayList<>();
    for (Edit.Removal removal : made.removals()) {
      BitSet gone = docsOf(outdated, removal.segment());
      // Any flush may have swept an expired row, whatever ids it named.
      LiveSegment now = state.segment(removal.segment()).orElseThrow().live();
      int[] docs = IntStream.of(without(removal.positions(), gone)).filter(now::isLive).toArray();
      removals.add(new Edit.Removal(removal.segment(), docs));
    }
    for (Part ownRows : made.parts().keySet()) {
      IntPredicate isOutdated = row -> changed.contains(new Id(piece.rows.get(row).id()));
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

  private interface PlaceVisitor {
    void visit(int segment, int doc);
  }

  private static void visit(List<StoredSegment> segments, List<Id> ids, PlaceVisitor visitor) {
    IdFinder found =
        Reading.of(
            segments.stream().map(StoredSegment::live).toList(),
            readers -> new IdFinder(readers, ids.stream().map(Id::bytes).toList()));
    for (int i = 0; i < ids.size(); i++) {
      if (found.segment(i) != IdFinder.NOWHERE) {
        visitor.visit(found.segment(i), found.doc(i));
      }
    }
  }
}

package tessera.index.segment;

import java.lang.foreign.Arena;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.columns.NumericColumn;
import tessera.index.listing.Numeral;
import tessera.index.schema.Field;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchSet;
import tessera.index.updates.PatchedColumn;
import tessera.index.updates.Patches;
import tessera.index.updates.Slot;

/**
 * A segment as one snapshot sees it: less the first {@code deleted} of its deletes, and with its
 * patches up to the stamp {@code patched}.
 */
public record LiveSegment(
    Segment segment, Deletes deletes, int deleted, Patches patches, int patched) {

  /** Receives the present value of a patched number. */
  @FunctionalInterface
  public interface PatchVisitor {
    void visit(int doc, Numeral numeral);
  }

  /** A segment with no patches yet. The memory of any that follow is left to the collector. */
  public LiveSegment(Segment segment, Deletes deletes, int deleted) {
    this(segment, deletes, deleted, Patches.allocate(segment.size(), Arena.ofAuto()), 0);
  }

  /** The same segment with every delete and patch so far. For the thread that makes them. */
  public LiveSegment newest() {
    return new LiveSegment(segment, deletes, deletes.count(), patches, patches.stamp());
  }

  /** Undoes the deletes and patches that this does not see, and which no reader may be seeing. */
  public void truncate() {
    deletes.truncate(deleted);
    patches.truncate(patched);
  }

  public int liveCount() {
    return segment.size() - deleted;
  }

  public boolean isLive(int doc) {
    return !deletes.contains(doc, deleted);
  }

  /** Keeps the live docs of a batch. */
  public int keepLive(int[] batch, int count) {
    return deletes.removeFrom(batch, count, deleted);
  }

  /** The doc of the live listing with this id, or -1. */
  public int find(byte[] id) {
    int doc = segment.find(id);
    return doc >= 0 && isLive(doc) ? doc : -1;
  }

  /** As {@link Segment#numbers}, with this snapshot's values. */
  public NumericColumn numbers(Field field) {
    PatchedColumn column = patched == 0 ? null : patches.column(field.ordinal());
    NumericColumn written = segment.numbers(field);
    return column == null ? written : new NumericColumn(written, column, patched);
  }

  /** As {@link Segment#stored}, with this snapshot's values. */
  public void stored(int doc, BytesRefBuilder into) {
    segment.stored(doc, into);
    for (PatchedColumn column : patches.columns()) {
      long slot = column.slot(doc, patched);
      if (Slot.stamp(slot) != 0) {
        numeral(column, doc, slot).writeInto(into);
      }
    }
  }

  /** Visits each number of a live listing that was patched after a stamp, by field and doc. */
  public void forEachPatchAfter(int stamp, PatchVisitor visitor) {
    patches
        .touched(stamp, patched)
        .forEach((ordinal, docs) -> visit(ordinal, docs, stamp, visitor));
  }

  /** The patches that turn the written segment into this one: the same bytes on every node. */
  public PatchSet allPatches() {
    return patched == 0
        ? PatchSet.EMPTY
        : Reading.of(List.of(this), read -> read.getFirst().gatherPatches());
  }

  /** Adds a new value to a set that is meant for this segment. */
  public void addPatch(int doc, Numeral numeral, PatchSet.Builder to) {
    to.add(doc, segment.numbers(numeral.field()).get(doc), numeral);
  }

  /** See {@link Segment#reader}. */
  LiveSegment reader() {
    return new LiveSegment(segment.reader(), deletes, deleted, patches, patched);
  }

  private PatchSet gatherPatches() {
    PatchSet.Builder all = new PatchSet.Builder();
    forEachPatchAfter(0, (doc, numeral) -> addPatch(doc, numeral, all));
    return all.build();
  }

  private void visit(int ordinal, BitSet docs, int after, PatchVisitor visitor) {
    PatchedColumn column = Objects.requireNonNull(patches.column(ordinal));
    for (int at = docs.nextSetBit(0); at >= 0; at = docs.nextSetBit(at + 1)) {
      long slot = column.slot(at, patched);
      if (Slot.stamp(slot) > after && isLive(at)) {
        visitor.visit(at, numeral(column, at, slot));
      }
    }
  }

  private Numeral numeral(PatchedColumn column, int doc, long slot) {
    Field field = segment.schema().fields().get(column.ordinal());
    long value = segment.numbers(field).get(doc) + Slot.move(slot);
    return new Numeral(field, value, Slot.decimals(slot));
  }
}

package tessera.index.segment;

import java.lang.foreign.Arena;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.Numeral;
import tessera.index.schema.Field;

/**
 * A segment as one snapshot sees it: less the first {@code deleted} of its deletes, and with its
 * patches up to the stamp {@code patched}.
 */
public record LiveSegment(
    Segment segment, Deletes deletes, int deleted, Patches patches, int patched) {

  /** Receives the present value of a patched number. */
  @FunctionalInterface
  public interface PatchVisitor {
    void visit(int position, Numeral numeral);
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

  public boolean isLive(int position) {
    return !deletes.contains(position, deleted);
  }

  /** Keeps the live positions of a batch. */
  public int keepLive(int[] batch, int count) {
    return deletes.removeFrom(batch, count, deleted);
  }

  /** The position of the live listing with this id, or -1. */
  public int find(byte[] id) {
    int position = segment.find(id);
    return position >= 0 && isLive(position) ? position : -1;
  }

  /** As {@link Segment#numbers}, with this snapshot's values. */
  public NumericColumn numbers(Field field) {
    PatchedColumn column = patched == 0 ? null : patches.column(field.ordinal());
    NumericColumn written = segment.numbers(field);
    return column == null ? written : new NumericColumn(written, column, patched);
  }

  /** As {@link Segment#stored}, with this snapshot's values. */
  public void stored(int position, BytesRefBuilder into) {
    segment.stored(position, into);
    for (PatchedColumn column : patches.columns()) {
      long slot = column.slot(position, patched);
      if (Slot.stamp(slot) != 0) {
        numeral(column, position, slot).writeInto(into);
      }
    }
  }

  /** Visits each number of a live listing that was patched after a stamp, by field and position. */
  public void forEachPatchAfter(int stamp, PatchVisitor visitor) {
    patches
        .touched(stamp, patched)
        .forEach((ordinal, positions) -> visit(ordinal, positions, stamp, visitor));
  }

  /** The patches that turn the written segment into this one: the same bytes on every node. */
  public PatchSet allPatches() {
    return patched == 0
        ? PatchSet.EMPTY
        : Reading.of(List.of(this), read -> read.getFirst().gatherPatches());
  }

  /** Adds a new value to a set that is meant for this segment. */
  public void addPatch(int position, Numeral numeral, PatchSet.Builder to) {
    to.add(position, segment.numbers(numeral.field()).get(position), numeral);
  }

  /** See {@link Segment#reader}. */
  LiveSegment reader() {
    return new LiveSegment(segment.reader(), deletes, deleted, patches, patched);
  }

  private PatchSet gatherPatches() {
    PatchSet.Builder all = new PatchSet.Builder();
    forEachPatchAfter(0, (position, numeral) -> addPatch(position, numeral, all));
    return all.build();
  }

  private void visit(int ordinal, BitSet positions, int after, PatchVisitor visitor) {
    PatchedColumn column = Objects.requireNonNull(patches.column(ordinal));
    for (int at = positions.nextSetBit(0); at >= 0; at = positions.nextSetBit(at + 1)) {
      long slot = column.slot(at, patched);
      if (Slot.stamp(slot) > after && isLive(at)) {
        visitor.visit(at, numeral(column, at, slot));
      }
    }
  }

  private Numeral numeral(PatchedColumn column, int position, long slot) {
    Field field = segment.schema().fields().get(column.ordinal());
    long value = segment.numbers(field).get(position) + Slot.move(slot);
    return new Numeral(field, value, Slot.decimals(slot));
  }
}

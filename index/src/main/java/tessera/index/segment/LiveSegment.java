package tessera.index.segment;

import java.lang.foreign.Arena;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.columns.NumericColumn;
import tessera.index.columns.PatchedNumbers;
import tessera.index.columns.WrittenNumbers;
import tessera.index.listing.Overlay;
import tessera.index.schema.Field;
import tessera.index.updates.Deletes;
import tessera.index.updates.Patches;

/**
 * A segment as one snapshot sees it: less the first {@code deleted} of its deletes, and with its
 * patches up to the stamp {@code patched}.
 */
public record LiveSegment(
    Segment segment, Deletes deletes, int deleted, Patches patches, int patched) {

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

  /** Orders a segment's snapshots, which follow one another in both of its journals. */
  public int stamp() {
    return deleted + patched;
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

    WrittenNumbers written = segment.numbers(field);
    return patched == 0 || patches.column(field.ordinal()) == null
        ? written
        : new PatchedNumbers(
            written, segment.bytes().isVerified(), patches, field.ordinal(), patched);
  }

  /** As {@link Segment#stored}, with its vectors and this snapshot's overlay. */
  public void stored(int doc, BytesRefBuilder into) {
    segment.stored(doc, into);
    overlay(doc).applyTo(into);
    segment.vectorsOf(doc).applyTo(into);
  }

  /** All that this snapshot sees laid over a doc. */
  public Overlay overlay(int doc) {
    return patches.overlay(doc, patched);
  }

  /** About how much memory this snapshot's patches take in their journal. */
  public long journalBytes() {
    return Patches.journalBytes(patched);
  }

  /** The same snapshot, through another reader of its segment. */
  LiveSegment through(Segment reader) {
    return new LiveSegment(reader, deletes, deleted, patches, patched);
  }
}

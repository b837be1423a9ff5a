package tessera.index.write;

import java.io.IOException;
import java.lang.foreign.Arena;
import tessera.index.io.OffHeapBuffer;
import tessera.index.io.OffHeapInts;
import tessera.index.io.Packed;
import tessera.index.io.Scratch;
import tessera.index.io.SegmentOutput;
import tessera.index.postings.PostingList;

/**
 * Turns each keyword field's postings, as they pass, into its {@link
 * tessera.index.columns.KeywordColumn}.
 *
 * <pre>
 * section   if no doc has two values:  {@link Packed} ordinal + 1 of each doc, or 0
 *           otherwise:  {@link Packed} first entry of each doc, and the end of the last;
 *                       {@link Packed} ordinals, ascending within a doc
 *           then an unused {@link Packed} of no width, in which format 4 had codes
 * contents  number of the field's first term, value count, 1 if multi-valued, the arrays' own
 * </pre>
 */
final class KeywordColumnWriter {

  private final int size;

  private final Scratch scratch;

  /** A doc in the high half and an ordinal in the low half. */
  private final OffHeapBuffer pairs;

  private final OffHeapInts byDoc;
  private int valueCount;
  private boolean multiValued;

  KeywordColumnWriter(int size, Arena arena, Scratch scratch) {
    this.size = size;

    this.scratch = scratch;
    this.pairs = new OffHeapBuffer(arena, scratch);

    this.byDoc = OffHeapInts.allocate(size + 1L, arena);
  }

  /** Takes the field's next value. */
  void add(PostingList postings) {
    for (int i = 0; i < postings.size(); i++) {
      int doc = postings.doc(i);
      if (byDoc.get(doc) == 0) {
        byDoc.set(doc, valueCount + 1);
      } else {
        multiValued = true;
        pairs.addLong(pair(doc, valueCount));
      }
    }
    valueCount++;
  }

  /** Writes the field's column, and gets ready for the next field. */
  void finish(SegmentOutput out, int termsSoFar) throws IOException {
    out.describe(termsSoFar - valueCount);
    out.describe(valueCount);
    out.describe(multiValued ? 1 : 0);
    if (multiValued) {
      try (Arena arena = scratch.newArena()) {
        writeMultiValued(out, arena);
      }
    } else {
      Packed.write(out, size, valueCount, byDoc::get);
    }
    Packed.write(out, valueCount, 0, _ -> 0);
    byDoc.memory().fill((byte) 0);
    pairs.clear();
    valueCount = 0;
    multiValued = false;
  }

  /** A counting sort by doc of the first ordinals, which are in place, and then the rest. */
  private void writeMultiValued(SegmentOutput out, Arena arena) throws IOException {
    OffHeapInts next = OffHeapInts.allocate(size + 1L, arena);
    countFirsts(next);
    countPairs(next);
    next.accumulate(size + 1);
    int entryCount = next.get(size);
    Packed.write(out, size + 1, entryCount, next::get);

    OffHeapInts ordinals = OffHeapInts.allocate(entryCount, arena);
    placeFirsts(next, ordinals);
    placePairs(next, ordinals);
    Packed.write(out, entryCount, valueCount - 1, ordinals::get);
  }

  // Each loop has a method. Together they were compiled anew, for seconds, as each grew hot.

  private void countFirsts(OffHeapInts counts) {
    for (int doc = 0; doc < size; doc++) {
      counts.set(doc, Math.min(1, byDoc.get(doc)));
    }
  }

  private void countPairs(OffHeapInts counts) {
    for (long i = 0; i < pairs.longCount(); i++) {
      counts.getAndAdd(pairs.longAt(i) >>> Integer.SIZE, 1);
    }
  }

  private void placeFirsts(OffHeapInts next, OffHeapInts ordinals) {
    for (int doc = 0; doc < size; doc++) {
      if (byDoc.get(doc) != 0) {
        ordinals.set(next.getAndAdd(doc, 1), byDoc.get(doc) - 1);
      }
    }
  }

  private void placePairs(OffHeapInts next, OffHeapInts ordinals) {
    for (long i = 0; i < pairs.longCount(); i++) {
      long pair = pairs.longAt(i);
      ordinals.set(next.getAndAdd(pair >>> Integer.SIZE, 1), (int) pair);
    }
  }

  private static long pair(int doc, int ordinal) {
    return ((long) doc << Integer.SIZE) | ordinal;
  }
}

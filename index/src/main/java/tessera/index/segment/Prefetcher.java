package tessera.index.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/**
 * Brings into the cache what several look-ups are about to read. One thread uses it.
 *
 * <p>A look-up is a chain of cache misses, each of which gives the address of the next. Taking one
 * link of every chain in a loop lets those misses overlap. Java has no prefetch instruction, so the
 * last link is a load that nothing waits for.
 */
public final class Prefetcher {
  private static final int LINE_BYTES = 64;

  // How many cache lines are loaded of a dictionary block, and of a stored listing.
  private static final int BLOCK_LINES = 2;
  private static final int LISTING_LINES = 4;

  private long[] links = {};

  /** The sum of what was loaded, kept so that the compiler cannot drop the loads. */
  int loaded;

  /** For {@link Segment#postings} of a term in each segment. */
  public void term(List<Segment> segments, Term term) {
    int count = segments.size();
    links = ArrayUtil.growNoCopy(links, count);
    for (int i = 0; i < count; i++) {
      links[i] = segments.get(i).dictionary().index().nextSlot(term.hash(), HashIndex.NONE);
    }
    for (int i = 0; i < count; i++) {
      HashIndex index = segments.get(i).dictionary().index();
      links[i] = links[i] == HashIndex.NONE ? 0 : index.place((int) links[i]);
    }
    for (int i = 0; i < count; i++) {
      links[i] = segments.get(i).dictionary().blockOffset((int) links[i]);
    }
    for (int i = 0; i < count; i++) {
      load(segments.get(i).bytes().memory(), links[i], BLOCK_LINES);
    }
  }

  /** For {@link KeywordColumn#value} of each ordinal. */
  public void values(Segment segment, KeywordColumn column, int[] ordinals, int count) {
    links = ArrayUtil.growNoCopy(links, count);
    for (int i = 0; i < count; i++) {
      int block = column.termNumber(ordinals[i]) >>> TermDictionaryWriter.BLOCK_SHIFT;
      links[i] = segment.dictionary().blockOffset(block);
    }
    for (int i = 0; i < count; i++) {
      load(segment.bytes().memory(), links[i], BLOCK_LINES);
    }
  }

  /** For {@link LiveSegment#stored} of each position, in the segment at the same index. */
  public void stored(List<LiveSegment> segments, int[] positions) {
    int count = segments.size();
    links = ArrayUtil.growNoCopy(links, count);
    for (int i = 0; i < count; i++) {
      links[i] = segments.get(i).segment().storedOffset(positions[i]);
      for (PatchedColumn column : segments.get(i).patches().columns()) {
        loaded += (int) column.newest(positions[i]);
      }
    }
    for (int i = 0; i < count; i++) {
      load(segments.get(i).segment().bytes().file(), links[i], LISTING_LINES);
    }
  }

  /** For {@link Segment#findFrom} of each slot. */
  void ids(Segment segment, int[] slots, int slotCount) {
    links = ArrayUtil.growNoCopy(links, slotCount + 1);
    int count = 0;
    for (int i = 0; i < slotCount; i++) {
      links[count] = slots[i];
      count += slots[i] == HashIndex.NONE ? 0 : 1;
    }
    for (int i = 0; i < count; i++) {
      links[i] = segment.idIndex().place((int) links[i]);
    }
    for (int i = 0; i < count; i++) {
      links[i] = segment.idOffset((int) links[i]);
    }
    for (int i = 0; i < count; i++) {
      load(segment.bytes().memory(), links[i], 1);
    }
  }

  /** The bytes affect no answer, so they need no verifying. */
  private void load(MemorySegment bytes, long offset, int cacheLines) {
    long last = bytes.byteSize() - 1;
    for (int line = 0; line < cacheLines; line++) {
      loaded += bytes.get(ValueLayout.JAVA_BYTE, Math.min(last, offset + (long) line * LINE_BYTES));
    }
  }
}

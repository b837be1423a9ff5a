package tessera.index.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.io.HashIndex;
import tessera.index.io.Loads;
import tessera.index.postings.Postings;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;

/**
 * Looks up several terms in several segments. One thread uses it, briefly.
 *
 * <p>A look-up is a chain of cache misses, each of which gives the address of the next: bucket,
 * fingerprints, place, block start, block. It takes one link of every chain at a time, and fetches
 * those lines together as {@link Loads} would.
 */
public final class TermFinder {
  private final Term[] terms;
  private final TermDictionary[] dictionaries;
  private final MemorySegment[] memories;

  /** By segment and term: the block that most likely has it, or {@link HashIndex#NONE}. */
  private final int[] blocks;

  // For each chain that is still followed: its segment, its term, and where its next link is.
  private final int[] segmentOf;
  private final int[] termOf;
  private final long[] offsets;
  private int chainCount;

  /** For a caller that wants each term, whichever others a segment lacks. */
  public static TermFinder ofEach(List<LiveSegment> segments, List<Term> terms) {
    return new TermFinder(segments, terms).follow(false);
  }

  /** For a caller that wants all or none: a segment that surely lacks one is said to have none. */
  public static TermFinder ofAll(List<LiveSegment> segments, List<Term> terms) {
    return new TermFinder(segments, terms).follow(true);
  }

  private TermFinder(List<LiveSegment> segments, List<Term> terms) {
    this.terms = terms.toArray(new Term[0]);
    dictionaries = new TermDictionary[segments.size()];
    memories = new MemorySegment[segments.size()];
    blocks = new int[segments.size() * terms.size()];
    segmentOf = new int[blocks.length];
    termOf = new int[blocks.length];
    offsets = new long[blocks.length];
    for (int segment = 0; segment < segments.size(); segment++) {
      dictionaries[segment] = segments.get(segment).segment().dictionary();
      memories[segment] = segments.get(segment).segment().bytes().memory();
      for (int term = 0; term < this.terms.length; term++) {
        segmentOf[chainCount] = segment;
        termOf[chainCount] = term;
        offsets[chainCount++] = dictionaries[segment].index().bucketOffset(this.terms[term].hash());
      }
    }
  }

  /** As {@link Segment#postings}, for the segment and the term at these indexes. */
  public @Nullable Postings postings(int segment, int term) {
    int block = blocks[segment * terms.length + term];
    return block == HashIndex.NONE ? null : dictionaries[segment].postings(terms[term], block);
  }

  /** False if {@link #postings} would surely give null. */
  public boolean mayHave(int segment, int term) {
    return blocks[segment * terms.length + term] != HashIndex.NONE;
  }

  private TermFinder follow(boolean needsAll) {
    int[] slots = findSlots();
    dropAbsent(slots, needsAll);
    findBlocks(slots);
    return this;
  }

  private int[] findSlots() {
    long[] buckets = new long[chainCount];
    fetch(Long.BYTES);
    for (int i = 0; i < chainCount; i++) {
      buckets[i] = indexOf(i).bucket(terms[termOf[i]].hash());
      offsets[i] = indexOf(i).fingerprintsOffset(buckets[i]);
    }
    int[] slots = new int[chainCount];
    fetch(2 * Long.BYTES);
    for (int i = 0; i < chainCount; i++) {
      slots[i] = indexOf(i).likelySlot(terms[termOf[i]].hash(), buckets[i]);
    }
    return slots;
  }

  /** Has no branch on what it finds, since a processor could not predict one. */
  private void dropAbsent(int[] slots, boolean needsAll) {
    int group = needsAll ? terms.length : 1;
    int kept = 0;
    for (int first = 0; first < chainCount; first += group) {
      int any = 0;
      for (int i = 0; i < group; i++) {
        any |= slots[first + i];
        slots[kept + i] = slots[first + i];
        segmentOf[kept + i] = segmentOf[first + i];
        termOf[kept + i] = termOf[first + i];
      }
      kept += group & ~(any >> (Integer.SIZE - 1));
    }
    chainCount = kept;
  }

  private void findBlocks(int[] slots) {
    Arrays.fill(blocks, HashIndex.NONE);
    for (int i = 0; i < chainCount; i++) {
      offsets[i] = indexOf(i).placeOffset(slots[i]);
    }
    fetch(Long.BYTES);
    for (int i = 0; i < chainCount; i++) {
      blocks[blockIndexOf(i)] = indexOf(i).place(slots[i]);
      offsets[i] = dictionaries[segmentOf[i]].blockStartOffset(blocks[blockIndexOf(i)]);
    }
    fetch(Long.BYTES);
    for (int i = 0; i < chainCount; i++) {
      offsets[i] = dictionaries[segmentOf[i]].blockOffset(blocks[blockIndexOf(i)]);
    }
    fetchBlocks();
  }

  /** A term is in the first two lines' worth of its block, unless the terms are unusually long. */
  private void fetchBlocks() {
    int sum = 0;
    for (int i = 0; i < chainCount; i++) {
      MemorySegment memory = memories[segmentOf[i]];
      sum += memory.get(ValueLayout.JAVA_BYTE, offsets[i]);
      sum += memory.get(ValueLayout.JAVA_BYTE, offsets[i] + Loads.LINE_BYTES - 1);
      sum += memory.get(ValueLayout.JAVA_BYTE, Math.min(offsets[i] + 100, memory.byteSize() - 1));
    }
    Loads.keep(sum);
  }

  /** Brings in so many bytes at each offset: a line's worth at most, which the padding allows. */
  private void fetch(int length) {
    int sum = 0;
    for (int i = 0; i < chainCount; i++) {
      MemorySegment memory = memories[segmentOf[i]];
      sum += memory.get(ValueLayout.JAVA_BYTE, offsets[i]);
      sum += memory.get(ValueLayout.JAVA_BYTE, offsets[i] + length - 1);
    }
    Loads.keep(sum);
  }

  private HashIndex indexOf(int chain) {
    return dictionaries[segmentOf[chain]].index();
  }

  private int blockIndexOf(int chain) {
    return segmentOf[chain] * terms.length + termOf[chain];
  }
}

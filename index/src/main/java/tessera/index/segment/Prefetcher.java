package tessera.index.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings into the cache what several look-ups are about to read. One thread uses it, briefly: a
 * reference is dearer to store in an old object than in a new one.
 *
 * <p>A look-up is a chain of cache misses, each of which gives the address of the next. Taking one
 * link of every chain at a time lets those misses overlap.
 */
public final class Prefetcher {
  // The most cache lines that are loaded of a dictionary block, and of a stored listing.
  private static final int BLOCK_LINES = 3;
  private static final int LISTING_LINES = 6;

  private final Loads loads = new Loads();

  /** For {@link Segment#postings} of some terms. Returns the segments that may have them all. */
  public List<LiveSegment> terms(List<LiveSegment> segments, List<Term> terms) {
    return terms(segments, terms, true);
  }

  /** For {@link Segment#postings} of each term, whichever others the segment lacks. */
  public void eachTerm(List<LiveSegment> segments, List<Term> terms) {
    terms(segments, terms, false);
  }

  /** For the first read or probe of each list. */
  public void heads(List<Postings> lists) {
    for (int i = 0; i < lists.size(); i++) {
      lists.get(i).addHead(loads);
    }
    loads.fetch();
  }

  /** For {@link KeywordColumn#value} of each ordinal. */
  public void values(Segment segment, KeywordColumn column, int[] ordinals, int count) {
    for (int i = 0; i < count; i++) {
      int block = column.termNumber(ordinals[i]) >>> TermDictionaryWriter.BLOCK_SHIFT;
      segment.dictionary().addBlock(block, BLOCK_LINES, loads);
    }
    loads.fetch();
  }

  /** For {@link LiveSegment#stored} of each position, in the segment at the same index. */
  public void stored(List<LiveSegment> segments, int[] positions) {
    int count = segments.size();
    for (int i = 0; i < count; i++) {
      Segment segment = segments.get(i).segment();
      segment.listings().addStart(positions[i], loads);
      for (PatchedColumn column : segments.get(i).patches().columns()) {
        segment
            .numbers(segment.schema().fields().get(column.ordinal()))
            .addCode(positions[i], loads);
      }
    }
    loads.fetch();
    int sum = 0;
    for (int i = 0; i < count; i++) {
      for (PatchedColumn column : segments.get(i).patches().columns()) {
        sum += (int) column.newest(positions[i]);
      }
      Segment segment = segments.get(i).segment();
      MemorySegment file = segment.bytes().file();
      long start = segment.listings().offsetOf(positions[i]);
      long last = segment.listings().offsetOf(positions[i] + 1) - 1;
      for (int line = 0; line < LISTING_LINES; line++) {
        sum +=
            file.get(ValueLayout.JAVA_BYTE, Math.min(last, start + (long) line * Loads.LINE_BYTES));
      }
    }
    loads.sum += sum;
  }

  /** For {@link Segment#findFrom} of each slot. */
  void ids(Segment segment, int[] slots, int slotCount) {
    HashIndex index = segment.idIndex();
    for (int link = 0; link < 3; link++) {
      for (int i = 0; i < slotCount; i++) {
        if (slots[i] == HashIndex.NONE) {
          continue;
        }
        switch (link) {
          case 0 -> index.addPlace(slots[i], loads);
          case 1 -> segment.ids().addStart(index.place(slots[i]), loads);
          default -> segment.ids().addString(index.place(slots[i]), loads);
        }
      }
      loads.fetch();
    }
  }

  private List<LiveSegment> terms(List<LiveSegment> segments, List<Term> terms, boolean needsAll) {
    fingerprints(segments, terms);
    List<LiveSegment> holders = new ArrayList<>(segments.size());
    TermDictionary[] dictionaries = new TermDictionary[segments.size() * terms.size()];
    int[] links = new int[dictionaries.length];
    int count = 0;
    for (LiveSegment live : segments) {
      TermDictionary dictionary = live.segment().dictionary();
      int first = count;
      for (int i = 0; i < terms.size() && (!needsAll || count == first + i); i++) {
        dictionaries[count] = dictionary;
        links[count] = dictionary.index().nextSlot(terms.get(i).hash(), HashIndex.NONE);
        count += links[count] == HashIndex.NONE ? 0 : 1;
      }
      if (needsAll && count < first + terms.size()) {
        count = first;
      } else {
        holders.add(live);
      }
    }
    blocks(dictionaries, links, count);
    return holders;
  }

  private void fingerprints(List<LiveSegment> segments, List<Term> terms) {
    for (LiveSegment live : segments) {
      for (int i = 0; i < terms.size(); i++) {
        live.segment().dictionary().index().addBucket(terms.get(i).hash(), loads);
      }
    }
    loads.fetch();
    for (LiveSegment live : segments) {
      for (int i = 0; i < terms.size(); i++) {
        live.segment().dictionary().index().addFingerprints(terms.get(i).hash(), loads);
      }
    }
    loads.fetch();
  }

  /** Each link is a slot at first, and then its block. */
  private void blocks(TermDictionary[] dictionaries, int[] links, int count) {
    for (int i = 0; i < count; i++) {
      dictionaries[i].index().addPlace(links[i], loads);
    }
    loads.fetch();
    for (int i = 0; i < count; i++) {
      links[i] = dictionaries[i].index().place(links[i]);
      dictionaries[i].addBlockStart(links[i], loads);
    }
    loads.fetch();
    for (int i = 0; i < count; i++) {
      dictionaries[i].addBlock(links[i], BLOCK_LINES, loads);
    }
    loads.fetch();
  }
}

package tessera.index.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import tessera.index.columns.KeywordColumn;
import tessera.index.io.HashIndex;
import tessera.index.io.Loads;
import tessera.index.postings.Postings;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;

/**
 * Brings into the cache what several look-ups are about to read.
 *
 * <p>A look-up is a chain of cache misses, each of which gives the address of the next. Taking one
 * link of every chain at a time lets those misses overlap. {@link TermFinder} does so for terms.
 */
public final class Prefetcher {
  // The most cache lines that are loaded of a dictionary block, and of a stored listing.
  private static final int BLOCK_LINES = 3;
  private static final int LISTING_LINES = 6;

  private Prefetcher() {}

  /** For {@link Segment#postings} of each term, whichever others the segment lacks. */
  public static void eachTerm(List<LiveSegment> segments, List<Term> terms) {
    TermFinder.ofEach(segments, terms);
  }

  /** For the first read or probe of each list. */
  public static void heads(List<Postings> lists) {
    int sum = 0;
    for (int i = 0; i < lists.size(); i++) {
      sum += lists.get(i).loadHead();
    }
    Loads.keep(sum);
  }

  /** For {@link KeywordColumn#value} of each ordinal. */
  public static void values(Segment segment, KeywordColumn column, int[] ordinals, int count) {
    Loads loads = new Loads();
    for (int i = 0; i < count; i++) {
      int block = column.termNumber(ordinals[i]) >>> TermDictionary.BLOCK_SHIFT;
      segment.dictionary().addBlock(block, BLOCK_LINES, loads);
    }
    loads.fetch();
  }

  /** For {@link LiveSegment#stored} of each doc, in the segment at the same index. */
  public static void stored(List<LiveSegment> segments, int[] docs) {
    Loads loads = new Loads();
    for (int i = 0; i < segments.size(); i++) {
      Segment segment = segments.get(i).segment();
      segment.listings().addStart(docs[i], loads);
      segments.get(i).patches().addHead(docs[i], loads);
    }
    loads.fetch();
    for (int i = 0; i < segments.size(); i++) {
      segments.get(i).patches().addOverlay(docs[i], loads);
    }
    loads.fetch();
    listings(segments, docs);
  }

  /** A line of each listing at a time, since each listing's first also misses the page tables. */
  private static void listings(List<LiveSegment> segments, int[] docs) {
    MemorySegment[] files = new MemorySegment[segments.size()];
    long[] starts = new long[files.length];
    long[] lasts = new long[files.length];
    for (int i = 0; i < files.length; i++) {
      Segment segment = segments.get(i).segment();
      files[i] = segment.bytes().file();
      starts[i] = segment.listings().offsetOf(docs[i]);
      lasts[i] = segment.listings().offsetOf(docs[i] + 1) - 1;
    }
    int sum = 0;
    for (long ahead = 0; ahead < LISTING_LINES * Loads.LINE_BYTES; ahead += Loads.LINE_BYTES) {
      for (int i = 0; i < files.length; i++) {
        sum += files[i].get(ValueLayout.JAVA_BYTE, Math.min(lasts[i], starts[i] + ahead));
      }
    }
    Loads.keep(sum);
  }

  /** For {@link Segment#findFrom} of each slot. */
  static void ids(Segment segment, int[] slots, int slotCount) {
    Loads loads = new Loads();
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
}

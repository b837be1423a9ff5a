package tessera.index.segment;

import java.util.List;
import tessera.index.io.HashIndex;
import tessera.index.io.PrefetchBatch;
import tessera.index.postings.Postings;

/**
 * Brings into the cache what several look-ups are about to read.
 *
 * <p>A look-up is a chain of cache misses, each of which gives the address of the next. Taking one
 * link of every chain at a time lets those misses overlap. {@link TermFinder} does so for terms.
 */
public final class Prefetcher {
  private Prefetcher() {}

  /** For the first read or probe of each list. */
  public static void heads(List<Postings> lists) {
    int sum = 0;
    for (int i = 0; i < lists.size(); i++) {
      sum += lists.get(i).loadHead();
    }
    PrefetchBatch.keep(sum);
  }

  /** For {@link Segment#findFrom} of each slot. */
  static void ids(Segment segment, int[] slots, int slotCount) {
    PrefetchBatch prefetch = new PrefetchBatch();
    HashIndex index = segment.idIndex();
    for (int link = 0; link < 3; link++) {
      for (int i = 0; i < slotCount; i++) {
        if (slots[i] == HashIndex.NONE) {
          continue;
        }
        switch (link) {
          case 0 -> index.addPlace(slots[i], prefetch);
          case 1 -> segment.ids().addStart(index.place(slots[i]), prefetch);
          default -> segment.ids().addString(index.place(slots[i]), prefetch);
        }
      }
      prefetch.fetch();
    }
  }
}

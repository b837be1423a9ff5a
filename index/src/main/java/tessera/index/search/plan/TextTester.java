package tessera.index.search.plan;

import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import tessera.index.SearchContext;
import tessera.index.listing.StoredText;
import tessera.index.listing.TextPresence;
import tessera.index.memory.AllocationMeter;
import tessera.index.segment.ListingReader;
import tessera.index.segment.LiveSegment;

/**
 * Tests docs by their stored text; no patch has any. Its buffers grow as large as a listing, so all
 * the conditions and segments of a search share one.
 */
final class TextTester {
  final TextPresence presence = new TextPresence();
  final StoredText stored = new StoredText();

  private final ListingReader listings = new ListingReader();

  /** Nothing that a test allocates outlives it, but for those buffers. */
  final AllocationMeter garbage = new AllocationMeter();

  /** As {@link DocFilter#keep}, by a test of a listing as its segment has it. */
  int keep(
      LiveSegment live, Predicate<BytesRef> test, int[] docs, int count, SearchContext context) {
    listings.clear();
    for (int i = 0; i < count; i++) {
      listings.add(live, docs[i]);
    }
    int kept = 0;
    garbage.start();
    try {
      for (int i = 0; listings.next(); i++) {
        context.check();
        docs[kept] = docs[i];
        kept += test.test(listings.written()) ? 1 : 0;
      }
    } finally {
      garbage.stop();
    }
    listings.clear();
    return kept;
  }
}

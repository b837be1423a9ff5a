package tessera.index.search.plan;

import tessera.index.SearchContext;
import tessera.index.listing.TextPresence;
import tessera.index.schema.Field;
import tessera.index.segment.ListingReader;
import tessera.index.segment.LiveSegment;

/**
 * Tests docs for having text in a field. Words do not say which field they are from, so it reads
 * the listings; no patch has text. Its buffers grow as large as a listing, so all the conditions
 * and segments of a search share one.
 */
final class TextTester {
  private final ListingReader listings = new ListingReader();
  private final TextPresence presence = new TextPresence();

  /** As {@link DocFilter#keep}, for the docs that have text, or for those that have none. */
  int keep(
      LiveSegment live, Field field, boolean has, int[] docs, int count, SearchContext context) {
    listings.clear();
    for (int i = 0; i < count; i++) {
      listings.add(live, docs[i]);
    }
    int kept = 0;
    for (int i = 0; listings.next(); i++) {
      context.check();
      docs[kept] = docs[i];
      kept += presence.isIn(field, listings.written()) == has ? 1 : 0;
    }
    listings.clear();
    return kept;
  }
}

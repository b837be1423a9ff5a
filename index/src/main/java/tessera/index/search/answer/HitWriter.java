package tessera.index.search.answer;

import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Projection;
import tessera.index.segment.ColdListing;
import tessera.index.segment.ListingReader;
import tessera.index.segment.LiveSegment;

/**
 * Writes listings as JSON, one at a time or as a page of hits. One thread reuses it, unless it has
 * thrown.
 */
public final class HitWriter {
  private final ListingReader listings = new ListingReader();
  private @Nullable DeferredHits deferred;

  /** From now on leaves out the hits that are on the disk; or, given null, waits for them. */
  public void leaveDeferred(@Nullable DeferredHits into) {
    deferred = into;
  }

  /** Adds a hit to the page. */
  public void add(LiveSegment live, int doc) {
    listings.add(live, doc);
  }

  /** Appends a list of the hits that were added, and forgets them. */
  public void writePage(Projection fields, JsonOutput out, BytesRefBuilder json) {
    out.raw("[");
    for (int i = 0; listings.next(); i++) {
      out.commaUnlessFirst(i);
      writePresent(fields, json);
      out.requireRoom();
    }
    out.raw("]");
    listings.clear();
  }

  /** Gives the JSON of each hit that was added, while the taker wants more, and forgets them. */
  public void writeEach(Projection fields, Predicate<BytesRef> taker) {
    BytesRefBuilder json = new BytesRefBuilder();
    for (boolean wantsMore = true; wantsMore && listings.next(); ) {
      json.clear();
      fields.write(listings.written(), listings.overlayFor(fields), json);
      wantsMore = taker.test(json.get());
    }
    listings.clear();
  }

  /** Appends one listing. */
  public void write(LiveSegment live, int doc, Projection fields, BytesRefBuilder json) {
    listings.add(live, doc);
    listings.next();
    writePresent(fields, json);
    listings.clear();
  }

  private void writePresent(Projection fields, BytesRefBuilder json) {
    ColdListing cold = listings.cold();
    if (cold == null
        || deferred == null
        || !deferred.leave(json.length(), cold, listings.overlayFor(fields), fields)) {
      fields.write(listings.written(), listings.overlayFor(fields), json);
    }
  }
}

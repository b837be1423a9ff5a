package tessera.index.search.answer;

import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.Projection;
import tessera.index.segment.ListingReader;
import tessera.index.segment.LiveSegment;

/** Writes listings as JSON, one at a time or as a page of hits. One thread reuses it. */
public final class HitWriter {
  private final ListingReader listings = new ListingReader();

  /** Adds a hit to the page. */
  public void add(LiveSegment live, int doc) {
    listings.add(live, doc);
  }

  /** Appends a list of the hits that were added, and forgets them. */
  public void writePage(Projection fields, JsonOutput out, BytesRefBuilder json) {
    try {
      out.raw("[");
      for (int i = 0; listings.next(); i++) {
        out.commaUnlessFirst(i);
        fields.write(listings.written(), listings.overlay(), json);
        out.requireRoom();
      }
      out.raw("]");
    } finally {
      listings.clear();
    }
  }

  /** Appends one listing. */
  public void write(LiveSegment live, int doc, Projection fields, BytesRefBuilder json) {
    try {
      listings.add(live, doc);
      listings.next();
      fields.write(listings.written(), listings.overlay(), json);
    } finally {
      listings.clear();
    }
  }
}

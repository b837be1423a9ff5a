package tessera.index.segment;

import tessera.index.listing.Listing;
import tessera.index.schema.Schema;

/**
 * A listing, analysed and ready for a segment. Immutable, so many threads can prepare them at once.
 */
public final class Document {
  public static Document of(Listing listing, Schema schema) {
    throw new UnsupportedOperationException();
  }

  public Listing listing() {
    throw new UnsupportedOperationException();
  }
}

package tessera.store.write;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Listing;
import tessera.index.listing.Numeral;
import tessera.index.segment.IdFinder;
import tessera.index.write.Document;

/**
 * Where an id is live in a flush's base manifest, and what the flush has made of it: a listing that
 * stays in place, perhaps with new numbers; one to be indexed afresh; or nothing.
 *
 * @param numerals its new numbers while it is in place, one for each field at most
 * @param listing what is to be indexed
 * @param document that listing analysed, unless a patch made it
 */
record Change(
    int segment,
    int position,
    boolean inPlace,
    List<Numeral> numerals,
    @Nullable Listing listing,
    @Nullable Document document) {

  /** The segment is {@link IdFinder#NOWHERE} if no listing has the id. */
  static Change untouched(int segment, int position) {
    return new Change(segment, position, segment != IdFinder.NOWHERE, List.of(), null, null);
  }

  boolean exists() {
    return inPlace || listing != null;
  }

  boolean removesOriginal() {
    return !inPlace && segment != IdFinder.NOWHERE;
  }

  /** Of a listing that is in place. */
  Change with(List<Numeral> newer) {
    List<Numeral> all = new ArrayList<>(newer);
    for (Numeral older : numerals) {
      if (newer.stream().noneMatch(numeral -> numeral.field().equals(older.field()))) {
        all.add(older);
      }
    }
    return new Change(segment, position, true, all, null, null);
  }

  Change rewritten(Listing newListing, @Nullable Document newDocument) {
    return new Change(segment, position, false, List.of(), newListing, newDocument);
  }

  Change deleted() {
    return new Change(segment, position, false, List.of(), null, null);
  }
}

package tessera.store.write.flush;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.listing.Overlay;
import tessera.index.segment.IdFinder;
import tessera.index.segment.LiveSegment;
import tessera.index.write.Document;
import tessera.store.write.Batch;
import tessera.store.write.WorkLimit;

/**
 * Where an id is live in a flush's base manifest, and what the flush has made of it: a listing that
 * stays in place, perhaps under an overlay; one to be indexed afresh; or nothing.
 *
 * @param overlay what the flush lays over it while it is in place
 * @param listing what is to be indexed
 * @param document that listing analysed, unless a patch made it
 */
public record ListingChange(
    int segment,
    int doc,
    boolean inPlace,
    Overlay overlay,
    @Nullable Listing listing,
    @Nullable Document document) {

  /** The segment is {@link IdFinder#NOWHERE} if no listing has the id. */
  public static ListingChange untouched(int segment, int doc) {
    return new ListingChange(segment, doc, segment != IdFinder.NOWHERE, Overlay.EMPTY, null, null);
  }

  public boolean exists() {
    return inPlace || listing != null;
  }

  boolean removesOriginal() {
    return !inPlace && segment != IdFinder.NOWHERE;
  }

  /** How many bytes it adds to the commit, before any indexing. */
  public int sizeBytes() {
    return listing != null
        ? listing.stored().length
        : overlay.isEmpty() ? 0 : overlay.bytes().length;
  }

  /** The work of applying a line to it. The segments are readers of the base's. */
  public long workToApply(Batch.Line line, List<LiveSegment> segments) {
    if (line.operation() instanceof Operation.Delete) {
      return 0;
    }
    if (inPlace) {
      return segments.get(segment).segment().isLarge(doc) ? WorkLimit.LARGE_LISTING_BYTES : 0;
    }
    return line.operation() instanceof Operation.Patch ? sizeBytes() : 0;
  }

  /** Of a listing that is in place. */
  ListingChange under(Overlay whole) {
    return new ListingChange(segment, doc, true, whole, null, null);
  }

  ListingChange rewritten(Listing newListing, @Nullable Document newDocument) {
    return new ListingChange(segment, doc, false, Overlay.EMPTY, newListing, newDocument);
  }

  ListingChange deleted() {
    return new ListingChange(segment, doc, false, Overlay.EMPTY, null, null);
  }
}

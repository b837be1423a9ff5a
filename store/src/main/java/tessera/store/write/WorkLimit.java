package tessera.store.write;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.write.RescanLimit;

/**
 * The work that one batch causes beyond what its length bounds, counted in bytes gone through. A
 * short line can have a large listing read, so the limits of the two multiply, and all other writes
 * would wait. It is counted and not timed, so that a busy machine refuses nothing. One thread.
 */
final class WorkLimit {
  /** About a second. */
  static final long LIMIT = 256 << 20;

  /** A large listing is compared with every change, and its size is known only once it is read. */
  private static final int LARGE_LISTING_BYTES = 256 << 10;

  // Against reading a byte of a listing.
  private static final int CONDITION_COST = 16;
  private static final int BUILT_BYTE_COST = 8;

  private long spent;

  long spent() {
    return spent;
  }

  /** What applying a line goes through. The segments are readers of the base's. */
  static long ofApplying(Batch.Line line, ListingChange now, List<LiveSegment> segments) {
    if (line.operation() instanceof Operation.Delete) {
      return 0;
    }
    if (now.inPlace()) {
      return segments.get(now.segment()).segment().isLarge(now.doc()) ? LARGE_LISTING_BYTES : 0;
    }
    return line.operation() instanceof Operation.Patch ? now.sizeBytes() : 0;
  }

  /** Counts a listing that has been read for a rule, and gives it back. */
  Listing read(Listing listing) {
    spend(listing.stored().length);
    return listing;
  }

  /** The same for a delete, which reads its listing only for the values of newer patches. */
  Listing readToDelete(Listing listing) {
    spend(listing.stored().length > LARGE_LISTING_BYTES ? LARGE_LISTING_BYTES : 0);
    return listing;
  }

  void test(int conditions) {
    spend((long) CONDITION_COST * conditions);
  }

  void handleVersions(long bytes) {
    spend(BUILT_BYTE_COST * bytes);
  }

  /** A put that has been given newer fields is analysed again, with those. */
  void amend(Operation sent, Operation admitted, Schema schema) {
    if (sent instanceof Operation.Put before && admitted instanceof Operation.Put after) {
      long addedBytes = (long) after.listing().stored().length - before.listing().stored().length;
      spend(BUILT_BYTE_COST * Math.max(0, addedBytes));
      analyse(after.listing(), schema);
    }
  }

  /** Call it before the listing is analysed. */
  void analyse(Listing listing, Schema schema) {
    spent += RescanLimit.of(listing, schema);
    require("the HTML in this batch's listings has too many tags that never close");
  }

  /** Throws {@code too_large} once it is too much. */
  void spend(long bytes) {
    spent += bytes;
    require("this batch's lines go through more than 256 MiB of listings and versions; split it");
  }

  private void require(String otherwise) {
    if (spent > LIMIT) {
      throw TOO_LARGE.because(otherwise);
    }
  }
}

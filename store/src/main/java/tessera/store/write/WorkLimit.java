package tessera.store.write;

import static tessera.index.Refusal.Code.TOO_LARGE;

import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Schema;
import tessera.index.write.RescanLimit;

/**
 * The work that one batch causes beyond what its length bounds, counted in bytes gone through. A
 * short line can have a large listing read, so the limits of the two multiply, and all other writes
 * would wait. It is counted and not timed, so that a busy machine refuses nothing. One thread.
 */
public final class WorkLimit {
  /** About a second. */
  public static final long LIMIT = 256 << 20;

  /** The most heap that indexing one batch may take. */
  public static final long INDEXING_BYTES = HeapBudget.OF_THIS_JVM.indexingBytes();

  /** A large listing is compared with every change, and its size is known only once it is read. */
  public static final int LARGE_LISTING_BYTES = 256 << 10;

  // Against reading a byte of a listing.
  private static final int CONDITION_COST = 16;
  private static final int BUILT_BYTE_COST = 8;

  private long spent;

  public long spent() {
    return spent;
  }

  /** Throws {@code too_large} if indexing a batch would take so much of the heap. */
  public static void requireRoomToIndex(long buildBytes) {
    if (buildBytes > INDEXING_BYTES) {
      throw TOO_LARGE.because(
          "indexing this batch would take over %d MiB, a third of the primary's heap; split it"
              .formatted(INDEXING_BYTES >> 20));
    }
  }

  /** Counts a listing that has been read for a rule, and gives it back. */
  public Listing read(Listing listing) {
    spend(listing.stored().length);
    return listing;
  }

  /** The same for a delete, which reads its listing only for the values of newer patches. */
  public Listing readToDelete(Listing listing) {
    spend(listing.stored().length > LARGE_LISTING_BYTES ? LARGE_LISTING_BYTES : 0);
    return listing;
  }

  public void test(int conditions) {
    spend((long) CONDITION_COST * conditions);
  }

  public void handleVersions(long bytes) {
    spend(BUILT_BYTE_COST * bytes);
  }

  /** A put that has been given newer fields, or that a patch brings back, is analysed then. */
  public void amend(Operation sent, Operation admitted, Schema schema) {
    if (admitted instanceof Operation.Put after) {
      long sentBytes = sent instanceof Operation.Put before ? before.listing().stored().length : 0;
      long addedBytes = after.listing().stored().length - sentBytes;
      spend(BUILT_BYTE_COST * Math.max(0, addedBytes));
      analyse(after.listing(), schema);
    }
  }

  /** Call it before the listing is analysed. */
  public void analyse(Listing listing, Schema schema) {
    spent += RescanLimit.of(listing, schema);
    require("the HTML in this batch's listings has too many tags that never close");
  }

  /** Throws {@code too_large} once it is too much. */
  public void spend(long bytes) {
    spent += bytes;
    require("this batch's lines go through more than 256 MiB of listings and versions; split it");
  }

  private void require(String otherwise) {
    if (spent > LIMIT) {
      throw TOO_LARGE.because(otherwise);
    }
  }
}

package tessera.store.write.flush;

import org.jspecify.annotations.Nullable;

/**
 * What one id has come to in a flush. All its lines share it, so the serial step needs no map. The
 * look-up that made it uses it first, and then the serial step does.
 */
final class ListingSlot {
  /** What the batches that have been accepted made of it. */
  ListingChange accepted;

  /** Whether any of them named it. */
  boolean changed;

  /** The last batch that named it, and what that made of it. */
  ListingChanges.@Nullable Pending owner;

  ListingChange pending;

  ListingSlot(ListingChange untouched) {
    accepted = untouched;
    pending = untouched;
  }
}

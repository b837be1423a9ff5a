package tessera.store.write.version;

import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.listing.OperationReader.MAX_LISTING_BYTES;
import static tessera.index.listing.OperationReader.MAX_VERSIONS_BYTES;

import tessera.index.listing.FieldVersions;
import tessera.index.listing.Operation;
import tessera.store.write.Batch;

/** Refuses a line that would make its id's row of versions too large. */
final class RowLimits {
  private RowLimits() {}

  static void requireRoomToHold(Batch.Line line, FieldVersions next) {
    if (next.heldAsListingBytes(line.id().bytes().length) > MAX_LISTING_BYTES) {
      throw TOO_LARGE.because(
          "line %d: the patches that wait for this listing's put would pass %d bytes%s"
              .formatted(
                  line.operation().line(),
                  MAX_LISTING_BYTES,
                  next.keptOut() == null ? "" : ", with the put that a filter keeps out"));
    }
  }

  /** A delete is never too large: all that it adds is values, and a listing's are bounded. */
  static void requireRoomForNames(Batch.Line line, FieldVersions next, int encodedBytes) {
    if (encodedBytes > MAX_VERSIONS_BYTES
        && !(line.operation() instanceof Operation.Delete && line.restored() == null)
        && encodedBytes - next.heldBytes() > MAX_VERSIONS_BYTES) {
      throw TOO_LARGE.because(
          "line %d: the names and versions of the listing's patched fields would pass %d bytes; put it whole, with a newer version"
              .formatted(line.operation().line(), MAX_VERSIONS_BYTES));
    }
  }
}

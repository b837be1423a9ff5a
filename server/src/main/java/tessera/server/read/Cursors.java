package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.OptionalLong;
import java.util.function.LongSupplier;
import tessera.store.Config;
import tessera.store.Formats;
import tessera.store.Token;

/**
 * Makes and takes the cursors of one request in one snapshot. A cursor holds a hash of all that
 * decides the request's sequence, and is taken only where that is the same.
 *
 * <p>Earlier releases know no such hash, so it is left out while the cluster may have their nodes.
 * A cursor without it is tied to its query less closely, and outlasts no change of the schema.
 */
record Cursors(Token snapshot, Config config, LongSupplier meaning) {
  Cursor at(byte[] place) {
    boolean allKnowMeanings = config.formats().log() > Formats.SECOND_LOG;
    return new Cursor(
        snapshot,
        allKnowMeanings ? OptionalLong.of(meaning.getAsLong()) : OptionalLong.empty(),
        place);
  }

  /** Throws {@code invalid_request} unless the request can go on exactly from the cursor. */
  byte[] placeOf(Cursor cursor) {
    boolean suits =
        cursor.meaning().isPresent()
            ? cursor.meaning().getAsLong() == meaning.getAsLong()
            : cursor.snapshot().seq() >= config.schemaSince();
    if (!suits) {
      throw INVALID_REQUEST.because(
          "after: is the cursor of another request, or a change of the schema has"
              + " given this one another meaning; q, how it is matched, filter, exclude, what orders"
              + " the hits, distinct, part and misfits must not change");
    }
    return cursor.place();
  }
}

package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.function.LongSupplier;
import tessera.store.id.Token;

/**
 * Makes and takes the cursors of one request in one snapshot. A cursor holds a hash of all that
 * decides the request's sequence, and is taken only where that is the same.
 */
record Cursors(Token snapshot, LongSupplier meaning) {

  Cursor at(byte[] place) {
    return new Cursor(snapshot, meaning.getAsLong(), place);
  }

  /** Throws {@code invalid_request} unless the cursor is this request's. */
  byte[] placeOf(Cursor cursor) {
    if (cursor.meaning() != meaning.getAsLong()) {
      throw INVALID_REQUEST.because(
          "after: is the cursor of another request, or a change of the schema has"
              + " given this one another meaning; q, how it is matched, scope, filter, exclude, what orders"
              + " the hits, distinct, part and misfits must not change");
    }
    return cursor.place();
  }
}

package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.index.search.request.SearchAfter;
import tessera.index.text.Analysis;
import tessera.store.config.Formats;
import tessera.store.id.Token;

/**
 * Makes and takes the cursors of one request in one snapshot. A cursor holds a hash of all that
 * decides the request's sequence, and is taken only where that is the same.
 *
 * <p>The previous release matches some words differently, so a request with words has another hash
 * here. That release's is given and taken only where both have the same sequence.
 *
 * @param meaning the previous release's hash
 * @param differs whether the cursors that it makes have another
 */
record Cursors(Token snapshot, LongSupplier meaning, boolean differs) {
  /** Those to give out: the previous release's, if a node of it may be asked and can go on. */
  Cursors under(Formats formats, BooleanSupplier matchesAsBefore) {
    return differs && formats.mayHavePreviousRelease() && matchesAsBefore.getAsBoolean()
        ? new Cursors(snapshot, meaning, false)
        : this;
  }

  Cursor at(byte[] place) {
    return new Cursor(snapshot, ownMeaning(), place);
  }

  Cursor ofPage(SearchAfter last, Analysis analysis) {
    return at((differs ? last : last.withSynonymsAsWords(analysis)).encodeWithSynonyms());
  }

  /** Throws {@code invalid_request} unless the cursor is this request's, in either release. */
  byte[] placeOf(Cursor cursor) {
    if (cursor.meaning() != ownMeaning() && cursor.meaning() != meaning.getAsLong()) {
      throw INVALID_REQUEST.because(
          "after: is the cursor of another request, or a change of the schema has"
              + " given this one another meaning; q, how it is matched, scope, filter, exclude, what orders"
              + " the hits, distinct, part and misfits must not change");
    }
    return cursor.place();
  }

  /** Throws {@code invalid_request} if it is the previous release's, which has other hits. */
  void requireSameMatching(@Nullable Cursor cursor, BooleanSupplier matchesAsBefore) {
    if (differs
        && cursor != null
        && cursor.meaning() == meaning.getAsLong()
        && !matchesAsBefore.getAsBoolean()) {
      throw Cursor.ofEarlierRelease();
    }
  }

  private long ownMeaning() {
    return meaning.getAsLong() + (differs ? 1 : 0);
  }
}

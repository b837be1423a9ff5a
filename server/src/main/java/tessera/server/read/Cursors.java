package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.store.Config;
import tessera.store.Formats;
import tessera.store.Token;

/**
 * Makes and takes the cursors of one request in one snapshot. A cursor holds a hash of all that
 * decides the request's sequence, and is taken only where that is the same.
 *
 * <p>Earlier releases know no such hash, so it is left out while the cluster may have their nodes.
 * So are a page's synonyms. A cursor without them is tied to its query less closely, and outlasts
 * no change of the schema.
 *
 * @param differsByRelease whether an earlier release may find other listings. Then every cursor has
 *     the hash, so that neither release goes on from the other's.
 */
record Cursors(
    Token snapshot, Config config, LongSupplier meaning, BooleanSupplier differsByRelease) {
  Cursor at(byte[] place) {
    return hasMeaning() ? withMeaning(place) : new Cursor(snapshot, OptionalLong.empty(), place);
  }

  Cursor ofPage(SearchAfter last) {
    return hasMeaning()
        ? withMeaning(last.encodeWithSynonyms())
        : new Cursor(snapshot, OptionalLong.empty(), last.encode());
  }

  /** As {@link #placeOf(Cursor)}, for what {@link #ofPage} gave. */
  SearchAfter placeOf(Cursor cursor, SearchRequest request, IndexView view) {
    byte[] place = placeOf(cursor);
    if (cursor.meaning().isPresent()) {
      return request.placeWithSynonyms(place, view.synonyms());
    }
    if (cursor.snapshot().seq() < config.synonyms().since()) {
      request.requireOrderIgnoresSynonyms();
    }
    return request.place(place);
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
    if (cursor.meaning().isEmpty() && differsByRelease.getAsBoolean()) {
      throw INVALID_REQUEST.because(
          "after: is the cursor of an earlier release, which may find other listings for this q;"
              + " start again from the first page");
    }
    return cursor.place();
  }

  private Cursor withMeaning(byte[] place) {
    return new Cursor(snapshot, OptionalLong.of(meaning.getAsLong()), place);
  }

  private boolean hasMeaning() {
    return config.formats().log() > Formats.SECOND_LOG || differsByRelease.getAsBoolean();
  }
}

package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.listing.MisfitFinder;
import tessera.index.schema.Schema;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.SearchAfter;
import tessera.server.read.ExportVersions.Tombstone;
import tessera.store.config.Formats;
import tools.jackson.databind.node.ObjectNode;

/**
 * An export as it is meant in one snapshot.
 *
 * @param finder if there is one, only the listings in which it finds a value are sent
 */
record ParsedExport(
    ObjectNode members,
    Extras extras,
    ExportRequest request,
    @Nullable MisfitFinder finder,
    Cursors cursors,
    String selection) {
  /**
   * The members that the server reads itself.
   *
   * @param versions whether listings come with their versions
   * @param deleted whether the remembered deletes follow them
   * @param since if there is one, only the changes after it are sent
   */
  record Extras(
      boolean versions, boolean deleted, @Nullable String misfits, @Nullable ExportToken since) {}

  /**
   * The tombstone is null until the listings have ended. Changes have only an id. At the start all
   * are null.
   */
  record Place(
      @Nullable SearchAfter listing, @Nullable Tombstone tombstone, @Nullable BytesRef changedId)
      implements Comparable<Place> {
    static final Place START = new Place(null, null, null);

    /** Takes places that lie after the start. */
    @Override
    public int compareTo(Place other) {
      if (changedId != null && other.changedId != null) {
        return changedId.compareTo(other.changedId);
      }
      if (tombstone != null && other.tombstone != null) {
        int order = Long.compare(other.tombstone.deleteRank(), tombstone.deleteRank());
        return order != 0 ? order : tombstone.id().compareTo(other.tombstone.id());
      }
      return listing != null && other.listing != null
          ? listing.compareTo(other.listing)
          : Boolean.compare(tombstone != null, other.tombstone != null);
    }
  }

  static ParsedExport of(ObjectNode members, Extras extras, PinnedRead read) {
    Schema schema = read.index().schema();
    ExportRequest request = ExportRequest.parse(members, schema);
    MisfitFinder finder = extras.misfits == null ? null : finderOf(extras.misfits, schema);
    // The previous release could not read a token that has one.
    boolean isBound = read.config().formats().hasLog(Formats.SIXTH_LOG);
    String selection = isBound ? ExportToken.selectionOf(members, extras.misfits) : "";
    String narrowing = Objects.toString(extras.misfits, "");
    if (extras.since != null) {
      if (!isBound) {
        throw Formats.needsThisRelease("since");
      }
      requireFitForChanges(request, extras);
      extras.since.requireSelection(selection, read.changes());
      narrowing = "since " + extras.since.snapshot().seq();
    }
    long meaning = request.meaningIn(read.index(), narrowing);
    var cursors = new Cursors(read.token(), () -> meaning);
    return new ParsedExport(members, extras, request, finder, cursors, selection);
  }

  ExportToken token() {
    return new ExportToken(cursors.snapshot(), selection);
  }

  boolean isOfChanges() {
    return extras.since != null;
  }

  Place placeOf(byte @Nullable [] encoded) {
    if (encoded == null) {
      return Place.START;
    }
    if (isOfChanges()) {
      return new Place(null, null, new BytesRef(encoded));
    }
    Tombstone reached = extras.deleted ? Tombstone.decode(encoded) : null;
    return new Place(reached == null ? request.place(encoded) : null, reached, null);
  }

  /** What words match, and the versions, can change while a listing does not. */
  private static void requireFitForChanges(ExportRequest request, Extras extras) {
    if (!request.query.asTyped().isEmpty()
        || extras.versions
        || extras.deleted
        || extras.misfits != null) {
      throw INVALID_REQUEST.because("since: cannot go with q, versions, deleted or misfits");
    }
  }

  private static MisfitFinder finderOf(String name, Schema schema) {
    return schema
        .field(name)
        .map(MisfitFinder::new)
        .orElseThrow(
            () ->
                INVALID_REQUEST
                    .because(Json.excerpt(name) + " is not in the schema")
                    .at("misfits"));
  }
}

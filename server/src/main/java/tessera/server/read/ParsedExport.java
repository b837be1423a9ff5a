package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.listing.MisfitFinder;
import tessera.index.schema.Schema;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.SearchAfter;
import tessera.server.read.ExportVersions.Tombstone;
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
    Cursors cursors) {
  /**
   * The members that the server reads itself.
   *
   * @param versions whether listings come with their versions
   * @param deleted whether the remembered deletes follow them
   */
  record Extras(boolean versions, boolean deleted, @Nullable String misfits) {}

  /** The tombstone is null until the listings have ended. At the start both are. */
  record Place(@Nullable SearchAfter listing, @Nullable Tombstone tombstone)
      implements Comparable<Place> {
    static final Place START = new Place(null, null);

    /** Takes places that lie after the start. */
    @Override
    public int compareTo(Place other) {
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
    long meaning = request.meaningIn(read.index(), Objects.toString(extras.misfits, ""));
    var cursors = new Cursors(read.token(), () -> meaning);
    return new ParsedExport(members, extras, request, finder, cursors);
  }

  Place placeOf(byte @Nullable [] encoded) {
    if (encoded == null) {
      return Place.START;
    }
    Tombstone reached = extras.deleted ? Tombstone.decode(encoded) : null;
    return new Place(reached == null ? request.place(encoded) : null, reached);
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

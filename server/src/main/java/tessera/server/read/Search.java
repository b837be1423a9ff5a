package tessera.server.read;

import org.jspecify.annotations.Nullable;
import tessera.index.search.request.StoredSearches;
import tessera.index.segment.IndexView;
import tessera.server.http.Arguments;
import tools.jackson.databind.JsonNode;

/** One search as it was sent. Its other members mean nothing until a snapshot gives the schema. */
record Search(@Nullable Cursor cursor, boolean newest, boolean isProfiled, JsonNode members) {
  static Search take(Arguments arguments) {
    return new Search(
        ConsistencyParser.takeCursor(arguments),
        arguments.takeFlag("newest"),
        arguments.takeFlag("profile"),
        arguments.rest());
  }

  /** With what its stored preset and the rules add. */
  @SuppressWarnings("ReferenceEquality")
  Search speltOut(IndexView view) {
    JsonNode full = StoredSearches.spellOut(members, view.schema(), view.ranking());
    return full == members ? this : new Search(cursor, newest, isProfiled, full);
  }
}

package tessera.cli.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.client.Listing;
import tessera.client.Versions;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * The members in which a file carries what a listing does not show. A remembered delete has its id
 * under another name, so that a reader that knows nothing of deletes cannot take it for a listing.
 */
public final class Carried {
  static final String VERSIONS = "tessera:versions";
  static final String DELETED = "tessera:deleted";

  /** The last columns of a table that has versions. */
  public static final List<String> COLUMNS = List.of(VERSIONS, DELETED);

  private Carried() {}

  /** An exported listing or delete, as one line of JSON. */
  public static String line(Listing listing) {
    String json = listing.toString();
    if (listing.versions().isEmpty()) {
      return json;
    }
    String opening =
        listing.isDeleted()
            ? "{\"" + DELETED + "\":" + StringNode.valueOf(listing.id())
            : json.substring(0, json.length() - 1);
    return opening + ",\"" + VERSIONS + "\":" + listing.versions().get() + "}";
  }

  /** Takes the versions out of a row, and gives a delete its id. Throws {@link BadRow}. */
  static @Nullable Versions take(ObjectNode row) {
    JsonNode text = row.remove(VERSIONS);
    JsonNode deleted = row.remove(DELETED);
    Versions versions;
    try {
      versions = text == null ? null : Versions.parse(JsonValues.text(text));
    } catch (IllegalArgumentException e) {
      throw new BadRow(VERSIONS + ": " + e.getMessage());
    }
    if ((deleted != null) != (versions != null && versions.isDeleted())) {
      throw new BadRow(
          "its " + DELETED + " and its " + VERSIONS + " disagree on whether it is deleted");
    }
    if (deleted != null) {
      row.removeAll().set(Names.ID, deleted);
    }
    return versions;
  }
}

package tessera.index.search.request;

import tessera.index.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A search's {@code preset}, which stands for several members that it does not give itself. */
final class Preset {
  private static final ObjectNode SHOPPER =
      Json.MAPPER
          .createObjectNode()
          .put("match", "most")
          .put("typos", true)
          .put("sort", "relevance");

  private Preset() {}

  static RequestBody spellOut(RequestBody search) {
    return search.read("preset", Preset::membersOf).map(search::withDefaults).orElse(search);
  }

  static boolean isShopper(RequestBody search) {
    return search.read("preset", Preset::membersOf).isPresent();
  }

  private static ObjectNode membersOf(JsonNode name) {
    RequestBody.require(
        RequestBody.string(name).equals("shopper"),
        "must be \"shopper\" or a stored preset's name");
    return SHOPPER;
  }
}

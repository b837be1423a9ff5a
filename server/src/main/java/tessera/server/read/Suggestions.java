package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.List;
import tessera.index.Json;
import tessera.server.http.Arguments;
import tessera.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** A request for suggestions alone stands for a search, whose hits are read but not shown. */
final class Suggestions {
  private static final List<String> SELECTING =
      List.of("q", "in", "typos", "scope", "filter", "exclude");
  private static final List<String> SHOWN =
      List.of("snapshot", "token", "corrected", "suggestions");

  private static final int DEFAULT_COUNT = 5;
  private static final int MOST = 20;
  private static final int HITS_READ = 50;

  private Suggestions() {}

  /** Takes all the arguments that are left. */
  static Search searchOf(Arguments arguments) {
    long count = arguments.takeNumber("limit", MOST).orElse(DEFAULT_COUNT);
    ObjectNode search = Json.MAPPER.createObjectNode().setAll(arguments.rest());
    for (String name : search.propertyNames()) {
      if (!SELECTING.contains(name)) {
        throw INVALID_REQUEST.because(
            "unknown member %s; suggestions take limit and %s"
                .formatted(Json.excerpt(name), String.join(", ", SELECTING)));
      }
    }
    // No word is given up, since a suggestion should lead to listings that have all of it.
    search
        .put("preset", "shopper")
        .put("prefix", true)
        .put("match", "all")
        .put("sort", "best_match")
        .put("suggest", (int) count)
        .put("limit", HITS_READ)
        .put("count_up_to", 0)
        .putArray("fields");
    return new Search(null, /* newest= */ false, /* isProfiled= */ false, search);
  }

  static Response withoutHits(Response page) {
    ObjectNode answer = Json.read(page.copyOfBody()).asObject().retain(SHOWN);
    var _ = answer.withArrayProperty("suggestions");
    return Response.json(answer);
  }
}

package tessera.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.stream.Stream;
import tessera.bench.engine.Update;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What holds of a results page in every release, however it ranks and whenever it allows typos. */
final class PageRules {
  private static final int USUAL_LIMIT = 20;

  private PageRules() {}

  /** The hits, the cursor, the total and the facets agree with each other. */
  static Optional<String> faultInShape(JsonNode request, JsonNode answer) {
    int limit = request.path("limit").asInt(USUAL_LIMIT);
    int hits = answer.path("hits").size();
    if (hits > limit || answer.has("next") != (limit > 0 && hits == limit)) {
      return Optional.of(hits + " hits, and " + (answer.has("next") ? "a next" : "no next"));
    }
    if (request.has("highlight") && answer.path("highlights").size() != hits) {
      return Optional.of(hits + " hits have " + answer.path("highlights").size() + " highlights");
    }
    long left = Math.max(0, answer.at("/total/value").asLong() - request.path("offset").asLong(0));
    boolean isExact = answer.at("/total/exact").asBoolean();
    boolean showsEach = Stream.of("after", "distinct", "pinned").noneMatch(request::has);
    if (showsEach && (isExact ? hits != Math.min(limit, left) : hits < Math.min(limit, left))) {
      return Optional.of(hits + " hits of the total " + answer.path("total"));
    }
    return answer
        .path("facet_totals")
        .propertyStream()
        .filter(
            total ->
                answer
                    .path("facets")
                    .path(total.getKey())
                    .valueStream()
                    .anyMatch(
                        it -> it.path("count").asLong() > total.getValue().path("value").asLong()))
        .map(total -> "the facet " + total.getKey() + " counts more than " + total.getValue())
        .findFirst();
  }

  /** A hit of a page that gave up no word has every word, in a catalogue of itself alone. */
  static Optional<String> faultInWords(
      Schema schema, JsonNode synonyms, JsonNode request, JsonNode listing) {
    var oracle = new Oracle(schema);
    oracle.setSynonyms(synonyms, 0);
    oracle.apply(Update.put(listing.toString()).line().getBytes(UTF_8));
    ObjectNode search =
        request.deepCopy().asObject().retain("q", "preset", "typos", "prefix", "synonyms");
    search.put("match", "all").put("sort", "best_match");
    return oracle.search(oracle.seq(), search).answer().path("hits").isEmpty()
        ? Optional.of(listing + " lacks a word")
        : Optional.empty();
  }

  /** Two nodes answer alike in one snapshot, but for their tokens and cursors. */
  static Optional<String> difference(JsonNode answer, JsonNode other) {
    return Stream.concat(answer.propertyNames().stream(), other.propertyNames().stream())
        .filter(name -> !name.equals("token") && !name.equals("next"))
        .filter(name -> !Json.same(answer.path(name), other.path(name)))
        .map(
            name ->
                "%s is %s, and on the primary %s"
                    .formatted(name, answer.path(name), other.path(name)))
        .findFirst();
  }
}

package tessera.bench.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Engine.Server;
import tessera.bench.http.Http;
import tessera.bench.http.Request;
import tessera.client.Reply;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One search, as the cheapest requests to OpenSearch that give its answer. Its {@code fields} must
 * be absent or have doc values. A cursor is a hit's sort values, with a mark if the hit is one of
 * those that follow the matches in the headline.
 */
record OpenSearchSearch(Http http, Server server, JsonNode search) {
  private static final String TARGET =
      OpenSearchEngine.INDEX + "/_search?preference=_only_local&request_cache=true";

  private static final String PAST_HEADLINE = "+";

  /**
   * What the requests so far have found. The total is over the bound if the matches are.
   *
   * @param mark what the cursor after the last hit starts with
   */
  private record Found(List<JsonNode> hits, long total, JsonNode aggregations, String mark) {
    static Found in(Reply reply) {
      JsonNode json = reply.isOk() ? reply.json() : Json.object();
      if (json.at("/_shards/successful").asInt(0) != 1) {
        throw new IllegalStateException("not served");
      }
      boolean more = json.at("/hits/total/relation").asString("").equals("gte");
      return new Found(
          Json.values(json.at("/hits/hits")),
          json.at("/hits/total/value").asLong(0) + (more ? 1 : 0),
          json.path("aggregations"),
          "");
    }

    Found followedBy(Found rest) {
      List<JsonNode> both = Stream.concat(hits.stream(), rest.hits.stream()).toList();
      return new Found(both, total + rest.total, aggregations, PAST_HEADLINE);
    }

    Found pastHeadline() {
      return new Found(hits, total, aggregations, PAST_HEADLINE);
    }

    Found countedBy(Found count) {
      return new Found(hits, count.total, count.aggregations, mark);
    }

    Found withFacetsOf(Found other) {
      ObjectNode all = Json.object();
      List.of(aggregations, other.aggregations).forEach(some -> some.forEachEntry(all::set));
      return new Found(hits, total, all, mark);
    }
  }

  CompletableFuture<Answer> send() {
    CompletableFuture<Found> found;
    if (search.has("facets")) {
      found =
          page(false)
              .thenCombine(ask(facets(search, facet -> !ignoresFilter(facet))), Found::countedBy);
      for (JsonNode facet : search.path("facets")) {
        if (ignoresFilter(facet)) {
          ObjectNode wider = search.deepCopy().asObject();
          wider.withObject("/filter").remove(facet.path("field").asString());
          found = found.thenCombine(ask(facets(wider, facet::equals)), Found::withFacetsOf);
        }
      }
    } else {
      found = page(true);
    }
    for (JsonNode id : search.path("explain")) {
      found = found.thenCombine(explain(id.asString()), (page, _) -> page);
    }
    return found.handle((all, failure) -> new Answer(failure == null, () -> answer(all)));
  }

  private OpenSearchQuery query() {
    return new OpenSearchQuery(search);
  }

  private int limit() {
    return search.path("limit").asInt(20);
  }

  private int countUpTo() {
    return search.path("count_up_to").isString()
        ? Integer.MAX_VALUE
        : search.path("count_up_to").asInt(1_000);
  }

  /**
   * For {@code best_match}, the matches in the headline come first, and others only if needed. A
   * search with typos or for most words is let off that, and takes one request.
   */
  private CompletableFuture<Found> page(boolean counted) {
    if (search.has("sort") || !search.has("q") || search.has("typos") || query().isScored()) {
      return ask(resumed(hits("all", limit(), counted)));
    }
    if (search.path("after").asString("").startsWith(PAST_HEADLINE)) {
      CompletableFuture<Found> page =
          ask(resumed(pastHeadline(limit(), false))).thenApply(Found::pastHeadline);
      return counted ? page.thenCombine(count(), Found::countedBy) : page;
    }
    return ask(resumed(hits("head", limit(), counted)))
        .thenCompose(
            head -> {
              if (head.hits.size() < limit()) {
                return ask(pastHeadline(limit() - head.hits.size(), counted))
                    .thenApply(head::followedBy);
              }
              return !counted || head.total > countUpTo()
                  ? completedFuture(head)
                  : count().thenApply(head::countedBy);
            });
  }

  private ObjectNode pastHeadline(int size, boolean counted) {
    ObjectNode body = hits("all", size, counted);
    body.withArray("/query/bool/must_not").add(query().words("head"));
    return body;
  }

  private ObjectNode resumed(ObjectNode body) {
    if (search.has("after")) {
      String cursor = search.path("after").asString();
      body.set("search_after", Json.parse(cursor.substring(cursor.indexOf('['))));
    }
    return body;
  }

  private CompletableFuture<Found> count() {
    return ask(query().matching("all", 0).put("track_total_hits", countUpTo()));
  }

  private CompletableFuture<Reply> explain(String id) {
    String target = OpenSearchEngine.INDEX + "/_explain/" + id + "?preference=_only_local";
    String body = query().matching("all", 0).retain("query").toString();
    return http.send(server.http(), Request.post(target, body));
  }

  private CompletableFuture<Found> ask(ObjectNode body) {
    return http.send(server.http(), Request.post(TARGET, body.toString())).thenApply(Found::in);
  }

  private ObjectNode hits(String field, int size, boolean counted) {
    ObjectNode body = query().ordered(field, size);
    new OpenSearchPage(search).addTo(body);
    if (counted) {
      body.put("track_total_hits", countUpTo());
    } else {
      body.put("track_total_hits", false);
    }
    if (search.has("fields")) {
      // A highlighter needs the stored listing, even if the answer has none of it.
      if (search.has("highlight")) {
        body.put("_source", false);
      } else {
        body.put("stored_fields", "_none_");
      }
      ArrayNode columns = body.putArray("docvalue_fields");
      search
          .path("fields")
          .valueStream()
          .filter(name -> query().isScored() || !name.asString().equals("id"))
          .forEach(columns::add);
    }

    return body;
  }

  /** A request of its own, since stopping early would spoil the hits. It gives the total too. */
  private ObjectNode facets(JsonNode matched, Predicate<JsonNode> chosen) {
    ObjectNode body = new OpenSearchQuery(matched).matching("all", 0);
    boolean bounded = countUpTo() < Integer.MAX_VALUE;
    if (bounded) {
      body.put("terminate_after", countUpTo() + 1);
    } else {
      body.put("track_total_hits", true);
    }
    ObjectNode aggregations = body.putObject("aggs");
    for (JsonNode facet : search.path("facets").valueStream().filter(chosen).toList()) {
      String field = (facet.isObject() ? facet.path("field") : facet).asString();
      if (facet.has("ranges")) {
        ArrayNode ranges =
            aggregations.putObject(field).putObject("range").put("field", field).putArray("ranges");
        facet.path("ranges").forEach(range -> addRange(range, ranges.addObject()));
      } else {
        aggregations
            .putObject(field)
            .putObject("terms")
            .put("field", field)
            .put("size", search.path("facet_limit").asInt(10))
            .put("execution_hint", bounded ? "map" : "global_ordinals");
      }
    }
    return body;
  }

  /** It has only {@code gte} and {@code lt}. The key brings the range back as it was given. */
  private static void addRange(JsonNode range, ObjectNode to) {
    to.put("key", range.toString());
    range.forEachEntry((bound, value) -> to.set(bound.equals("gte") ? "from" : "to", value));
  }

  private static boolean ignoresFilter(JsonNode facet) {
    return facet.path("ignore_own_filter").asBoolean(false);
  }

  private JsonNode answer(Found found) {
    ObjectNode answer = Json.object();
    ArrayNode hits = answer.putArray("hits");
    found.hits.forEach(hit -> hits.add(hit.has("_source") ? hit.get("_source") : columnsOf(hit)));
    // The field that hits are collapsed by comes back unasked.
    if (search.has("distinct")) {
      hits.forEach(hit -> hit.asObject().remove(search.path("distinct").asString()));
    }
    answer
        .putObject("total")
        .put("value", Math.min(found.total, countUpTo()))
        .put("exact", found.total <= countUpTo());
    for (Map.Entry<String, JsonNode> aggregation : found.aggregations.properties()) {
      ArrayNode facet = answer.withObject("/facets").putArray(aggregation.getKey());
      for (JsonNode bucket : aggregation.getValue().path("buckets")) {
        boolean range = bucket.has("from") || bucket.has("to");
        JsonNode value = range ? Json.parse(bucket.path("key").asString()) : bucket.get("key");
        facet.addObject().set("value", value).set("count", bucket.get("doc_count"));
      }
    }
    if (!hits.isEmpty() && hits.size() == limit()) {
      answer.put("next", found.mark + found.hits.getLast().path("sort"));
    }
    return answer;
  }

  private static JsonNode columnsOf(JsonNode hit) {
    ObjectNode listing = Json.object();
    if (hit.has("sort")) {
      listing.set("id", Json.values(hit.path("sort")).getLast());
    }
    hit.path("fields").forEachEntry((name, values) -> listing.set(name, values.get(0)));
    return listing;
  }
}

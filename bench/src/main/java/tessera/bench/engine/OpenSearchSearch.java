package tessera.bench.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
 * One of the workload's searches, as the cheapest requests to OpenSearch that give its answer.
 * Nothing is scored: every clause is a filter, and the index's own sort gives rank order.
 */
record OpenSearchSearch(Http http, Server server, JsonNode search) {
  private static final int LIMIT = 20;
  private static final int COUNT_UP_TO = 1_000;
  private static final List<String> RETURNED = List.of("title", "price", "stock");
  private static final String TARGET =
      OpenSearchEngine.INDEX + "/_search?preference=_only_local&request_cache=true";

  /** What the requests so far have found. The total is over the bound if the matches are. */
  private record Found(List<JsonNode> hits, long total, JsonNode aggregations) {
    static Found in(Reply reply) {
      JsonNode json = reply.isOk() ? reply.json() : Json.object();
      if (json.at("/_shards/successful").asInt(0) != 1) {
        throw new IllegalStateException("not served");
      }
      boolean more = json.at("/hits/total/relation").asString("").equals("gte");
      return new Found(
          Json.values(json.at("/hits/hits")),
          json.at("/hits/total/value").asLong(0) + (more ? 1 : 0),
          json.path("aggregations"));
    }

    Found followedBy(Found rest) {
      List<JsonNode> both = Stream.concat(hits.stream(), rest.hits.stream()).toList();
      return new Found(both, total + rest.total, aggregations);
    }

    Found countedBy(Found count) {
      return new Found(hits, count.total, count.aggregations);
    }
  }

  CompletableFuture<Answer> send() {
    CompletableFuture<Found> found;
    if (search.has("facets")) {
      found = page(false).thenCombine(ask(facets()), Found::countedBy);
    } else {
      found = page(true);
    }
    return found.handle((all, failure) -> new Answer(failure == null, () -> answer(all)));
  }

  /** For {@code best_match}, the matches in the headline come first, and others only if needed. */
  private CompletableFuture<Found> page(boolean counted) {
    if (search.has("sort") || !search.has("q")) {
      return ask(hits("all", LIMIT, counted));
    }
    return ask(hits("head", LIMIT, counted))
        .thenCompose(
            head -> {
              if (head.hits.size() < LIMIT) {
                ObjectNode rest = hits("all", LIMIT - head.hits.size(), counted);
                rest.withObject("/query/bool").set("must_not", words("head"));
                return ask(rest).thenApply(head::followedBy);
              }
              return !counted || head.total > COUNT_UP_TO
                  ? completedFuture(head)
                  : ask(matching("all", 0).put("track_total_hits", COUNT_UP_TO))
                      .thenApply(head::countedBy);
            });
  }

  private CompletableFuture<Found> ask(ObjectNode body) {
    return http.send(server.http(), Request.post(TARGET, body.toString())).thenApply(Found::in);
  }

  private ObjectNode hits(String field, int size, boolean counted) {
    ObjectNode body = matching(field, size).put("stored_fields", "_none_");
    if (counted) {
      body.put("track_total_hits", COUNT_UP_TO);
    } else {
      body.put("track_total_hits", false);
    }
    RETURNED.forEach(body.putArray("docvalue_fields")::add);
    ArrayNode sort = body.putArray("sort");
    if (search.has("sort")) {
      String[] order = search.path("sort").asString().split(":", 2);
      sort.addObject().put(order[0], order[1]);
    }
    sort.addObject().put("popularity", "desc");
    sort.addObject().put("id", "asc");
    return body;
  }

  /** A request of its own, since stopping early would spoil the hits. It gives the total too. */
  private ObjectNode facets() {
    ObjectNode body = matching("all", 0).put("terminate_after", COUNT_UP_TO + 1);
    ObjectNode aggregations = body.putObject("aggs");
    for (JsonNode field : search.path("facets")) {
      aggregations
          .putObject(field.asString())
          .putObject("terms")
          .put("field", field.asString())
          .put("execution_hint", "map");
    }
    return body;
  }

  private ObjectNode matching(String field, int size) {
    ObjectNode body = Json.object().put("size", size);
    ArrayNode filters = body.withObject("/query/bool").putArray("filter");
    if (search.has("q")) {
      filters.add(words(field));
    }
    for (Map.Entry<String, JsonNode> entry : search.path("filter").properties()) {
      String kind = entry.getValue().isObject() ? "range" : "term";
      filters.addObject().putObject(kind).set(entry.getKey(), entry.getValue());
    }
    return body;
  }

  private ObjectNode words(String field) {
    ObjectNode clause = Json.object();
    clause.putObject("match").putObject(field).put("operator", "and").set("query", search.get("q"));
    return clause;
  }

  private static JsonNode answer(Found found) {
    ObjectNode answer = Json.object();
    ArrayNode hits = answer.putArray("hits");
    for (JsonNode hit : found.hits) {
      ObjectNode listing = hits.addObject().set("id", Json.values(hit.path("sort")).getLast());
      hit.path("fields").forEachEntry((name, values) -> listing.set(name, values.get(0)));
    }
    answer
        .putObject("total")
        .put("value", Math.min(found.total, COUNT_UP_TO))
        .put("exact", found.total <= COUNT_UP_TO);
    for (Map.Entry<String, JsonNode> aggregation : found.aggregations.properties()) {
      ArrayNode facet = answer.withObject("/facets").putArray(aggregation.getKey());
      for (JsonNode bucket : aggregation.getValue().path("buckets")) {
        facet.addObject().set("value", bucket.get("key")).set("count", bucket.get("doc_count"));
      }
    }
    return answer;
  }
}

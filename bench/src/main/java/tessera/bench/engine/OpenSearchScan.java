package tessera.bench.engine;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tessera.bench.engine.Engine.Server;
import tessera.bench.http.Http;
import tessera.bench.http.Request;
import tessera.client.Reply;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An export from OpenSearch: a point in time, paged in rank order with {@code search_after}. */
final class OpenSearchScan implements Scan {
  private static final int PAGE = 5_000;
  private static final String TARGET =
      "/_search?filter_path=_shards.successful,hits.hits._source,hits.hits.sort";

  private final Http http;
  private final Server server;
  private final String pointInTime;
  private final ObjectNode body;
  private final Queue<JsonNode> page = new ArrayDeque<>();
  private boolean isLastPage;

  OpenSearchScan(Http http, Server server, JsonNode request) throws IOException {
    this.http = http;
    this.server = server;
    String open = "/_search/point_in_time?keep_alive=2m&preference=_only_local";
    pointInTime = ask(Request.post(OpenSearchEngine.INDEX + open, "")).path("pit_id").asString();
    body = new OpenSearchQuery(request).ordered("all", PAGE).put("track_total_hits", false);
    body.putObject("pit").put("id", pointInTime);
  }

  @Override
  public long snapshot() {
    return 0;
  }

  @Override
  public @Nullable String next() throws IOException {
    if (page.isEmpty() && !isLastPage) {
      page.addAll(Json.values(ask(Request.post(TARGET, body.toString())).at("/hits/hits")));
      isLastPage = page.size() < PAGE;
    }
    JsonNode hit = page.poll();
    if (hit == null) {
      return null;
    }
    body.set("search_after", hit.get("sort"));
    return hit.required("_source").toString();
  }

  @Override
  public void close() {
    String ids = "{\"pit_id\":[\"" + pointInTime + "\"]}";
    http.send(server.http(), new Request("DELETE", "/_search/point_in_time", ids)).join();
  }

  private JsonNode ask(Request request) throws IOException {
    Reply reply = http.send(server.http(), request).join();
    JsonNode json = reply.isOk() ? reply.json() : Json.object();
    if (json.at("/_shards/successful").asInt(0) != 1) {
      throw new IOException("the export ended with " + reply);
    }
    return json;
  }
}

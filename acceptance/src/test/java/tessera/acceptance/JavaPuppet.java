package tessera.acceptance;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tessera.client.Credentials;
import tessera.client.ExportStream;
import tessera.client.Filter;
import tessera.client.Listing;
import tessera.client.Operation;
import tessera.client.OutcomeUnknownException;
import tessera.client.Query;
import tessera.client.RefusedException;
import tessera.client.Session;
import tessera.client.Tessera;
import tessera.client.UnavailableException;
import tessera.client.Written;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;

/** The Java client as a {@link Puppet}. */
final class JavaPuppet {
  private static final int TIMEOUT_SECONDS = 90;

  private volatile Tessera tessera;
  private volatile Session session;
  private volatile Iterator<Listing> export;

  static Puppet start() {
    var java = new JavaPuppet();
    return new Puppet(
        "java",
        order ->
            CompletableFuture.supplyAsync(() -> java.answer(order), Thread.ofPlatform()::start),
        java::close);
  }

  private JsonNode answer(JsonNode order) {
    var answer = Json.MAPPER.createObjectNode();
    try {
      return answer.set("result", Json.MAPPER.valueToTree(obey(order).orElse(null)));
    } catch (RefusedException refusal) {
      return answer.put("failure", refusal.code());
    } catch (UnavailableException _) {
      return answer.put("failure", "unavailable");
    } catch (OutcomeUnknownException doubt) {
      return answer.put("failure", "unknown").put("key", doubt.idempotencyKey());
    } catch (IllegalArgumentException _) {
      return answer.put("failure", "misuse");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<?> obey(JsonNode order) throws IOException {
    String key = text(order, "key");
    String id = text(order, "id");
    return switch (order.required("do").asString()) {
      case "connect" -> {
        connect(order);
        yield Optional.empty();
      }
      case "close" -> {
        close();
        yield Optional.empty();
      }
      case "session" -> {
        session = tessera.session(text(order, "token"));
        yield Optional.empty();
      }
      case "token" -> session.token();
      case "write" -> {
        List<Operation> batch = batchIn(order);
        yield Optional.of(shown(key == null ? session.write(batch) : session.write(key, batch)));
      }
      case "dry_run" -> Optional.of(shown(session.dryRun(batchIn(order))));
      case "settle" ->
          (order.has("first_try_ms")
                  ? session.settle(key, Instant.ofEpochMilli(order.get("first_try_ms").asLong()))
                  : session.settle(key))
              .map(JavaPuppet::shown);
      case "get" ->
          (order.has("token") ? tessera.session(text(order, "token")) : session)
              .getAll(List.of(id)).stream().findFirst().map(each -> each.as(JsonNode.class));
      case "put_back" -> Optional.of(shown(session.put(session.getAll(List.of(id)).getFirst())));
      case "search" -> Optional.of(session.search(queryIn(order)).snapshot());
      case "export" -> export(queryIn(order));
      case "changes" -> export(Query.all().since(text(order, "since")));
      default -> {
        List<String> ids = new ArrayList<>();
        while (ids.size() < order.required("count").asInt() && export.hasNext()) {
          ids.add(export.next().id());
        }
        yield Optional.of(ids);
      }
    };
  }

  private void connect(JsonNode order) throws IOException {
    close();
    Tessera.Builder builder =
        Tessera.builder(
                order.get("addresses").valueStream().map(JsonNode::asString).toArray(String[]::new))
            .readTimeout(Duration.ofSeconds(order.path("read_timeout_s").asInt(TIMEOUT_SECONDS)))
            .writeTimeout(Duration.ofSeconds(order.path("write_timeout_s").asInt(TIMEOUT_SECONDS)));
    if (order.has("hedge_after_s")) {
      builder = builder.hedgeAfter(Duration.ofSeconds(order.get("hedge_after_s").asInt()));
    }
    if (order.has("key")) {
      builder = builder.credentials(Credentials.of(text(order, "key"), Path.of(text(order, "ca"))));
    }
    tessera = builder.connect();
    session = tessera;
  }

  private Optional<String> export(Query query) {
    ExportStream started = session.export(query);
    export = started.iterator();
    return Optional.of(started.token());
  }

  private static String text(JsonNode order, String member) {
    return order.hasNonNull(member) ? order.get(member).asString() : null;
  }

  private static Query queryIn(JsonNode order) {
    Query query = Query.all();
    for (Map.Entry<String, JsonNode> member : order.path("request").properties()) {
      query = query.with(member.getKey(), member.getValue());
    }
    return query;
  }

  private static List<Operation> batchIn(JsonNode order) {
    return order.required("operations").valueStream().map(JavaPuppet::operation).toList();
  }

  /** A put, a delete by seller, or an addition to the stock, perhaps if that has some value. */
  private static Operation operation(JsonNode line) {
    if (line.has("put")) {
      return Operation.put(line.get("put"));
    }
    if (line.has("delete_where")) {
      return Operation.deleteWhere(Filter.where("seller", line.at("/delete_where/seller")));
    }
    Operation add =
        Operation.add(line.at("/patch/id").asString(), "stock", line.at("/add/stock").asInt());
    return line.has("if") ? add.onlyIf(Filter.where("stock", line.at("/if/stock").asInt())) : add;
  }

  private static Map<String, Object> shown(Written written) {
    return Map.of("seq", written.seq(), "token", written.token());
  }

  private void close() {
    if (tessera != null) {
      tessera.close();
    }
  }
}

package tessera.acceptance;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private Tessera tessera;
  private Iterator<Listing> export;

  static Puppet start() {
    var java = new JavaPuppet();
    return new Puppet("java", java::answer, java::close);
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
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<?> obey(JsonNode order) throws IOException {
    String key = order.path("key").asString(null);
    return switch (order.required("do").asString()) {
      case "connect" -> {
        close();
        tessera =
            Tessera.builder(order.required("address").asString())
                .credentials(Credentials.of(key, Path.of(order.required("ca").asString())))
                .readTimeout(Testbed.PATIENCE)
                .writeTimeout(Duration.ofSeconds(order.required("write_timeout_s").asInt()))
                .connect();
        yield Optional.empty();
      }
      case "write" -> {
        List<Operation> batch = batchIn(order);
        yield Optional.of(shown(key == null ? tessera.write(batch) : tessera.write(key, batch)));
      }
      case "dry_run" -> Optional.of(shown(tessera.dryRun(batchIn(order))));
      case "settle" -> tessera.settle(key).map(JavaPuppet::shown);
      case "get" -> {
        Session session =
            order.has("token") ? tessera.session(order.get("token").asString()) : tessera;
        yield session.get(order.required("id").asString()).map(each -> each.as(JsonNode.class));
      }
      case "export" -> {
        ExportStream started =
            tessera.export(
                order.has("since")
                    ? Query.all().since(order.get("since").asString())
                    : Query.all());
        export = started.iterator();
        yield Optional.of(started.token());
      }
      default -> {
        List<String> ids = new ArrayList<>();
        while (ids.size() < order.required("count").asInt() && export.hasNext()) {
          ids.add(export.next().id());
        }
        yield Optional.of(ids);
      }
    };
  }

  private static List<Operation> batchIn(JsonNode order) {
    return order.required("operations").valueStream().map(JavaPuppet::operation).toList();
  }

  /** A put, or an addition to the stock, perhaps on the condition of what that is. */
  private static Operation operation(JsonNode line) {
    if (line.has("put")) {
      return Operation.put(line.get("put"));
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

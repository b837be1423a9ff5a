package tessera.server.read;

import tessera.cluster.ReadTerms;
import tessera.cluster.Service;
import tessera.index.Json;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Response;
import tessera.store.Config;
import tessera.store.Limits;
import tessera.store.Token;
import tools.jackson.databind.node.ObjectNode;

/** Answers with a snapshot's configuration, on the event loop. */
public final class Configs {
  private final Service service;

  public Configs(Service service) {
    this.service = service;
  }

  public void get(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    ReadTerms terms = Terms.take(arguments, null, /* newest= */ false);
    arguments.refuseRest();
    Read.start(service, exchange, terms, read -> read.answer(describe(read)));
  }

  private static Response describe(Read read) {
    Token snapshot = read.token();
    Config config = read.config();
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("snapshot", snapshot.seq())
            .put("token", snapshot.encode());
    Limits limits = config.limits();
    json.putObject("limits")
        .put("max_lag_ms", limits.maxLag().toMillis())
        .put("pin_lease_ms", limits.pinLease().toMillis())
        .put("max_pin_age_ms", limits.maxPinAge().toMillis())
        .put("max_pinned_bytes", limits.maxPinnedBytes())
        .put("keep_deletes_ms", limits.keepDeletes().toMillis());
    json.set("schema", Json.MAPPER.readTree(config.schema()));
    json.put("schema_since", config.schemaSince());
    if (config.nextSchema() == null) {
      json.putNull("adding");
    } else {
      ObjectNode fields = Json.MAPPER.readTree(config.nextSchema()).withObjectProperty("fields");
      fields.remove(json.path("schema").path("fields").propertyNames());
      json.putObject("adding").put("listings_left", read.listingsToIndex()).set("fields", fields);
    }
    return Response.json(json);
  }
}

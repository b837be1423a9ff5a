package tessera.server.read;

import tessera.cluster.ReadTerms;
import tessera.cluster.Service;
import tessera.index.Json;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Response;

/** Answers requests for a snapshot's schema, by which a client can give text its types. */
public final class Schemas {
  private final Service service;

  public Schemas(Service service) {
    this.service = service;
  }

  public void get(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    ReadTerms terms = Terms.take(arguments, null, /* newest= */ false);
    arguments.refuseRest();
    Read.start(service, exchange, terms, Schemas::answer);
  }

  private static void answer(Read read) {
    read.answer(
        Response.json(
            Json.MAPPER
                .createObjectNode()
                .put("snapshot", read.token().seq())
                .put("token", read.token().encode())
                .set("schema", Json.MAPPER.readTree(read.index().schema().toJson()))));
  }
}

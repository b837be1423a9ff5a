package tessera.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.NOT_FOUND;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tessera.cluster.ReadTerms;
import tessera.cluster.Service;
import tessera.index.Json;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.store.Token;

/** Answers requests for one listing, on the event loop. */
public final class Gets {
  private final Service service;

  public Gets(Service service) {
    this.service = service;
  }

  public void get(Exchange exchange, BiFunction<Exchange, Arguments, String> takeId) {
    Arguments arguments = Arguments.of(exchange);
    String id = takeId.apply(exchange, arguments);
    ReadTerms terms = Terms.take(arguments, null, /* newest= */ false);
    List<String> fields = arguments.takeTexts("fields");
    arguments.refuseRest();
    Read.start(service, exchange, terms, read -> answer(read, id, fields));
  }

  private static void answer(Read read, String id, @Nullable List<String> fields) {
    Schema schema = read.index().schema();
    Projection projection = fields == null ? Projection.all(schema) : Projection.of(fields, schema);
    try (Workspace workspace = Workspace.ofThisThread()) {
      Answer answer = workspace.answer().open(read.token()).append(",\"listing\":");
      boolean found =
          workspace.searcher().get(read.index(), id.getBytes(UTF_8), projection, answer.json());
      read.answer(found ? answer.append("}").toResponse() : notFound(id, read.token()));
    }
  }

  /** Absence is an answer too, so it names its snapshot. */
  private static Response notFound(String id, Token snapshot) {
    return Problem.of(NOT_FOUND, "no listing has the id " + id)
        .toResponse(
            Json.MAPPER
                .createObjectNode()
                .put("snapshot", snapshot.seq())
                .put("token", snapshot.encode()));
  }
}

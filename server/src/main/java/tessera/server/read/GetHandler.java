package tessera.server.read;

import static tessera.index.Refusal.Code.NOT_FOUND;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.store.id.Token;

/** Answers requests for one listing. */
public final class GetHandler {
  private final Service service;
  private final Supplier<Layout> layout;

  GetHandler(Service service, Supplier<Layout> layout) {
    this.service = service;
    this.layout = layout;
  }

  public void get(Exchange exchange, BiFunction<Exchange, Arguments, String> takeId) {
    Arguments arguments = Arguments.of(exchange);
    String id = takeId.apply(exchange, arguments);
    ReadConsistency terms = ConsistencyParser.take(arguments, null, /* newest= */ false);
    List<String> fields = arguments.takeTexts("fields");
    arguments.refuseRest();
    PinnedRead.start(service, exchange, terms, read -> layout.get().get(read, id, fields));
  }

  static AnswerBuffer openListing(AnswerBuffer answer, Token snapshot) {
    return answer.open(snapshot).append(",\"listing\":");
  }

  /** Absence is an answer too, so it names its snapshot. */
  static Response notFound(String id, Token snapshot) {
    return Problem.of(NOT_FOUND, "no listing has the id " + id)
        .toResponse(
            Json.MAPPER
                .createObjectNode()
                .put("snapshot", snapshot.seq())
                .put("token", snapshot.encode()));
  }
}

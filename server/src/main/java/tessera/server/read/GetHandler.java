package tessera.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.NOT_FOUND;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.index.search.answer.DeferredHits;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.store.id.Token;

/** Answers requests for one listing, on the event loop unless they need the disk. */
public final class GetHandler {
  private final Service service;
  private final DiskReadPool disk;

  GetHandler(Service service, DiskReadPool disk) {
    this.service = service;
    this.disk = disk;
  }

  public void get(Exchange exchange, BiFunction<Exchange, Arguments, String> takeId) {
    Arguments arguments = Arguments.of(exchange);
    String id = takeId.apply(exchange, arguments);
    ReadConsistency terms = ConsistencyParser.take(arguments, null, /* newest= */ false);
    List<String> fields = arguments.takeTexts("fields");
    arguments.refuseRest();
    PinnedRead.start(service, exchange, terms, read -> schedule(read, id, fields));
  }

  private void schedule(PinnedRead read, String id, @Nullable List<String> fields) {
    if (!read.index().isSearchedInMemory()
        || !DiskReadPool.tryWithoutWaiting(() -> answer(read, id, fields))) {
      disk.run(read, _ -> answer(read, id, fields));
    }
  }

  private void answer(PinnedRead read, String id, @Nullable List<String> fields) {
    Schema schema = read.index().schema();
    Projection projection = fields == null ? Projection.all(schema) : Projection.of(fields, schema);
    try (Workspace workspace = Workspace.ofThisThread()) {
      DeferredHits deferred = workspace.leaveDeferred();
      AnswerBuffer answer = workspace.answer().open(read.token()).append(",\"listing\":");
      boolean found =
          workspace.searcher().get(read.index(), id.getBytes(UTF_8), projection, answer.json());
      if (found) {
        disk.send(read, answer.append("}"), deferred);
      } else {
        read.answer(notFound(id, read.token()));
      }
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

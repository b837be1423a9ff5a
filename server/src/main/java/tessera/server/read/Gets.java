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
import tessera.index.search.answer.Gaps;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.store.Token;

/** Answers requests for one listing, on the event loop unless they need the disk. */
public final class Gets {
  private final Service service;
  private final DiskWaits disk;

  Gets(Service service, DiskWaits disk) {
    this.service = service;
    this.disk = disk;
  }

  public void get(Exchange exchange, BiFunction<Exchange, Arguments, String> takeId) {
    Arguments arguments = Arguments.of(exchange);
    String id = takeId.apply(exchange, arguments);
    ReadTerms terms = Terms.take(arguments, null, /* newest= */ false);
    List<String> fields = arguments.takeTexts("fields");
    arguments.refuseRest();
    Read.start(service, exchange, terms, read -> schedule(read, id, fields));
  }

  private void schedule(Read read, String id, @Nullable List<String> fields) {
    if (!read.index().isSearchedInMemory()
        || !DiskWaits.tryWithoutWaiting(() -> answer(read, id, fields))) {
      disk.run(read, _ -> answer(read, id, fields));
    }
  }

  private void answer(Read read, String id, @Nullable List<String> fields) {
    Schema schema = read.index().schema();
    Projection projection = fields == null ? Projection.all(schema) : Projection.of(fields, schema);
    try (Workspace workspace = Workspace.ofThisThread()) {
      Gaps gaps = workspace.leaveGaps();
      Answer answer = workspace.answer().open(read.token()).append(",\"listing\":");
      boolean found =
          workspace.searcher().get(read.index(), id.getBytes(UTF_8), projection, answer.json());
      if (found) {
        disk.send(read, answer.append("}"), gaps);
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

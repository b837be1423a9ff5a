package tessera.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.NOT_FOUND;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.index.search.answer.DeferredHits;
import tessera.index.search.gather.Gather;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.store.id.Token;

/** Answers requests for one listing, on the event loop unless they need the disk. */
public final class GetHandler {
  private final Service service;
  private final DiskReadPool disk;
  private final SearchScheduler scheduler;

  GetHandler(Service service, DiskReadPool disk, SearchScheduler scheduler) {
    this.scheduler = scheduler;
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
    if (read.isPartitioned()) {
      scheduler.gather(read, new GatheredGet(id, fields, read.token()));
    } else if (!read.index().isSearchedInMemory()
        || !DiskReadPool.tryWithoutWaiting(() -> answer(read, id, fields))) {
      disk.run(read, _ -> answer(read, id, fields));
    }
  }

  private void answer(PinnedRead read, String id, @Nullable List<String> fields) {
    Schema schema = read.index().schema();
    Projection projection = fields == null ? Projection.all(schema) : Projection.of(fields, schema);
    try (Workspace workspace = Workspace.ofThisThread()) {
      DeferredHits deferred = workspace.leaveDeferred();
      AnswerBuffer answer = openListing(workspace.answer(), read.token());
      boolean found =
          workspace.searcher().get(read.index(), id.getBytes(UTF_8), projection, answer.json());
      if (found) {
        disk.send(read, answer.append("}"), deferred);
      } else {
        read.answer(notFound(id, read.token()));
      }
    }
  }

  private static AnswerBuffer openListing(AnswerBuffer answer, Token snapshot) {
    return answer.open(snapshot).append(",\"listing\":");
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

  /**
   * It is read at the common seq even in this node's own partition, so that no search undoes it.
   */
  private static final class GatheredGet implements GatheredWork {
    private final String id;
    private final @Nullable List<String> fields;
    private final Token snapshot;
    private boolean found;

    GatheredGet(String id, @Nullable List<String> fields, Token snapshot) {
      this.id = id;
      this.fields = fields;
      this.snapshot = snapshot;
    }

    @Override
    public int count() {
      return 1;
    }

    @Override
    public boolean isHeavy() {
      return false;
    }

    @Override
    public boolean asksOnePartition() {
      return true;
    }

    @Override
    public void open(
        PinnedRead read, AnswerBuffer answer, SearchMemory.Account memory, SearchContext context) {
      openListing(answer, snapshot);
    }

    @Override
    public Part part(int index, PinnedRead read, SearchContext context) {
      Gather<Boolean> gather = Gather.get(id.getBytes(UTF_8), fields, read.partitionCount());
      return new Part(gather, answer -> found = gather.write(answer.json()));
    }

    @Override
    public Response finish(AnswerBuffer answer) {
      return found ? answer.append("}").toResponse() : notFound(id, snapshot);
    }
  }
}

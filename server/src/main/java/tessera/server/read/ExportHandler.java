package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.index.listing.MisfitFinder;
import tessera.index.memory.AllocationMeter;
import tessera.index.schema.Schema;
import tessera.index.search.Searcher;
import tessera.index.search.request.ExportRequest;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tools.jackson.databind.JsonNode;

/** Admits exports, up to a number at once. */
public final class ExportHandler implements AutoCloseable {
  private final Service service;
  private final int maxExports;
  private final Semaphore slots;
  private final WorkerPool pool;
  private final WorkerPool parsers;
  private final HeavyWorkLimiter share;
  private final SearchMemory memory;

  public ExportHandler(
      Service service, ReadLimits limits, HeavyWorkLimiter share, SearchMemory memory) {
    this.memory = memory;
    this.share = share;
    this.service = service;
    this.maxExports = limits.exports();
    this.slots = new Semaphore(maxExports);
    // An export runs one slice at a time. None waits for a thread behind another's slow one.
    this.pool = new WorkerPool("exports");
    this.parsers = new WorkerPool("long export requests", limits.threads(), maxExports);
  }

  public int count() {
    return maxExports - slots.availablePermits();
  }

  public void export(Exchange exchange) {
    var parsing = AllocationMeter.started();
    Arguments arguments = Arguments.of(exchange);
    parsing.stop();
    Cursor cursor = ConsistencyParser.takeCursor(arguments);
    ReadConsistency terms = ConsistencyParser.take(arguments, cursor, /* newest= */ false);
    var extras =
        new ExportLines.Extras(arguments.takeFlag("versions"), arguments.takeFlag("deleted"));
    String misfits = arguments.takeText("misfits");
    PinnedRead.start(
        service,
        exchange,
        terms,
        read -> {
          Supplier<ExportStream> parser =
              () -> parse(read, arguments.rest(), extras, misfits, cursor, parsing.bytes());
          // The cursors of an export with words may take a search to choose.
          if (arguments.rest().has("q") || ParsePolicy.mayBeSlow(arguments.rest(), read.index())) {
            parsers.execute(() -> read.run(_ -> admitOnLoop(read, parser.get())));
          } else {
            admit(parser.get());
          }
        });
  }

  private void admitOnLoop(PinnedRead read, ExportStream stream) {
    if (!read.exchange().onLoop(() -> read.run(_ -> admit(stream)))) {
      read.release();
    }
  }

  private ExportStream parse(
      PinnedRead read,
      JsonNode members,
      ExportLines.Extras extras,
      @Nullable String misfits,
      @Nullable Cursor cursor,
      long membersBytes) {
    var parsing = AllocationMeter.started();
    Schema schema = read.index().schema();
    ExportRequest request = ExportRequest.parse(members, schema);
    MisfitFinder finder = misfits == null ? null : finderOf(misfits, schema);
    parsing.stop();
    long meaning = request.meaningIn(read.index(), Objects.toString(misfits, ""));
    var own = new Cursors(read.token(), () -> meaning, !request.query.words().isEmpty());
    BooleanSupplier matchesAsBefore =
        () ->
            new Searcher()
                .matchesAsPreviousRelease(read.index(), request.query, false, null, () -> {});
    byte[] place = cursor == null ? null : own.placeOf(cursor);
    own.requireSameMatching(cursor, matchesAsBefore);
    Cursors cursors = own.under(read.config().formats(), matchesAsBefore);
    var lines = new ExportLines(request, extras, finder, place, cursors, share);
    return new ExportStream(read, lines, pool, memory.open(), membersBytes + parsing.bytes());
  }

  private void admit(ExportStream stream) {
    if (!slots.tryAcquire()) {
      throw OVERLOADED.because("this node is running its limit of " + maxExports + " exports");
    }
    stream.start(slots::release);
  }

  private static MisfitFinder finderOf(String name, Schema schema) {
    return schema
        .field(name)
        .map(MisfitFinder::new)
        .orElseThrow(
            () ->
                INVALID_REQUEST
                    .because(Json.excerpt(name) + " is not in the schema")
                    .at("misfits"));
  }

  @Override
  public void close() {
    parsers.close();
    pool.close();
  }
}

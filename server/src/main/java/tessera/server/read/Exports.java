package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import tessera.cluster.ReadTerms;
import tessera.cluster.Service;
import tessera.index.Json;
import tessera.index.listing.MisfitFinder;
import tessera.index.schema.Schema;
import tessera.index.search.request.ExportRequest;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tools.jackson.databind.JsonNode;

/** Admits exports, up to a number at once. */
public final class Exports implements AutoCloseable {
  private final Service service;
  private final int maxExports;
  private final Semaphore slots;
  private final Pool pool;
  private final HeavyShare share;

  public Exports(Service service, ReadLimits limits, HeavyShare share) {
    this.share = share;
    this.service = service;
    this.maxExports = limits.exports();
    this.slots = new Semaphore(maxExports);
    // An export queues one slice at a time, so one that was admitted is never shed.
    this.pool = new Pool("exports", limits.threads(), maxExports);
  }

  public void export(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    Cursor cursor = Terms.takeCursor(arguments);
    ReadTerms terms = Terms.take(arguments, cursor, /* newest= */ false);
    var extras =
        new ExportLines.Extras(arguments.takeFlag("versions"), arguments.takeFlag("deleted"));
    String misfits = arguments.takeText("misfits");
    Read.start(
        service, exchange, terms, read -> admit(read, arguments.rest(), extras, misfits, cursor));
  }

  private void admit(
      Read read,
      JsonNode members,
      ExportLines.Extras extras,
      @Nullable String misfits,
      @Nullable Cursor cursor) {
    Schema schema = read.index().schema();
    ExportRequest request = ExportRequest.parse(members, schema);
    MisfitFinder finder = misfits == null ? null : finderOf(misfits, schema);
    var lines = new ExportLines(request, extras, finder, cursor, read.token(), share);
    if (!slots.tryAcquire()) {
      throw OVERLOADED.because("this node is running its limit of " + maxExports + " exports");
    }
    new ExportStream(read, lines, pool, slots::release).start();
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
    pool.close();
  }
}

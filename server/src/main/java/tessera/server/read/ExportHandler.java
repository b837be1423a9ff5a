package tessera.server.read;

import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.index.memory.AllocationMeter;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tools.jackson.databind.node.ObjectNode;

/** Admits exports, up to a number at once. */
public final class ExportHandler implements AutoCloseable {

  private final Service service;
  private final Supplier<Layout> layout;
  private final int maxExports;
  private final Semaphore slots;
  private final WorkerPool pool;
  private final WorkerPool parsers;
  private final SharePool shares;
  private final HeavyWorkLimiter share;
  private final SearchMemory memory;

  public ExportHandler(
      Service service,
      SearchHandler searches,
      ReadLimits limits,
      HeavyWorkLimiter share,
      SearchMemory memory) {
    this.layout = searches.layout();
    this.memory = memory;
    this.share = share;
    this.service = service;
    this.maxExports = limits.exports();
    this.slots = new Semaphore(maxExports);
    // An export runs one slice at a time. None waits for a thread behind another's slow one.
    this.pool = new WorkerPool("exports");
    this.parsers = new WorkerPool("long export requests", limits.threads(), maxExports);
    this.shares = new SharePool(4 * limits.threads(), maxExports);
  }

  public int count() {
    return maxExports - slots.availablePermits();
  }

  public void export(Exchange exchange) {
    var parsing = AllocationMeter.started();
    Arguments arguments = Arguments.of(exchange);
    parsing.stop();
    Cursor cursor = ConsistencyParser.takeCursor(arguments);
    var consistency = new ConsistencyParser(arguments);
    consistency.follow(cursor, /* inNewest= */ false);
    ExportToken since = consistency.takeSince(arguments);
    ReadConsistency terms = consistency.agreed();
    var extras =
        new ParsedExport.Extras(
            arguments.takeFlag("versions"),
            arguments.takeFlag("deleted"),
            arguments.takeText("misfits"),
            since);
    PinnedRead.start(
        service,
        exchange,
        terms,
        read -> {
          Supplier<ExportStream> parser =
              () -> parse(exchange, read, arguments.rest(), extras, cursor, parsing.bytes());
          if (since != null
              || arguments.rest().has("q")
              || ParsePolicy.mayBeSlow(
                  List.of(arguments.rest()), /* areShort= */ false, read.index())) {
            parsers.execute(() -> read.run(_ -> admitOnLoop(read, parser.get())));
          } else {
            admit(parser.get());
          }
        });
  }

  private void admitOnLoop(PinnedRead read, ExportStream stream) {
    if (!read.requester().onLoop(() -> read.run(_ -> admit(stream)))) {
      read.release();
    }
  }

  /** Answers what a gatherer asks of this partition for an export. */
  void answer(PinnedRead read, Ask ask) {
    shares.execute(goOn -> read.run(_ -> AskedExport.answer(read, ask, share, memory, goOn)));
  }

  private ExportStream parse(
      Exchange exchange,
      PinnedRead read,
      ObjectNode members,
      ParsedExport.Extras extras,
      @Nullable Cursor cursor,
      long membersBytes) {
    var parsing = AllocationMeter.started();
    ParsedExport export = ParsedExport.of(members, extras, read);
    parsing.stop();
    byte[] place = cursor == null ? null : export.cursors().placeOf(cursor);
    ExportText lines = layout.get().export(export, place);
    if (export.isOfChanges()) {
      // So that a refusal is the status of the response, and not its last line.
      lines.prepare(read);
    }
    return new ExportStream(
        exchange, read, lines, pool, memory.open(), membersBytes + parsing.bytes());
  }

  private void admit(ExportStream stream) {
    if (!slots.tryAcquire()) {
      throw OVERLOADED.because("this node is running its limit of " + maxExports + " exports");
    }
    stream.start(slots::release);
  }

  @Override
  public void close() {
    parsers.close();
    shares.close();
    pool.close();
  }
}

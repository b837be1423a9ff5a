package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.apache.lucene.util.BytesRef;
import tessera.cluster.api.Ask;
import tessera.cluster.gather.ExportShare;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.memory.AllocationMeter;
import tessera.index.search.Searcher;
import tessera.index.search.gather.Responder;
import tessera.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** A partition's side of an export, and the request that it is sent. */
final class AskedExport {
  /** A share that has any entry is sent after this time, however small it is. */
  private static final long SHARE_NANOS = MILLISECONDS.toNanos(50);

  private AskedExport() {}

  static byte[] requestFor(ParsedExport export) {
    ParsedExport.Extras extras = export.extras();
    ObjectNode all = Json.MAPPER.createObjectNode().setAll(export.members());
    all.put("versions", extras.versions()).put("deleted", extras.deleted());
    all.put("since", extras.since() == null ? null : extras.since().encode());
    return Json.MAPPER.writeValueAsBytes(all.put("misfits", extras.misfits()));
  }

  /** Whether the ask is an export's. The one for its decisions travels as a heavy search. */
  static boolean takes(Ask ask) {
    return ask.kind() == Ask.Kind.EXPORT
        || (ask.kind() == Ask.Kind.HEAVY_SEARCH && Responder.asksForDecisions(ask.body()));
  }

  /**
   * As an export, it has no deadline.
   *
   * @param goOn is run often while it scans, and may throw
   */
  static void answer(
      PinnedRead read, Ask ask, HeavyWorkLimiter limiter, SearchMemory memory, Runnable goOn) {
    if (ask.kind() == Ask.Kind.EXPORT) {
      sendShare(read, ask, limiter, memory, goOn);
    } else {
      sendCensus(read, ask, limiter, memory, goOn);
    }
  }

  private static void sendCensus(
      PinnedRead read, Ask ask, HeavyWorkLimiter limiter, SearchMemory memory, Runnable goOn) {
    var meter = AllocationMeter.started();
    var reply = new AnswerBuffer();
    try (SearchMemory.Account account = memory.open();
        var turns = new HeavyWorkTurns(limiter, read::check, System.nanoTime())) {
      SearchContext context =
          () -> {
            read.check();
            goOn.run();
            account.cover(meter.bytes());
            turns.giveWay(System.nanoTime());
          };
      new Searcher().reply(read.index(), ask.body(), context, reply.json());
    }
    read.answer(reply.toResponse());
  }

  private static void sendShare(
      PinnedRead read, Ask ask, HeavyWorkLimiter limiter, SearchMemory memory, Runnable goOn) {
    var parsing = AllocationMeter.started();
    var wanted = ExportShare.Wanted.decode(ask.body());
    var members = (ObjectNode) Json.MAPPER.readTree(wanted.request());
    String since = members.remove("since").stringValue(null);
    var extras =
        new ParsedExport.Extras(
            members.remove("versions").booleanValue(),
            members.remove("deleted").booleanValue(),
            members.remove("misfits").stringValue(null),
            since == null ? null : ExportToken.parse(since));
    ParsedExport export = ParsedExport.of(members, extras, read);
    parsing.stop();
    var share = new ExportShare();
    ParsedExport.Place after = export.placeOf(wanted.after());
    var asked =
        new ExportLines.Asked(wanted.decisions(), share, ask.partition(), read.partitionCount());
    ExportText lines =
        export.isOfChanges()
            ? new ChangeLines(export, after, limiter, asked)
            : new ExportLines(export, after, limiter, asked);
    long endNanos = System.nanoTime() + SHARE_NANOS;
    try (SearchMemory.Account account = memory.open()) {
      Runnable check =
          () -> {
            account.cover(parsing.bytes() + lines.heldBytes());
            if (share.sizeBytes() == 0) {
              goOn.run();
            }
          };
      do {
        check.run();
        var _ = lines.nextSlice(read, check);
        lines.markSent();
        read.check();
      } while (!lines.isDone()
          && share.sizeBytes() < ExportText.SLICE_BYTES
          && (share.sizeBytes() == 0 || System.nanoTime() - endNanos < 0));
    }
    BytesRef reply = share.end(lines.isDone());
    read.answer(Response.of("application/octet-stream", reply.bytes, reply.length));
  }
}

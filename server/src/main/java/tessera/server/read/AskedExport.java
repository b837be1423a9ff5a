package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.apache.lucene.util.BytesRef;
import tessera.cluster.api.Ask;
import tessera.cluster.gather.ExportShare;
import tessera.index.Json;
import tessera.index.memory.AllocationMeter;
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
    return Json.MAPPER.writeValueAsBytes(all.put("misfits", extras.misfits()));
  }

  static void answer(PinnedRead read, Ask ask, HeavyWorkLimiter limiter, SearchMemory memory) {
    var parsing = AllocationMeter.started();
    var wanted = ExportShare.Wanted.decode(ask.body());
    var members = (ObjectNode) Json.MAPPER.readTree(wanted.request());
    var extras =
        new ParsedExport.Extras(
            members.remove("versions").booleanValue(),
            members.remove("deleted").booleanValue(),
            members.remove("misfits").stringValue(null));
    ParsedExport export = ParsedExport.of(members, extras, read);
    parsing.stop();
    var share = new ExportShare();
    var lines =
        new ExportLines(
            export,
            export.placeOf(wanted.after()),
            limiter,
            new ExportLines.Asked(wanted.decisions(), share));
    long endNanos = System.nanoTime() + SHARE_NANOS;
    try (SearchMemory.Account account = memory.open()) {
      do {
        var _ = lines.nextSlice(read, () -> account.cover(parsing.bytes() + lines.heldBytes()));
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

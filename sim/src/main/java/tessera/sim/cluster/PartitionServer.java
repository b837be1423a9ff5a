package tessera.sim.cluster;

import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Service;
import tessera.cluster.gather.ExportShare;
import tessera.index.Refusal;
import tessera.index.SearchContext;
import tessera.index.io.CorruptDataException;
import tessera.index.search.ExportScan;
import tessera.index.search.Searcher;
import tessera.index.search.request.ExportRequest;
import tessera.index.segment.IndexView;
import tessera.sim.probe.Reader;
import tessera.sim.world.Violation;
import tessera.store.env.Loop;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;

/**
 * Answers gatherers' asks for one process, as its server would. It runs the release of that wire
 * format.
 */
record PartitionServer(Machine machine, Service service, Loop process, int wire)
    implements Ask.Answerer {
  /** So few that an export asks many times, and its asks meet faults. */
  private static final int LISTINGS_PER_SHARE = 2;

  @Override
  public CompletableFuture<byte[]> answer(Ask ask) {
    var reply = new CompletableFuture<byte[]>();
    var _ =
        service
            .partitions()
            .orElseThrow()
            .pin(ask)
            .whenComplete(
                (snapshot, refusal) ->
                    process.execute(
                        refusal == null
                            ? () -> answer(ask, snapshot, reply)
                            : () -> reply.completeExceptionally(refusal)));
    return reply;
  }

  private void answer(Ask ask, Snapshot snapshot, CompletableFuture<byte[]> reply) {
    try (snapshot) {
      if (ask.wire() != wire) {
        throw new Violation(machine + " answers a gatherer of another release");
      }
      if (snapshot.isRevoked()) {
        throw Refusal.Code.LAGGING.because("the pin was revoked");
      }
      BytesRef bytes =
          ask.kind() == Ask.Kind.EXPORT
              ? share(snapshot.index(), ask)
              : search(snapshot.index(), ask);
      reply.complete(BytesRef.deepCopyOf(bytes).bytes);
    } catch (CorruptDataException damage) {
      reply.completeExceptionally(machine.readerFound(damage, service));
    } catch (Refusal refusal) {
      reply.completeExceptionally(refusal);
    }
  }

  private static BytesRef search(IndexView view, Ask ask) {
    var reply = new BytesRefBuilder();
    new Searcher().reply(view, ask.body(), SearchContext.UNLIMITED, reply);
    return reply.get();
  }

  private static BytesRef share(IndexView view, Ask ask) {
    var wanted = ExportShare.Wanted.decode(ask.body());
    var request =
        ExportRequest.parse(
            Json.parse(new BytesRef(wanted.request()).utf8ToString()), view.schema());
    byte[] after = wanted.after();
    var scan =
        new ExportScan(
            view,
            request,
            after == null ? null : request.place(after),
            wanted.decisions(),
            SearchContext.UNLIMITED);
    var share = new ExportShare();
    for (int i = 0; i < LISTINGS_PER_SHARE; i++) {
      var next = Reader.take(scan, 1);
      if (next.isEmpty()) {
        return share.end(/* isLast= */ true);
      }
      byte[] place = scan.place().orElseThrow().encode();
      share.add(new ExportShare.Entry(true, place, new BytesRef(Json.bytes(next.getFirst()))));
    }
    return share.end(/* isLast= */ false);
  }
}

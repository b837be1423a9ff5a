package tessera.bench.aged;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Optional;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.bench.engine.Query;
import tessera.bench.load.Breakdown;
import tessera.bench.workload.Market;
import tessera.index.Json;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.store.read.Snapshot;

/** Answers reads on one thread, from the request's bytes to the answer's. */
final class EngineSearch {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Schema schema;
  private final Searcher searcher = new Searcher();
  private final BytesRefBuilder answer = new BytesRefBuilder();

  EngineSearch(Schema schema) {
    this.schema = schema;
  }

  /**
   * Returns the read's CPU time in nanoseconds, and records by its class how long it took.
   *
   * @param turnPage whether a search that shoppers follow further is timed on its second page
   */
  long time(Snapshot snapshot, Query query, boolean turnPage, Breakdown timings) {
    byte[] request = query.argument().getBytes(UTF_8);
    SearchAfter after =
        turnPage && query.kind().equals(Market.PAGED)
            ? search(snapshot, request, null).orElse(null)
            : null;
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    if (query.isGet()) {
      answer.clear();
      searcher.get(snapshot.index(), request, Projection.all(schema), answer);
    } else {
      search(snapshot, request, after);
    }
    long cpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
    timings.record(query.kind(), startNanos, true);
    return cpuNanos;
  }

  private Optional<SearchAfter> search(
      Snapshot snapshot, byte[] body, @Nullable SearchAfter after) {
    answer.clear();
    SearchRequest request = SearchRequest.parse(Json.read(body), schema);
    return searcher.search(snapshot.index(), request, after, () -> {}, answer);
  }
}

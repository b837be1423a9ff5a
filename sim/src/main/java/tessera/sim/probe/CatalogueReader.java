package tessera.sim.probe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Partitions;
import tessera.cluster.api.Service;
import tessera.cluster.gather.ExportMerge;
import tessera.cluster.gather.ExportShare;
import tessera.index.SearchContext;
import tessera.index.search.ExportScan;
import tessera.index.search.gather.Gather;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads the whole catalogue through one node's pin, as its server would. With one partition its
 * futures are complete at once.
 */
public final class CatalogueReader {
  /** Some listings of an export, and the place after them if there are any. */
  public record Step(List<JsonNode> listings, Optional<SearchAfter> place) {}

  public interface Export {
    /** Fewer than {@code most} only at its end. */
    CompletableFuture<Step> take(int most);
  }

  private final Reader reader;
  private final Partitions partitions;
  private final Snapshot snapshot;
  private final boolean isNamedByClient;

  public CatalogueReader(
      Reader reader, Service service, Snapshot snapshot, boolean isNamedByClient) {
    this.reader = reader;
    this.partitions = service.partitions().orElseThrow();
    this.snapshot = snapshot;
    this.isNamedByClient = isNamedByClient;
  }

  public CompletableFuture<ObjectNode> search(JsonNode request) {
    if (partitions.count() == 1) {
      return completedFuture(reader.search(snapshot.index(), request));
    }
    SearchRequest parsed = SearchRequest.parse(request, snapshot.index().schema());
    return finish(
            Gather.search(request, snapshot.index().schema(), parsed, null, partitions.count()))
        .thenApply(gather -> Reader.pageOf(gather::write));
  }

  public CompletableFuture<Optional<JsonNode>> get(String id) {
    if (partitions.count() == 1) {
      return completedFuture(reader.get(snapshot.index(), id));
    }
    return finish(Gather.get(id.getBytes(UTF_8), null, partitions.count()))
        .thenApply(gather -> Reader.listingOf(gather::write));
  }

  public Export export(JsonNode request, @Nullable SearchAfter after) {
    if (partitions.count() == 1) {
      ExportScan scan = Reader.export(snapshot.index(), request, after);
      return most -> completedFuture(new Step(Reader.take(scan, most), scan.place()));
    }
    ExportRequest parsed = ExportRequest.parse(request, snapshot.index().schema());
    CompletableFuture<ExportMerge<SearchAfter>> begun =
        finish(Gather.decisions(request, partitions.count()))
            .thenApply(
                decided ->
                    new ExportMerge<>(
                        partitions.count(),
                        new ExportShare.Wanted(
                            Json.bytes(request),
                            decided.write(new BytesRefBuilder()),
                            after == null ? null : after.encode()),
                        parsed::place));
    return most ->
        begun
            .thenCompose(merge -> take(merge, most, new ArrayList<>()))
            .thenApply(entries -> stepOf(entries, parsed));
  }

  private CompletableFuture<List<ExportShare.Entry>> take(
      ExportMerge<?> merge, int most, List<ExportShare.Entry> taken) {
    for (ExportShare.Entry entry; taken.size() < most && (entry = merge.next()) != null; ) {
      taken.add(entry);
    }
    if (taken.size() == most || merge.isDone()) {
      return completedFuture(taken);
    }
    return ask(Ask.Kind.EXPORT, merge.asks())
        .thenAccept(merge::take)
        .thenCompose(_ -> take(merge, most, taken));
  }

  private static Step stepOf(List<ExportShare.Entry> entries, ExportRequest request) {
    return new Step(
        entries.stream().map(entry -> Json.parse(entry.lines().utf8ToString())).toList(),
        entries.reversed().stream().findFirst().map(last -> request.place(last.place())));
  }

  private <T> CompletableFuture<Gather<T>> finish(Gather<T> gather) {
    List<Gather.Ask> asks = gather.nextAsks(SearchContext.UNLIMITED);
    if (asks.isEmpty()) {
      return completedFuture(gather);
    }
    return ask(Ask.Kind.SEARCH, Partitions.bodiesOf(asks, partitions.count()))
        .thenAccept(
            replies ->
                asks.forEach(ask -> gather.accept(ask.partition(), replies[ask.partition()])))
        .thenCompose(_ -> finish(gather));
  }

  private CompletableFuture<byte[][]> ask(Ask.Kind kind, byte[][] bodies) {
    return partitions.ask(kind, snapshot.token(), isNamedByClient, bodies);
  }
}

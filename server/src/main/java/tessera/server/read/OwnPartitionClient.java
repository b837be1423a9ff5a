package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.SearchContext;
import tessera.index.search.gather.Gather;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.store.id.GroupId;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tools.jackson.databind.JsonNode;

/**
 * Keeps a rehearsal's searches on this node's partition. A gathered search is work for a warm node
 * of every other partition, so only a trickle of them also goes through HTTP.
 */
public final class OwnPartitionClient implements SelfClient {
  /** A whole row that rehearses sends the others one read in this time. */
  private static final long ROW_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private static final int MOST_OPEN_READS = 5;
  private static final int SEARCHES_PER_SECOND_PAGE = 8;

  private final Service service;
  private final GroupId group;
  private final Ask.Answerer own;
  private final SelfClient gathered;
  private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore openReads = new Semaphore(MOST_OPEN_READS);
  private final AtomicLong nextGatheredNanos = new AtomicLong(System.nanoTime());

  private OwnPartitionClient(
      Service service, GroupId group, Ask.Answerer own, SelfClient gathered) {
    this.service = service;
    this.group = group;
    this.own = own;
    this.gathered = gathered;
  }

  /** With one partition, gives just the client that goes through HTTP. */
  public static SelfClient open(Service service, Ask.Answerer own, Opener http) throws IOException {
    GroupId group = service.status().join().group();
    return group.isPartitioned()
        ? new OwnPartitionClient(service, group, own, http.open())
        : http.open();
  }

  @Override
  public Optional<JsonNode> search(JsonNode search) {
    gatherIfDue(() -> gathered.search(search));
    try (Snapshot snapshot = service.read(ReadConsistency.NEWEST).join()) {
      SearchRequest request = SearchRequest.parse(search, snapshot.index().schema());
      var json = new BytesRefBuilder();
      json.append((byte) '{');
      Optional<SearchAfter> next = page(search, request, null, snapshot).write(json);
      json.append((byte) '}');
      if (next.isPresent() && ThreadLocalRandom.current().nextInt(SEARCHES_PER_SECOND_PAGE) == 0) {
        page(search, request, next.get(), snapshot);
      }
      return Optional.of(Json.read(json.toBytesRef().bytes));
    } catch (CompletionException | Refusal refused) {
      return Optional.empty();
    }
  }

  @Override
  public void get(String id) {
    gatherIfDue(
        () -> {
          gathered.get(id);
          return id;
        });
  }

  @Override
  public void close() {
    senders.close();
    gathered.close();
  }

  private Gather<Optional<SearchAfter>> page(
      JsonNode search, SearchRequest request, @Nullable SearchAfter after, Snapshot pinned) {
    Token snapshot = pinned.token();
    Ask.Kind kind = request.isHeavy() ? Ask.Kind.HEAVY_SEARCH : Ask.Kind.SEARCH;
    var gather = Gather.search(search, pinned.index().schema(), request, after, 1);
    List<Gather.Ask> asks = gather.nextAsks(SearchContext.UNLIMITED);
    while (!asks.isEmpty()) {
      var ask = new Ask(kind, group.partition(), snapshot, asks.getFirst().bytes());
      gather.accept(0, own.answer(ask).join());
      asks = gather.nextAsks(SearchContext.UNLIMITED);
    }
    return gather;
  }

  /** Nobody waits for it, or the network would set the rehearsal's pace. */
  private void gatherIfDue(Callable<?> read) {
    if (isDue() && openReads.tryAcquire()) {
      var _ =
          senders.submit(
              () -> {
                try {
                  return read.call();
                } finally {
                  openReads.release();
                }
              });
    }
  }

  private boolean isDue() {
    long nowNanos = System.nanoTime();
    long dueNanos = nextGatheredNanos.get();
    return nowNanos - dueNanos >= 0
        && nextGatheredNanos.compareAndSet(
            dueNanos, nowNanos + group.partitions() * ROW_INTERVAL_NANOS);
  }
}

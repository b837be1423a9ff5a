import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.HdrHistogram.Histogram;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.bench.workload.Workload;
import tessera.index.Json;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.store.Store;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.Loop;
import tessera.store.id.LogPosition;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;
import tessera.store.write.Batch;
import tessera.store.write.StoreWriter;
import tessera.store.write.WriteOutcome;
import tools.jackson.databind.JsonNode;

/**
 * Ages a primary's and a replica's store under 60,000 updates a second, and reports what an update
 * costs and how quick searches are meanwhile. All runs on one thread in virtual time, where a job
 * lasts as long as the CPU time that it took, so a busy machine changes little. The arguments are
 * an empty directory, the listings, the updates to age by and again to measure, and reference,
 * patches or sale. Not part of the build: run it with the store and bench modules on the class
 * path. Results: journal/price-and-stock-patches.md.
 */
public final class AgedIndex {
  private static final Schema SCHEMA = Schema.listings();
  private static final int BATCH_LINES = 100;
  private static final long BATCH_NANOS = 1_000_000_000L * BATCH_LINES / 60_000;
  private static final int BATCHES_PER_RECLAIM = 600;
  private static final int SEARCH_ROUNDS = 10;
  private static final int READS_PER_ROUND = 6_000;
  private static final int HOT_LISTINGS = 1_000;

  private record Event(long dueNanos, long order, String account, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparing(Event::order));
  private final Map<String, Long> cpuNanos = new TreeMap<>();
  private final Map<String, Long> shippedBytes = new TreeMap<>();
  private final Map<String, Histogram> readNanos = new TreeMap<>();
  private final Deque<LogPosition> recent = new ArrayDeque<>();
  private final Searcher searcher = new Searcher();
  private final Workload workload;
  private final Store primary;
  private final Store replica;
  private StoreWriter writer;
  private Blob copying;
  private long nowNanos;
  private long scheduled;
  private long refused;
  private long reads;

  private AgedIndex(Path directory, int listings) throws Exception {
    workload = new Workload(1, listings);
    primary = open(directory, "primary");
    replica = open(directory, "replica");
    primary.identity().promise(primary.identity().promised().next());
    writer = primary.lead(new Config(SCHEMA.toJson(), Limits.DEFAULT), false, this::commit);
    commit();
    pass(BATCH_NANOS * 100);
    writer.start();
  }

  public static void main(String[] args) throws Exception {
    int listings = Integer.parseInt(args[1]);
    int updates = Integer.parseInt(args[2]);
    AgedIndex index = new AgedIndex(Path.of(args[0]), listings);
    index.write(0, listings, n -> "{\"put\":" + index.workload.listing(n) + "}");
    LongFunction<String> lines = index.lines(args[3]);
    index.write(0, updates, lines);
    index.read(10 * READS_PER_ROUND);
    List.of(index.cpuNanos, index.shippedBytes, index.readNanos).forEach(Map::clear);
    int segments = 0;
    for (int round = 0; round < SEARCH_ROUNDS; round++) {
      index.write(updates + round * (updates / SEARCH_ROUNDS), updates / SEARCH_ROUNDS, lines);
      index.read(READS_PER_ROUND);
      segments += index.replica.stats().segments();
    }
    index.report(updates, segments / SEARCH_ROUNDS);
  }

  private Store open(Path directory, String name) throws Exception {
    FileDisk disk = FileDisk.open(Files.createDirectories(directory.resolve(name)));
    Store store =
        Store.open(
            disk,
            new VirtualLoop(name),
            new SplittableRandom(name.hashCode()),
            Tuning.DEFAULT,
            damage -> {
              throw damage;
            });
    store.identity().join(1);
    return store;
  }

  /** The reference writes; only their patches; or only their patches of a few listings. */
  private LongFunction<String> lines(String kind) {
    Workload source = kind.equals("sale") ? new Workload(1, HOT_LISTINGS) : workload;
    return n -> {
      String line = source.write(n);
      for (long other = n; !kind.equals("reference") && !line.startsWith("{\"patch"); ) {
        line = source.write(other += 1L << 32);
      }
      return line;
    };
  }

  private void write(long first, long count, LongFunction<String> lines) {
    for (long from = first; from < first + count; from += BATCH_LINES) {
      StringBuilder text = new StringBuilder();
      for (long n = from; n < from + BATCH_LINES; n++) {
        text.append(lines.apply(n)).append('\n');
      }
      byte[] body = text.toString().getBytes(UTF_8);
      Batch[] batch = new Batch[1];
      charge("primary parse", () -> batch[0] = Batch.parse(body, null, SCHEMA));
      charge("primary loop", () -> writer.submit(batch[0], this::count));
      charge("primary loop", this::copyOffer);
      if (from / BATCH_LINES % BATCHES_PER_RECLAIM == 0) {
        recent.add(replica.log().committed().position());
        if (recent.size() > 2) {
          charge("primary loop", () -> writer.reclaim(recent.remove()));
        }
      }
      pass(BATCH_NANOS);
    }
  }

  private void count(WriteOutcome outcome) {
    refused += outcome instanceof WriteOutcome.Saved ? 0 : 1;
  }

  private void commit() {
    primary
        .log()
        .sync(
            () -> {
              primary.log().commit(primary.log().durable());
              at(nowNanos, "replica loop", this::follow);
            });
  }

  private void follow() {
    while (primary.log().committed().position().isAfter(replica.log().last().position())) {
      byte[] bytes = primary.log().read(replica.log().last().position().next()).bytes();
      LogRecord record = LogRecord.decode(bytes);
      shippedBytes.merge(record.edit().getClass().getSimpleName(), (long) bytes.length, Long::sum);
      replica.log().append(record);
    }
    replica.log().commit(primary.log().committed().position());
  }

  private void copyOffer() {
    if (copying == null && !writer.offers().isEmpty()) {
      copying = writer.offers().getFirst();
      shippedBytes.merge("files", copying.lengthBytes(), Long::sum);
      copyPiece();
    }
  }

  private void copyPiece() {
    if (replica.blobs().holds(copying)) {
      writer.logMerge(copying);
      copying = null;
      return;
    }
    long offset = replica.blobs().received(copying);
    Consumer<byte[]> write = bytes -> replica.blobs().write(copying, bytes, this::copyPiece);
    primary.blobs().read(copying, offset, 1 << 20, bytes -> write.accept(bytes.orElseThrow()));
  }

  /** The reference reads, and now and then one of them sorted by stock instead. */
  private void read(int count) {
    try (Snapshot snapshot = replica.snapshots().newest()) {
      for (int i = 0; i < count; i++) {
        String query = workload.query(reads++);
        JsonNode read = Json.read(query.getBytes(UTF_8));
        String name = read.path("class").asString();
        long nanos = time(snapshot.index(), read, name);
        if (!read.has("id")) {
          readNanos.computeIfAbsent("all searches", _ -> new Histogram(3)).recordValue(nanos);
        }
        if (name.equals("sorted") && i % 4 == 0) {
          String sort = i % 8 == 0 ? "stock:asc" : "stock:desc";
          String other = query.replaceFirst("\\w+:(asc|desc)", sort);
          time(snapshot.index(), Json.read(other.getBytes(UTF_8)), sort);
        }
      }
      for (int i = 0; i < 40; i++) {
        String sort = List.of("price:asc", "price:desc", "stock:asc", "stock:desc").get(i % 4);
        String all = "{\"search\":{\"sort\":\"" + sort + "\"}}";
        time(snapshot.index(), Json.read(all.getBytes(UTF_8)), "no q, " + sort);
      }
    }
  }

  private long time(IndexView view, JsonNode read, String name) {
    BytesRefBuilder json = new BytesRefBuilder();
    json.grow(8 << 10);
    long start = threadNanos();
    if (read.has("id")) {
      searcher.get(view, read.path("id").asString().getBytes(UTF_8), Projection.all(SCHEMA), json);
    } else {
      searcher.search(view, SearchRequest.parse(read.path("search"), SCHEMA), null, () -> {}, json);
    }
    long nanos = threadNanos() - start;
    readNanos.computeIfAbsent(name, _ -> new Histogram(3)).recordValue(nanos);
    return nanos;
  }

  private void report(double updates, int segments) {
    System.out.printf("%d segments on average, %d batches refused%n", segments, refused);
    shippedBytes.forEach(
        (what, bytes) -> System.out.printf("%-18s %7.1f bytes%n", what, bytes / updates));
    cpuNanos.forEach(
        (what, nanos) -> System.out.printf("%-18s %7.2f us%n", what, nanos / updates / 1e3));
    readNanos.forEach(
        (what, nanos) ->
            System.out.printf(
                "%-18s %7.1f us, p99 %.0f%n",
                what, nanos.getMean() / 1e3, nanos.getValueAtPercentile(99) / 1e3));
  }

  private void pass(long nanos) {
    long end = nowNanos + nanos;
    while (!events.isEmpty() && events.peek().dueNanos() <= end) {
      Event event = events.remove();
      nowNanos = event.dueNanos();
      charge(event.account(), event.task());
    }
    nowNanos = end;
  }

  private void at(long dueNanos, String account, Runnable task) {
    events.add(new Event(dueNanos, scheduled++, account, task));
  }

  private void charge(String account, Runnable task) {
    long start = threadNanos();
    task.run();
    cpuNanos.merge(account, threadNanos() - start, Long::sum);
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private final class VirtualLoop implements Loop {
    private final String name;

    VirtualLoop(String name) {
      this.name = name;
    }

    @Override
    public long nanos() {
      return nowNanos;
    }

    @Override
    public long elapsedNanos() {
      return nowNanos;
    }

    @Override
    public void execute(Runnable task) {
      schedule(Duration.ZERO, task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      at(nowNanos + delay.toNanos(), name + " loop", task);
    }

    @Override
    public <T> void offload(
        Lane lane, Callable<T> job, Consumer<T> done, Consumer<Exception> failed) {
      Runnable work =
          () -> {
            long start = threadNanos();
            try {
              T result = job.call();
              schedule(Duration.ofNanos(threadNanos() - start), () -> done.accept(result));
            } catch (Exception e) {
              execute(() -> failed.accept(e));
            }
          };
      at(nowNanos, name + " " + lane, work);
    }
  }
}

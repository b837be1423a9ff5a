package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.SCHEMA;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Json;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.write.Batch;
import tessera.store.write.StoreWriter;
import tessera.store.write.WriteOutcome;
import tools.jackson.databind.JsonNode;

/**
 * What a simulation on one thread cannot show: readers search while the loop patches, deletes,
 * takes back staged records and unmaps files, and while workers flush, merge and checkpoint. Every
 * answer is compared with a model of its snapshot. {@code -Dbatches=N} makes it run longer.
 */
class RealThreadsTest {
  private static final long BATCHES = Long.getLong("batches", 4000);
  private static final Tuning TUNING =
      new Tuning(Duration.ofMillis(1), 256 << 10, 32 << 10, 4, 64 << 10);

  /** Enough for a segment to have sorted prefixes. */
  private static final int LISTINGS = 3000;

  private static final int HOT_LISTINGS = 40;
  private static final int READERS = 3;
  private static final int BATCHES_IN_FLIGHT = 6;
  private static final int BATCHES_PER_EPOCH = 50;
  private static final int ABSENT = 0;

  /** By seq, each listing's stock, or {@link #ABSENT}. */
  private final Map<Long, CompletableFuture<int[]>> models = new ConcurrentHashMap<>();

  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private final AtomicLong revokedReads = new AtomicLong();

  @TempDir Path directory;

  @Test
  void everyAnswerIsOfItsSnapshot() throws Exception {
    try (FileDisk disk = FileDisk.open(directory);
        ThreadLoop loop = new ThreadLoop("store", end::completeExceptionally)) {
      Primary primary =
          CompletableFuture.supplyAsync(() -> new Primary(disk, loop), loop::execute).get();
      try (ExecutorService readers = Executors.newFixedThreadPool(READERS)) {
        modelAt(1).get(60, SECONDS);
        List<Future<?>> reading = new ArrayList<>();
        for (int i = 0; i < READERS; i++) {
          var random = new SplittableRandom(i);
          reading.add(readers.submit(() -> read(primary.store, random)));
        }
        end.orTimeout(60 + BATCHES / 20, SECONDS).get();
        for (Future<?> reader : reading) {
          reader.get();
        }
        StoreStats stats = CompletableFuture.supplyAsync(primary.store::stats, loop::execute).get();
        assertThat(stats.merges()).isPositive();
        assertThat(primary.undoneRecords).hasPositiveValue();
        assertThat(revokedReads).hasPositiveValue();
      } finally {
        loop.stop();
        primary.store.close();
      }
    }
  }

  private CompletableFuture<int[]> modelAt(long seq) {
    return models.computeIfAbsent(seq, _ -> new CompletableFuture<>());
  }

  /** It reads on after a revocation, when the memory must still be there and unchanged. */
  private Void read(Store store, SplittableRandom random) throws Exception {
    Searcher searcher = new Searcher();
    while (!end.isDone()) {
      try (Snapshot snapshot = store.snapshots().newest()) {
        int[] model = modelAt(snapshot.token().seq()).get(60, SECONDS);
        for (int left = random.nextInt(50) == 0 ? 2000 : 3; left > 0 && !end.isDone(); left--) {
          check(searcher, snapshot, model, random);
          revokedReads.addAndGet(snapshot.isRevoked() ? 1 : 0);
        }
      }
    }
    return null;
  }

  private static void check(
      Searcher searcher, Snapshot snapshot, int[] model, SplittableRandom random) {
    int least = random.nextBoolean() ? 1 : random.nextInt(1, 100_000);
    int sign = random.nextBoolean() ? 1 : -1;
    String request =
        """
        {"filter":{"stock":{"gte":%d}},"sort":"stock:%s","count_up_to":%d}"""
            .formatted(least, sign > 0 ? "asc" : "desc", random.nextBoolean() ? 1 : LISTINGS);
    JsonNode members = Json.MAPPER.readTree(request);
    BytesRefBuilder json = new BytesRefBuilder();
    searcher.search(snapshot.index(), SearchRequest.parse(members, SCHEMA), null, () -> {}, json);
    JsonNode answer = Json.MAPPER.readTree("{" + json.get().utf8ToString() + "}");

    List<Integer> matches =
        IntStream.range(0, LISTINGS)
            .filter(n -> model[n] >= least)
            .boxed()
            .sorted(Comparator.comparingInt(n -> sign * model[n]))
            .toList();
    String about = request + " at " + snapshot.token().seq();
    assertThat(answer.at("/total/value").asInt())
        .as(about)
        .isEqualTo(Math.min(matches.size(), members.get("count_up_to").asInt()));
    assertThat(answer.get("hits").valueStream().map(RealThreadsTest::idAndStock))
        .as(about)
        .isEqualTo(matches.stream().limit(20).map(n -> id(n) + "=" + model[n]).toList());
  }

  private static String idAndStock(JsonNode hit) {
    return hit.get("id").asString() + "=" + hit.get("stock").asInt();
  }

  /** With equal ranks, ties go by id and so by number. */
  private static String id(int n) {
    return "k" + (10_000 + n);
  }

  /** Writes flat out, and now and then loses the lead with records staged. Belongs to the loop. */
  private final class Primary {
    private final SplittableRandom random = new SplittableRandom(7);
    private final ThreadLoop loop;
    private final Store store;
    private StoreWriter writer;
    private int[] saved = new int[LISTINGS];
    private final AtomicLong undoneRecords = new AtomicLong();

    Primary(FileDisk disk, ThreadLoop loop) {
      this.loop = loop;
      store = Store.open(disk, loop, random, TUNING, end::completeExceptionally);
      store.identity().join(Rig.CLUSTER);
      writer = lead();
      Map<Integer, Integer> all = new LinkedHashMap<>();
      IntStream.range(0, LISTINGS).forEach(n -> all.put(n, random.nextInt(20_000, 100_000)));
      submit(all, Map.of(), () -> IntStream.range(0, BATCHES_IN_FLIGHT).forEach(_ -> next()));
    }

    private StoreWriter lead() {
      store.identity().promise(store.identity().promised().next());
      StoreWriter next =
          store.lead(new Config(SCHEMA.toJson(), Limits.DEFAULT), false, this::commit);
      store.log().syncNow();
      store.log().commit(store.log().durable());
      next.start();
      return next;
    }

    /** The delay stands for a standby's, and leaves records staged. */
    private void commit() {
      store
          .log()
          .sync(
              () ->
                  loop.schedule(
                      Duration.ofMillis(1), () -> store.log().commit(store.log().durable())));
    }

    private void next() {
      if (store.snapshots().newestSeq() >= BATCHES) {
        end.complete(null);
        return;
      }
      if (random.nextInt(BATCHES_PER_EPOCH) == 0) {
        writer.close();
        undoneRecords.addAndGet(
            store.log().last().position().value() - store.log().committed().position().value());
        store.log().truncateAfter(store.log().committed().position());
        writer = lead();
      }
      writer.offers().forEach(writer::logMerge);
      if (random.nextInt(20) == 0) {
        writer.reclaim(store.log().committed().position());
      }
      Map<Integer, Integer> puts = new LinkedHashMap<>();
      Map<Integer, Integer> patches = new LinkedHashMap<>();
      for (int left = random.nextInt(30) == 0 ? 2500 : 40; left > 0; left--) {
        int n = random.nextInt(random.nextBoolean() ? HOT_LISTINGS : LISTINGS);
        int stock = Math.clamp(saved[n] + random.nextInt(-400, 400), 20_000, 100_000);
        switch (random.nextInt(saved[n] == ABSENT ? 2 : 100)) {
          case 0 -> puts.put(n, random.nextInt(20_000, 100_000));
          case 1 -> puts.put(n, ABSENT);
          default -> patches.put(n, stock);
        }
      }
      submit(puts, patches, this::next);
    }

    private void submit(Map<Integer, Integer> puts, Map<Integer, Integer> patches, Runnable then) {
      StringBuilder lines = new StringBuilder();
      puts.forEach(
          (n, stock) -> lines.append(stock == ABSENT ? Rig.delete(id(n)) : Rig.put(id(n), stock)));
      patches.forEach((n, stock) -> lines.append(Rig.patch(id(n), stock)));
      writer.submit(
          Batch.parse(lines.toString().getBytes(UTF_8), null, SCHEMA),
          outcome -> {
            if (outcome instanceof WriteOutcome.Saved(Token token, _, _, _, _, _)) {
              int[] model = saved.clone();
              puts.forEach((n, stock) -> model[n] = stock);
              patches.forEach((n, stock) -> model[n] = model[n] == ABSENT ? ABSENT : stock);
              saved = model;
              modelAt(token.seq()).complete(model);
              models.remove(token.seq() - 5000);
            }
            then.run();
          });
    }
  }
}

package tessera.bench.aged;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.bench.cluster.Await;
import tessera.bench.compare.CatalogueOptions;
import tessera.bench.engine.Query;
import tessera.bench.measure.Catalogue;
import tessera.bench.measure.QuerySource;
import tessera.bench.measure.Scenario;
import tessera.index.schema.Schema;
import tessera.store.env.ThreadLoop;

/** {@code tessera-bench aged}. */
@Command(
    name = "aged",
    sortOptions = false,
    description = "Times each class of search in this process, on a store that updates have aged.")
public final class AgedCommand implements Callable<Integer> {
  private static final Duration LOADING_TIMEOUT = Duration.ofMinutes(30);

  @Mixin CatalogueOptions workload;

  @Option(names = "--seed")
  long seed = 1;

  @Option(names = "--updates", description = "A second, while it ages and with --writing.")
  int updatesPerSecond = 60_000;

  @Option(names = "--age", description = "How long the updates run before any search.")
  Duration age = Duration.ofSeconds(60);

  @Option(names = "--writing", description = "Keep the updates going while searches are timed.")
  boolean writing;

  @Option(names = "--class", description = "Send only this class of search.")
  String queryClass = "";

  @Option(
      names = "--searches",
      description = "Send this file's instead, in turn. Lines are as `workload queries` prints.")
  @Nullable Path searchFile;

  @Option(names = "--threads", split = ",", description = "A table is made for each count.")
  List<Integer> threadCounts = List.of(1, 4);

  @Option(names = "--warm-up", description = "How long searches run before the first table.")
  Duration warmUp = Duration.ofSeconds(15);

  @Option(names = "--duration", description = "How long they are timed for each table.")
  Duration duration = Duration.ofSeconds(10);

  @Option(names = "--index-memory-mib", description = "As a node's --index-memory.")
  long memoryMib = ThreadLoop.usualIndexMemoryBytes() >> 20;

  @Option(names = "--scratch", description = "Where the store is made.")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--keep",
      description = "Leave the store there, and go on from one that was left for this workload.")
  boolean keep;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Catalogue catalogue = workload.catalogue();
    Files.createDirectories(scratch);
    Scenario scenario = catalogue.scenario(seed);
    // A store from another seed, or from before a change to the workload, would find nothing.
    String name =
        "tessera-aged-%s-%d-%x"
            .formatted(catalogue.name(), catalogue.listings(), scenario.load(0).line().hashCode());
    Path directory =
        keep
            ? scratch.resolve(name.replaceAll("\\W+", "-"))
            : Files.createTempDirectory(scratch, "tessera-aged-");
    try {
      measure(catalogue, scenario, directory);
    } finally {
      if (!keep) {
        IOUtils.rm(directory);
      }
    }
    return 0;
  }

  private void measure(Catalogue catalogue, Scenario scenario, Path directory)
      throws IOException, InterruptedException {
    Schema schema = catalogue.schema();
    // It says how many updates the store has had, and exists once the load is complete.
    Path count = directory.resolve("updates.txt");
    try (var store =
        LocalStore.open(
            Files.createDirectories(directory.resolve("store")),
            schema,
            scenario.synonyms().toString(),
            memoryMib << 20)) {
      if (!Files.exists(count)) {
        long startNanos = System.nanoTime();
        try (var load =
            new Updates(store, scenario::load, 0, catalogue.listings(), Double.POSITIVE_INFINITY)) {
          double perSecond = 1e9 * (double) load.join() / (double) (System.nanoTime() - startNanos);
          System.err.printf("loaded %,.0f listings a second: %s%n", perSecond, store.describe());
        }
        Files.writeString(count, "0");
      }
      Await.until("the segments to load", LOADING_TIMEOUT, () -> !store.isLoading());
      long written = Long.parseLong(Files.readString(count));
      long aged = written + updatesPerSecond * age.toSeconds();
      try (var updates = new Updates(store, scenario::update, written, aged, updatesPerSecond)) {
        updates.join();
      }
      Files.writeString(count, Long.toString(aged));
      System.err.printf("aged by %,d updates: %s%n", aged, store.describe());

      long end = writing ? Long.MAX_VALUE : aged;
      var updates = new Updates(store, scenario::update, aged, end, updatesPerSecond);
      try (updates) {
        search(store, schema, scenario);
      }
      Files.writeString(count, Long.toString(aged + updates.join()));
    }
  }

  private LongFunction<Query> queries(Scenario scenario) throws IOException {
    if (searchFile != null) {
      List<Query> listed = Files.readAllLines(searchFile).stream().map(Query::of).toList();
      return n -> listed.get((int) (n % listed.size()));
    }
    var source = new QuerySource(scenario);
    return n -> source.query(n, queryClass);
  }

  private void search(LocalStore store, Schema schema, Scenario scenario) throws IOException {
    var shoppers = new Shoppers(store, schema, queries(scenario));
    shoppers.time(threadCounts.stream().max(Integer::compare).orElseThrow(), warmUp);
    for (int threads : threadCounts) {
      String table = shoppers.time(threads, duration);
      System.out.printf(
          "%n%s; %d threads, %s; %s%n%s%n%s",
          workload.describe(),
          threads,
          writing ? updatesPerSecond + " updates/s" : "no updates",
          store.describe(),
          store.describeMemory(),
          table);
    }
  }
}

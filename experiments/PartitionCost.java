package tessera.bench.aged;

import java.lang.management.ManagementFactory;
import tessera.index.search.Searcher;
import java.nio.file.Path;
import tessera.index.search.gather.Gather;
import tools.jackson.databind.JsonNode;
import tessera.index.Json;
import java.nio.file.Files;
import java.util.List;
import tessera.index.search.request.SearchRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import org.apache.lucene.util.BytesRefBuilder;
import java.util.Map;
import java.util.TreeMap;
import java.util.LongSummaryStatistics;
import java.lang.management.ThreadMXBean;
import tessera.bench.measure.Catalogue;
import tessera.bench.measure.Mix;
import tessera.bench.measure.Scenario;
import tessera.bench.workload.Market;

/**
 * What a market search's first round costs one partition of 400M listings, in a real store with no
 * writes. Compile it into the bench module's package, and give it a directory and a divisor: 16 for
 * a whole partition, or more for part of one.
 */
public final class PartitionCost {
  private static final long LISTINGS = 400_000_000;
  private static final int PARTITIONS = 16;
  private static final int SEARCHES_PER_TURN = 40_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  public static void main(String[] args) throws Exception {
    Path directory = Path.of(args[0]);
    int divisor = Integer.parseInt(args[1]);
    Catalogue catalogue = new Catalogue(Mix.MARKET, LISTINGS);
    Scenario scenario = catalogue.scenario(1);
    boolean isNew = !Files.exists(directory);
    try (var store = LocalStore.open(Files.createDirectories(directory), catalogue.schema(), 9L << 30)) {
      if (isNew) {
        try (var load =
            new Updates(store, n -> scenario.load(n * divisor), 0, LISTINGS / divisor, 1 / 0.0)) {
          load.join();
        }
      }
      while (store.isLoading()) {
        Thread.sleep(100);
      }
      Market market = new Market(1, LISTINGS);
      for (int turn = 0; turn < 5; turn++) {
        System.out.println(store.describe() + "; " + time(store, market, turn));
      }
    }
    System.exit(0);
  }

  private static String time(LocalStore store, Market market, int turn) {
    Searcher searcher = new Searcher();
    BytesRefBuilder reply = new BytesRefBuilder();
    Map<String, LongSummaryStatistics> nanos = new TreeMap<>();
    for (int i = 0; i < SEARCHES_PER_TURN; i++) {
      Market.Search search = market.search((long) turn * SEARCHES_PER_TURN + i);
      JsonNode body = Json.read(search.body().getBytes(UTF_8));
      try (var snapshot = store.newest()) {
        SearchRequest request = SearchRequest.parse(body, snapshot.index().schema());
        var gather = Gather.search(body, snapshot.index().schema(), request, null, PARTITIONS);
        byte[] ask = gather.nextAsks(() -> {}).get(1).bytes();
        reply.clear();
        long start = THREADS.getCurrentThreadCpuTime();
        searcher.reply(snapshot.index(), ask, () -> {}, reply);
        long took = THREADS.getCurrentThreadCpuTime() - start;
        for (String kind : List.of(search.kind(), "all")) {
          nanos.computeIfAbsent(kind, _ -> new LongSummaryStatistics()).accept(took);
        }
      }
    }
    StringBuilder line = new StringBuilder("us:");
    nanos.forEach((kind, each) -> line.append(" %s %.0f".formatted(kind, each.getAverage() / 1e3)));
    return line.toString();
  }
}

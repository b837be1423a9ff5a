package tessera.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.http.Http;
import tessera.bench.http.Request;

/** Many clients each ask two partitions for 32 costly searches at a time. */
@Timeout(400)
class GatherOverloadIT {
  private static final int NODES = 9;
  private static final Duration PERIOD = Duration.ofSeconds(10);
  private static final List<String> WORDS =
      List.of("wood", "table", "grey", "sofa", "chair", "kettle", "steel", "linen");

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void anOverloadedClusterGoesOnAnswering() throws Exception {
    try (var sites = new TwoSites(directory, NODES);
        var http = new Http()) {
      sites.init(Release.THIS, "--partitions=2");
      for (int node = 1; node <= NODES; node++) {
        String group = "--partition=" + (node <= 3 ? "primary" : node % 2);
        sites.start(TwoSites.Site.NEAR, node, Release.THIS, List.of(), group);
      }
      sites.awaitHealth(IntStream.rangeClosed(1, NODES).toArray());
      var load =
          Request.post(
              "/v1/writes",
              IntStream.range(0, 10_000).mapToObj(GatherOverloadIT::put).collect(joining("\n")));
      Await.until("the load", Testbed.PATIENCE, () -> http.send(sites.http(1), load).join().isOk());
      var _ = answered(sites, http, 2, PERIOD.multipliedBy(3)); // For the compiler.
      long calm = answered(sites, http, 2, PERIOD);
      assertThat(2 * answered(sites, http, 200, PERIOD)).isPositive().isGreaterThanOrEqualTo(calm);
    }
  }

  private static long answered(TwoSites sites, Http http, int clients, Duration period) {
    long endNanos = System.nanoTime() + period.toNanos();
    return IntStream.range(0, clients)
        .boxed()
        .gather(Gatherers.mapConcurrent(clients, _ -> askUntil(sites, http, endNanos)))
        .reduce(0L, Long::sum);
  }

  private static long askUntil(TwoSites sites, Http http, long endNanos) {
    long answered = 0;
    while (System.nanoTime() - endNanos < 0) {
      String body =
          "{\"searches\":" + Stream.generate(GatherOverloadIT::search).limit(32).toList() + "}";
      String node = sites.http(1 + ThreadLocalRandom.current().nextInt(NODES));
      answered += http.send(node, Request.post("/v1/searches", body)).join().isOk() ? 1 : 0;
    }
    return answered;
  }

  private static String put(int id) {
    List<String> tags =
        ThreadLocalRandom.current().ints(5, 0, 3000).mapToObj(tag -> "\"t" + tag + "\"").toList();
    return "{\"put\":{\"id\":%d,\"title\":\"%s\",\"tags\":%s}}".formatted(id, words(4), tags);
  }

  private static String search() {
    return """
    {"q":"%s","preset":"shopper","facets":["tags"],"count_up_to":"all","window":500}\
    """
        .formatted(words(2));
  }

  private static String words(int count) {
    return ThreadLocalRandom.current()
        .ints(0, WORDS.size())
        .distinct()
        .limit(count)
        .mapToObj(WORDS::get)
        .collect(joining(" "));
  }
}

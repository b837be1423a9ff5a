package tessera.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tessera.bench.cluster.Address;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.soak.Audit;
import tessera.bench.traffic.Driver;
import tessera.verify.check.Verdict;
import tessera.verify.history.Answer;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "text",
    sortOptions = false,
    description =
        "Loads your listings, searches for each by its title, runs your queries, and checks every"
            + " answer. Fails if a listing is not found or a query is refused.")
final class TextCommand implements Callable<Integer> {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

  /** That many listings of the largest size still fit in a batch. */
  private static final int BATCH_LINES = 30;

  @Mixin ClusterOptions cluster;

  @Parameters(index = "0", paramLabel = "LISTINGS", description = "NDJSON, with distinct ids.")
  Path listingsFile;

  @Parameters(index = "1", paramLabel = "QUERIES", description = "Text, one query a line.")
  Path queriesFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<JsonNode> listings = lines(listingsFile).stream().map(Json::parse).toList();
    List<String> queries = lines(queriesFile);
    if (!cluster.runningNodes().isEmpty()) {
      return run(cluster.runningNodes(), listings, queries);
    }
    try (LocalCluster local = cluster.start()) {
      return run(local.addresses(), listings, queries);
    }
  }

  private int run(List<Address> nodes, List<JsonNode> listings, List<String> queries)
      throws InterruptedException {
    try (Driver driver = new Driver(nodes, CALL_TIMEOUT)) {
      load(driver, listings);
      Audit.readEverything(driver);
      List<JsonNode> titled =
          listings.stream().filter(listing -> listing.hasNonNull("title")).toList();
      long found = titled.stream().filter(listing -> isFoundByTitle(driver, listing)).count();
      List<Answer> answers =
          queries.stream().map(query -> search(driver, Json.object().put("q", query))).toList();
      long answered = answers.stream().filter(Answer::isOk).count();
      long withHits = answers.stream().filter(a -> !a.json().path("hits").isEmpty()).count();
      Verdict verdict = Audit.check(driver, cluster.limits(), false);

      System.out.printf("%,d of %,d listings found by their titles%n", found, titled.size());
      System.out.printf(
          "%,d of %,d queries answered, %,d with hits%n", answered, queries.size(), withHits);
      System.out.printf(
          "%,d searches compared with the oracle; violations: %s%n",
          verdict.coverage().searches(), verdict.isClean() ? "none" : verdict.violations());
      return found == titled.size() && answered == queries.size() && verdict.isClean() ? 0 : 1;
    }
  }

  private static void load(Driver driver, List<JsonNode> listings) throws InterruptedException {
    int number = 0;
    for (List<JsonNode> batch :
        listings.stream().gather(Gatherers.windowFixed(BATCH_LINES)).toList()) {
      String puts = batch.stream().map(l -> "{\"put\":" + l + "}").collect(joining("\n"));
      driver.commit(SentBatch.of("load-" + number++, puts.getBytes(UTF_8)));
    }
  }

  /** Filters on the id, so that other listings with the same words cannot push it off the page. */
  private static boolean isFoundByTitle(Driver driver, JsonNode listing) {
    String title =
        Json.values(listing.path("title")).stream().map(JsonNode::asString).collect(joining(" "));
    ObjectNode request = Json.object().put("q", title);
    request.putObject("filter").set("id", listing.path("id"));
    boolean found = !search(driver, request).json().path("hits").isEmpty();
    if (!found) {
      System.out.println("not found: " + request);
    }
    return found;
  }

  private static Answer search(Driver driver, ObjectNode request) {
    Answer answer = driver.search(Driver.anyOf(driver.nodes()), request);
    if (!answer.isOk()) {
      System.out.println(request + " got " + answer);
    }
    return answer;
  }

  private static List<String> lines(Path file) throws IOException {
    return Files.readAllLines(file).stream().filter(line -> !line.isBlank()).toList();
  }
}

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a page costs with and without {@code in} or blocked sellers: the processor time
 * of a replica's search threads, through HTTP and under updates. It starts its own cluster in DIR,
 * stops it at the end, and loads no listings if DIR has them already. Linux only.
 *
 * <pre>
 * java -cp 'cli/target/*:cli/target/lib/*' experiments/FieldsCost.java WANDS_DIR DIR
 * </pre>
 *
 * WANDS_DIR holds Wayfair's product.csv.xz and query.csv.xz. The products are repeated.
 * The constants below are set by system properties.
 */
class FieldsCost {
  private static final int LISTINGS = Integer.getInteger("listings", 4_000_000);
  private static final int UPDATES_PER_SECOND = Integer.getInteger("updates", 60_000);
  private static final int DESCRIPTION_CHARS = Integer.getInteger("descriptionChars", 300);
  private static final boolean BY_FIELD = Boolean.getBoolean("indexByField");
  private static final int SHOPPERS = Integer.getInteger("shoppers", 4);
  private static final int WARM_ROUNDS = Integer.getInteger("warmRounds", 3);
  private static final int ROUNDS = Integer.getInteger("rounds", 5);
  private static final String CASES = System.getProperty("cases", ".*");
  private static final long TURN_NANOS = 1_000_000L * Integer.getInteger("turnMillis", 250);

  /** So that queries recur in the slow cases too. */
  private static final int MIN_TURN_PAGES = 480;

  private static final int BATCH = 500;
  private static final int WRITERS = 32;
  private static final String SCHEMA =
      """
      {"rank": "popularity", "index_by_field": %b, "fields": {
        "title": {"type": "text", "headline": true}, "class": {"type": "keyword", "headline": true},
        "description": {"type": "text"}, "seller": {"type": "keyword"},
        "price": {"type": "decimal", "places": 2}, "popularity": {"type": "number"}}}
      """;

  private final AtomicInteger nextId = new AtomicInteger();
  private final AtomicLong updated = new AtomicLong();
  private final List<String> texts = new ArrayList<>();
  private final List<String[]> titles = new ArrayList<>();
  private final Map<String, Map<Path, Long>> threadNanos = new LinkedHashMap<>();
  private volatile boolean isDone;

  void main(String[] arguments) throws Exception {
    readProducts(Path.of(arguments[0]));
    List<String> queries =
        rows(Path.of(arguments[0], "query.csv.xz")).stream().map(row -> row.getField("query").replace("\"", "")).toList();
    Path directory = Path.of(arguments[1]);
    boolean isLoaded = Files.exists(directory.resolve("cluster.json"));
    Path schema = Files.writeString(Files.createTempFile("schema", ".json"), SCHEMA.formatted(BY_FIELD));
    try {
      cluster("up", "--dir=" + directory, "--replicas=1", "--schema=" + schema);
      Map<Boolean, JsonNode> nodes = new LinkedHashMap<>();
      for (JsonNode node : Json.MAPPER.readTree(directory.resolve("cluster.json")).path("nodes")) {
        try (NodeClient client = clientOf(node)) {
          nodes.put(client.send("GET", "/v1/status", "").json().path("role").asString().equals("primary"), node);
        }
      }
      if (!isLoaded) {
        load(nodes.get(true));
      }
      nextId.set(LISTINGS);
      measureUnderUpdates(queries, nodes.get(true), nodes.get(false));
    } finally {
      cluster("down", "--dir=" + directory);
      Files.delete(schema);
    }
  }

  private void load(JsonNode primary) throws Exception {
    long startNanos = System.nanoTime();
    long cpuNanos = cpuNanos(primary, ".*");
    try (NodeClient client = clientOf(primary)) {
      together(
          WRITERS,
          () -> {
            for (int first; (first = nextId.getAndAdd(BATCH)) < LISTINGS; ) {
              int base = first;
              write(client, line -> put(base + line));
            }
            return 0L;
          });
    }
    System.out.printf(
        "%,d listings, index_by_field %b: loaded in %.0f s, at %.0f us of the primary each%n",
        LISTINGS, BY_FIELD, (System.nanoTime() - startNanos) / 1e9, (cpuNanos(primary, ".*") - cpuNanos) / 1e3 / LISTINGS);
  }

  private void measureUnderUpdates(List<String> queries, JsonNode primary, JsonNode replica) throws Exception {
    long startNanos = System.nanoTime();
    AtomicLong sent = new AtomicLong();
    try (NodeClient client = clientOf(primary);
        var background = Executors.newSingleThreadExecutor()) {
      Callable<Long> writer =
          () -> {
            while (!isDone && UPDATES_PER_SECOND > 0) {
              long dueNanos = startNanos + sent.getAndAdd(BATCH) * 1_000_000_000 / UPDATES_PER_SECOND;
              while (System.nanoTime() < dueNanos) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
              }
              write(client, _ -> update());
              updated.addAndGet(BATCH);
            }
            return 0L;
          };
      Future<Long> writers = background.submit(() -> together(WRITERS, writer));
      try {
        measure(queries, replica);
        System.out.printf("Under %,.0f updates a second%n", updated.get() * 1e9 / (System.nanoTime() - startNanos));
      } finally {
        isDone = true;
      }
      writers.get();
    }
  }

  /** The cases take short turns, so that all meet the same merges. */
  private void measure(List<String> queries, JsonNode replica) throws Exception {
    Map<String, Supplier<ObjectNode>> pages = new LinkedHashMap<>();
    pages.put("shopper, recurring", () -> page(pick(queries)).put("preset", "shopper"));
    pages.put("shopper, new", () -> page(partOfATitle()).put("preset", "shopper"));
    pages.put("plain, recurring", () -> page(pick(queries)));
    pages.put("plain, new", () -> page(partOfATitle()));
    pages.put("typing, new", () -> page(partOfATitle().replaceFirst("(?<=\\S\\S)\\S{0,3}$", "")).put("preset", "shopper").put("prefix", true));
    Map<String, long[]> totals = new LinkedHashMap<>();
    try (NodeClient client = clientOf(replica)) {
      for (int round = -WARM_ROUNDS; round < ROUNDS; round++) {
        if (round == 0) {
          totals.clear();
        }
        for (var page : pages.entrySet()) {
          for (var kind : kinds().entrySet()) {
            String name = page.getKey() + ", " + kind.getKey();
            long[] total = totals.computeIfAbsent(name, _ -> new long[2]);
            if (name.matches(CASES)) {
              total[0] -= searchNanos(replica);
              total[1] += together(SHOPPERS, () -> turn(client, page.getValue(), kind.getValue()));
              total[0] += searchNanos(replica);
            }
          }
        }
      }
    }
    System.out.printf("%-19s", "us a page");
    kinds().keySet().forEach(kind -> System.out.printf("%15s", kind));
    for (String page : pages.keySet()) {
      System.out.printf("%n%-19s", page);
      long[] base = totals.get(page + ", nothing");
      for (String kind : kinds().keySet()) {
        long[] total = totals.get(page + ", " + kind);
        double nanos = (double) total[0] / total[1];
        System.out.printf("%15s", "%.0f (%.2fx)".formatted(nanos / 1e3, nanos * base[1] / base[0]));
      }
    }
    System.out.println();
  }

  private Map<String, Consumer<ObjectNode>> kinds() {
    Map<String, Consumer<ObjectNode>> kinds = new LinkedHashMap<>();
    kinds.put("nothing", _ -> {});
    kinds.put("headline", page -> page.putArray("in").add("title").add("class"));
    if (BY_FIELD) {
      kinds.put("title", page -> page.putArray("in").add("title"));
      kinds.put("both texts", page -> page.putArray("in").add("title").add("description"));
    }
    List<String> blocked = IntStream.range(0, 3_000).mapToObj(i -> "s" + (1_000 + 7 * i)).toList();
    kinds.put("3,000 blocked", page -> blocked.forEach(page.putObject("exclude").putArray("seller")::add));
    return kinds;
  }

  private static ObjectNode page(String q) {
    ObjectNode page = Json.MAPPER.createObjectNode().put("q", q);
    page.putArray("facets").add("class");
    page.putArray("fields").add("title").add("price");
    return page;
  }

  private String partOfATitle() {
    List<String> words = List.of(pick(titles));
    int length = Math.min(words.size(), random().nextInt(2, 6));
    int first = random().nextInt(words.size() - length + 1);
    return String.join(" ", words.subList(first, first + length));
  }

  private static long turn(NodeClient client, Supplier<ObjectNode> pages, Consumer<ObjectNode> kind) throws Exception {
    long count = 0;
    for (long endNanos = System.nanoTime() + TURN_NANOS; System.nanoTime() < endNanos || count * SHOPPERS < MIN_TURN_PAGES; count++) {
      ObjectNode page = pages.get();
      kind.accept(page);
      insist(() -> client.search(page.toString()));
    }
    return count;
  }

  /** The reference mix: 70% prices, 20% edits, 5% new listings and 5% deletes, half of them to hot listings. */
  private String update() {
    int id = random().nextBoolean() ? skewed(LISTINGS) : random().nextInt(nextId.get());
    int draw = random().nextInt(100);
    if (draw < 70) {
      return "{\"patch\":{\"id\":" + id + ",\"price\":" + random().nextInt(1, 900) + "}}";
    }
    return draw < 95 ? put(draw < 90 ? id : nextId.getAndIncrement()) : "{\"delete\":{\"id\":" + id + "}}";
  }

  private String put(int id) {
    return "{\"put\":{\"id\":%d,%s,\"seller\":\"s%d\",\"price\":%d,\"popularity\":%d}}"
        .formatted(id, pick(texts), skewed(50_000), random().nextInt(1, 900), random().nextInt(100_000));
  }

  private static void write(NodeClient client, IntFunction<String> lines) throws Exception {
    StringBuilder batch = new StringBuilder();
    for (int line = 0; line < BATCH; line++) {
      batch.append(lines.apply(line)).append('\n');
    }
    insist(() -> client.write(batch.toString()));
  }

  private static void insist(Callable<Reply> request) throws Exception {
    for (Reply reply; !(reply = request.call()).isOk(); Thread.sleep(50)) {
      if (reply.status() != 429 && reply.status() != 503) {
        throw new IOException(reply.text());
      }
    }
  }

  private void readProducts(Path wands) throws IOException {
    for (NamedCsvRecord row : rows(wands.resolve("product.csv.xz"))) {
      String json =
          Json.MAPPER
              .createObjectNode()
              .put("title", row.getField("product_name"))
              .put("class", row.getField("product_class"))
              .put("description", descriptionOf(row))
              .toString();
      texts.add(json.substring(1, json.length() - 1));
      titles.add(row.getField("product_name").replace("\"", "").split(" +"));
    }
  }

  static String descriptionOf(NamedCsvRecord product) {
    String whole = product.getField("product_description") + " ";
    return whole.substring(0, whole.lastIndexOf(' ', DESCRIPTION_CHARS) + 1);
  }

  static List<NamedCsvRecord> rows(Path file) throws IOException {
    byte[] text = new ProcessBuilder("xz", "-dc", file.toRealPath().toString()).start().getInputStream().readAllBytes();
    return CsvReader.builder().fieldSeparator('\t').ofNamedCsvRecord(new String(text, UTF_8)).stream().toList();
  }

  private long searchNanos(JsonNode node) throws IOException {
    return cpuNanos(node, "http-.*|.*search.*|disk-read.*");
  }

  /** Of those of a node's threads whose names match, including any that have ended since an earlier call. */
  private long cpuNanos(JsonNode node, String names) throws IOException {
    Map<Path, Long> nanos = threadNanos.computeIfAbsent(names, _ -> new LinkedHashMap<>());
    try (Stream<Path> threads = Files.list(Path.of("/proc", node.path("pid").asString(), "task"))) {
      for (Path thread : threads.toList()) {
        try {
          if (Files.readString(thread.resolve("comm")).strip().matches(names)) {
            nanos.put(thread, Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]));
          }
        } catch (IOException _) {
          // It has just ended.
        }
      }
    }
    return nanos.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The sum of their results. */
  private static long together(int threads, Callable<Long> each) throws Exception {
    long sum = 0;
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (Future<Long> result : pool.invokeAll(Collections.nCopies(threads, each))) {
        sum += result.get();
      }
    }
    return sum;
  }

  private static void cluster(String... arguments) throws Exception {
    List<String> command = Stream.concat(Stream.of("bin/tessera", "cluster"), Stream.of(arguments)).toList();
    if (new ProcessBuilder(command).inheritIO().redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor() != 0) {
      throw new IOException("failed: " + command);
    }
  }

  private static NodeClient clientOf(JsonNode node) {
    return new NodeClient(node.path("http").asString());
  }

  private static int skewed(int count) {
    return (int) Math.pow(count + 1, random().nextDouble()) - 1;
  }

  private static <T> T pick(List<T> pool) {
    return pool.get(random().nextInt(pool.size()));
  }

  private static ThreadLocalRandom random() {
    return ThreadLocalRandom.current();
  }
}

package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Requests that are answered through what a large segment keeps beside its lists: value orders,
 * codes of keyword values and bits for what is in stock. Each is put to the newest snapshot or to
 * an older one, for which those bits are in doubt.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("vectors")
class SideStructuresTest {
  private static final int LISTINGS = 30_000;
  private static final int REQUESTS = Integer.getInteger("requests", 150);
  private static final int MAX_CENTS = 200_000;
  private static final long EPOCH = 1_700_000_000;
  private static final int SECONDS = 90_000_000;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final List<String> sellers = sellers();
  private final long[] cents = new long[LISTINGS];
  private Catalogue catalogue;

  @BeforeAll
  void age(@TempDir Path directory) {
    catalogue = new Catalogue(directory);
    catalogue.loadAsOneSegment(
        () -> IntStream.range(0, LISTINGS / 10_000).forEach(n -> put(n * 10_000, 10_000)));
    for (int count : List.of(9_000, 2_500, 300)) {
      put(random.nextInt(LISTINGS - count), count);
    }
    snapshots.add(catalogue.snapshot());
    for (int count : List.of(10_000, 10_000, 100)) {
      change(count);
      snapshots.add(catalogue.snapshot());
    }
  }

  @AfterAll
  void close() {
    catalogue.close();
  }

  @Test
  void narrowRanges() {
    compare(() -> withRange(request(), pick(List.of("price", "created", "stock"))), 2);
  }

  @Test
  void sortsThatAFilterCutsShort() {
    compare(
        () -> {
          String field = pick(List.of("price", "created", "stock"));
          ObjectNode request = withRange(sorted(request(), field), field);
          if (request.path("filter").path(field) instanceof ObjectNode range) {
            range.remove(pick(List.of("gte", "lte")));
          }
          return request;
        },
        3);
  }

  @Test
  void pagesBeyondEveryPrefix() {
    Comparison comparison = new Comparison(catalogue.oracle);
    for (String sort : List.of("price:asc", "price:desc", "created:asc", "created:desc")) {
      ObjectNode request = Json.object().put("sort", sort).put("limit", 1_000);
      request.putArray("fields");
      comparison.search(request, LISTINGS / 1_000 + 1, () -> snapshots.get(2));
    }
    comparison.check();
  }

  @Test
  void manyValues() {
    compare(
        () -> {
          ObjectNode request = random.nextBoolean() ? request() : sorted(request(), "price");
          ArrayNode values =
              request
                  .withObjectProperty(pick(List.of("filter", "filter", "exclude")))
                  .putArray(pick(List.of("seller", "tags")));
          for (int i = pick(List.of(2, 5, 30, 200)); i > 0; i--) {
            values.add(random.nextBoolean() ? seller() : pick(sellers));
          }
          return request;
        },
        2);
  }

  @Test
  void facetsOfValuesThatShareCodes() {
    compare(
        () -> {
          ObjectNode request = request().put("facet_limit", pick(List.of(1, 3, 10, 100)));
          request.put("count_up_to", pick(List.of(15, 200, 1_000, LISTINGS)));
          request.putArray("facets").add("seller").add("tags");
          return request;
        },
        1);
  }

  private void compare(Supplier<ObjectNode> requests, int pages) {
    Comparison comparison = new Comparison(catalogue.oracle);
    for (int i = 0; i < REQUESTS; i++) {
      Snapshot snapshot = pick(snapshots);
      comparison.search(requests.get(), pages, () -> snapshot);
    }
    comparison.check();
  }

  private ObjectNode request() {
    ObjectNode request = Json.object().put("limit", pick(List.of(1, 20, 200)));
    if (random.nextBoolean()) {
      request.put("q", word());
    }
    if (random.nextInt(3) == 0) {
      request
          .withObjectProperty(pick(List.of("filter", "filter", "exclude")))
          .putObject("stock")
          .put(pick(List.of("gt", "lte")), 0);
    }
    return request;
  }

  private ObjectNode sorted(ObjectNode request, String field) {
    return request.put("sort", field + pick(List.of(":asc", ":desc")));
  }

  private ObjectNode withRange(ObjectNode request, String field) {
    ArrayNode ranges = Json.object().putArray("ranges");
    for (int i = pick(List.of(1, 1, 1, 3)); i > 0; i--) {
      double from = random.nextDouble();
      double to = from + pick(List.of(0.0, 0.0002, 0.002, 0.02));
      ObjectNode range = ranges.addObject();
      switch (field) {
        case "price" -> range.put("gte", price(centsAt(from))).put("lte", price(centsAt(to)));
        case "created" -> range.put("gte", timeAt(from)).put("lte", timeAt(to));
        default -> range.put("gte", stockAt(from)).put("lte", stockAt(to));
      }
    }
    request.withObjectProperty("filter").set(field, ranges.size() == 1 ? ranges.get(0) : ranges);
    return request;
  }

  private void put(int first, int count) {
    StringBuilder lines = new StringBuilder();
    for (int n = first; n < first + count; n++) {
      ObjectNode operation = Json.object();
      ObjectNode listing = operation.putObject("put").put("id", "a" + n);
      listing.put("title", word() + " " + word()).put("popularity", random.nextInt(5_000));
      listing.put("seller", seller()).put("created", timeAt(random.nextDouble()));
      listing.putArray("tags").add(seller()).add(seller());
      listing.put("stock", stockAt(random.nextDouble()));
      cents[n] = centsAt(random.nextDouble());
      if (random.nextInt(10) != 0) {
        listing.put("price", price(cents[n]));
      }
      lines.append(operation).append('\n');
    }
    catalogue.apply(lines.toString().getBytes(UTF_8));
  }

  private void change(int count) {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < count; i++) {
      int n = random.nextInt(LISTINGS);
      int kind = random.nextInt(10);
      ObjectNode operation = Json.object();
      ObjectNode listing = operation.putObject(kind == 0 ? "delete" : "patch").put("id", "a" + n);
      if (kind > 4) {
        listing.put("price", price(Math.round(cents[n] * random.nextDouble(0.88, 1.12))));
      } else if (kind > 0) {
        listing.put("stock", stockAt(random.nextDouble()));
      }
      lines.append(operation).append('\n');
    }
    catalogue.apply(lines.toString().getBytes(UTF_8));
  }

  /**
   * Pairs of long values whose hashes share 24 bits come first, then short values and long ones by
   * turns.
   */
  private static List<String> sellers() {
    List<String> sellers = new ArrayList<>();
    for (int n :
        List.of(3844, 4115, 4651, 8854, 4134, 9265, 1410, 12073, 3857, 12445, 12533, 12535)) {
      sellers.add("shop number " + n);
    }
    for (int n = 0; n < 300; n++) {
      sellers.addAll(List.of("shop" + n, "shop of " + n, "é" + n));
    }
    return sellers;
  }

  /** The first few are about equally common, and far commoner than the rest. */
  private String seller() {
    return sellers.get(random.nextInt(random.nextInt(4) == 0 ? 20 : sellers.size()));
  }

  /** Each of these is half as common as the one before. */
  private String word() {
    return "grade" + "abcdefgh".charAt(Integer.numberOfTrailingZeros(random.nextInt() | 128)) + "z";
  }

  private static long centsAt(double share) {
    return (long) Math.pow(MAX_CENTS, share);
  }

  private static BigDecimal price(long cents) {
    return BigDecimal.valueOf(cents, 2);
  }

  private static String timeAt(double share) {
    return Instant.ofEpochSecond(EPOCH + (long) (share * SECONDS)).toString();
  }

  private static int stockAt(double share) {
    return (int) Math.pow(900, share) - 2;
  }

  private <T> T pick(List<T> pool) {
    return pool.get(random.nextInt(pool.size()));
  }
}

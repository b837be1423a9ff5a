package tessera.bench.traffic;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tessera.bench.load.Breakdown;
import tessera.bench.load.Timings;
import tessera.bench.workload.Typist;
import tessera.bench.workload.Workload;
import tessera.index.schema.Schema;
import tessera.verify.history.Answer;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomOrders;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The reference searches and gets. Of every twenty, one each carries a token, is fresh, names an
 * earlier snapshot, turns the page on another replica, and goes to any node, the primary included.
 * A few more are a {@link Typist}'s. Half of the searches that turn the page are first given other
 * orders, and one get in twenty asks for many ids.
 */
final class Reads {
  private static final int KINDS = 20;
  private static final int MORE_IDS = 9;

  /** The oracle tries every word of the catalogue for each of these. */
  private static final int TYPED_PER_SECOND = 1;

  private static final List<Function<Typist, String>> TYPED =
      List.copyOf(Typist.searches().values());
  private static final int RECENT_SNAPSHOTS = 1024;

  private final Driver driver;
  private final Plan plan;
  private final Workload workload;
  private final List<String> replicas;
  private final Writes writes;
  private final Breakdown latencies = new Breakdown(Timings.Window.fromNow());
  private final Timings lateness = new Timings(Timings.Window.fromNow());

  // Only reads of the newest snapshot add to these, or reading them would pin them for ever.
  private final AtomicLongArray recentSnapshots = new AtomicLongArray(RECENT_SNAPSHOTS);
  private final int recentCount;

  Reads(Driver driver, Plan plan, Workload workload, List<String> replicas, Writes writes) {
    this.driver = driver;
    this.plan = plan;
    this.workload = workload;
    this.replicas = replicas;
    this.writes = writes;
    recentCount = Math.clamp(plan.readsPerSecond(), 1, RECENT_SNAPSHOTS);
  }

  void send(long number, long dueNanos) {
    lateness.record(dueNanos, true);
    RandomGenerator random = ThreadLocalRandom.current();
    boolean typed = number % Math.max(KINDS, plan.readsPerSecond() / TYPED_PER_SECOND) == 0;
    JsonNode query = Json.parse(typed ? typed(number) : workload.query(number));
    ObjectNode request = query.get("search") instanceof ObjectNode search ? search : Json.object();
    int kind = random.nextInt(KINDS);
    int slot = (int) (number % recentCount);
    addTerms(request, kind, recentSnapshots.getAndSet(slot, 0));

    String node = Driver.anyOf(kind == 3 ? driver.nodes() : replicas);
    boolean checked = typed || random.nextDouble() < plan.checkedShare();
    Answer answer;
    if (!query.has("id")) {
      boolean reordered = typed || kind == 4;
      if (reordered) {
        // The nodes may be of 0.5.0, which has no members.
        orders(random).vary(request).remove("members");
      }
      answer = driver.search(node, request, checked);
    } else if (kind == 5) {
      answer = driver.gets(node, withIds(request, query.path("id").stringValue(), random));
    } else {
      answer = driver.get(node, query.path("id").stringValue(), request);
    }
    if (answer.isServed()) {
      latencies.record(node, dueNanos, true);
      recentSnapshots.set(slot, request.has("at") ? 0 : answer.seq());
    }
    if ((typed || kind == 4) && answer.next() != null) {
      request.put("after", answer.next()).put("newest", !request.has("at") && random.nextBoolean());
      driver.search(Driver.anyOf(replicas), request, checked);
    }
  }

  /** Of the reads that were served. */
  Breakdown latencies() {
    return latencies;
  }

  Timings lateness() {
    return lateness;
  }

  private String typed(long number) {
    var random = new SplittableRandom(number);
    Supplier<String> title = () -> anyListing(random).path("title").asString();
    String members = Driver.anyOf(TYPED).apply(new Typist(title.get(), title.get(), random));
    return "{\"search\":{" + members.replace('\'', '"') + "}}";
  }

  private RandomOrders orders(RandomGenerator random) {
    var pool =
        new RandomOrders.Pool(
            () -> anyListing(random).path("id").stringValue(),
            () -> anyListing(random).asObject().retain("condition"));
    return new RandomOrders(random, Schema.listings(), pool);
  }

  private JsonNode anyListing(RandomGenerator random) {
    return Json.parse(workload.listing(random.nextLong(plan.listings())));
  }

  private ObjectNode withIds(ObjectNode request, String first, RandomGenerator random) {
    ArrayNode ids = request.putArray("ids").add(first);
    for (int i = 0; i < MORE_IDS; i++) {
      ids.add(anyListing(random).get("id"));
    }
    return request;
  }

  private void addTerms(ObjectNode request, int kind, long recentSnapshot) {
    String token = writes.latestToken();
    if (kind == 0 && token != null) {
      request.put("token", token);
    } else if (kind == 1) {
      request.put("fresh", true);
    } else if (kind == 2 && recentSnapshot > 0) {
      request.put("at", recentSnapshot);
    }
  }
}

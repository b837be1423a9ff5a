package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Query;
import tessera.bench.load.Sender;
import tessera.bench.workload.Market;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Puts every answer and every exported listing through a {@link HitCheck} and the {@link PageRules}
 * while the traffic runs, on a quarter of the driver's cores. What it has no time for is counted
 * and passed over.
 */
final class Inspector implements Sender {
  /** Whatever waits here is copied in the collector's pauses, which count as latency. */
  private static final int MAX_WAITING = 4_000;

  private static final int MAX_FAULTS = 1_000;
  private static final int FAULTS_TOLD_AT_ONCE = 3;
  private static final int WORDS_CHECKED_ONE_IN = 50;
  private static final int ASKED_AGAIN_ONE_IN = 100;
  private static final long NAP_NANOS = MILLISECONDS.toNanos(5);

  /** A read can see a batch before the driver hears that it was saved. */
  private static final long ACK_PATIENCE_NANOS = SECONDS.toNanos(1);

  private final Engine engine;
  private final boolean hasPages;
  private final JsonNode synonyms;
  private final Schema schema;
  private final Market market;
  private final Optional<WriteHistory> history;
  private final Consumer<String> progress;
  private final BlockingQueue<Runnable> waiting = new ArrayBlockingQueue<>(MAX_WAITING);
  private final List<Thread> threads;
  private final List<String> faults = new ArrayList<>();
  private final LongAdder answers = new LongAdder();
  private final LongAdder withoutHistory = new LongAdder();
  private final LongAdder withWords = new LongAdder();
  private final LongAdder withPrimary = new LongAdder();
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder exported = new LongAdder();
  private final LongAdder passedOver = new LongAdder();
  private volatile long stuckAtSeq = -1;
  private volatile boolean stopping;

  /** Starts at once. */
  Inspector(
      Engine engine,
      Schema schema,
      Market market,
      boolean hasPages,
      Optional<WriteHistory> history,
      Consumer<String> progress) {
    this.engine = engine;
    this.hasPages = hasPages;
    synonyms = market.synonyms();
    this.schema = schema;
    this.market = market;
    this.history = history;
    this.progress = progress;
    threads =
        Stream.generate(() -> Thread.ofPlatform().name("inspector").daemon().unstarted(this::run))
            .limit(Math.max(1, Runtime.getRuntime().availableProcessors() / 4))
            .toList();
    threads.forEach(Thread::start);
  }

  /** Takes the answer to a search that was served. */
  void offer(Server server, Query query, Answer answer) {
    enqueue(() -> inspect(server, Json.parse(query.argument()), answer.body().get()));
  }

  /**
   * Takes listings that an export gave in a row. Each run begins with the last of the one before.
   */
  void offerExported(Server server, String request, long snapshot, List<String> listings) {
    enqueue(
        () -> {
          checkAt(snapshot)
              .fault(Json.parse(request), listings.stream().map(Json::parse).toList())
              .ifPresent(fault -> note("an export", server, snapshot, fault));
          exported.add(listings.size() - 1L);
        });
  }

  long answers() {
    return answers.sum();
  }

  synchronized List<String> faults() {
    return List.copyOf(faults);
  }

  String summary() {
    return ("inspected %,d answers with %,d hits (%,d without knowing the writes, %,d with their"
            + " words, %,d beside the primary's) and %,d exported listings; %,d passed over; %d wrong")
        .formatted(
            answers.sum(),
            hitCount.sum(),
            withoutHistory.sum(),
            withWords.sum(),
            withPrimary.sum(),
            exported.sum(),
            passedOver.sum(),
            faults().size());
  }

  @Override
  public void join() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Override
  public void close() {
    stopping = true;
  }

  private void enqueue(Runnable check) {
    if (!waiting.offer(check)) {
      passedOver.increment();
    }
  }

  /** It naps, since waking it for each answer would cost the threads that time them. */
  private void run() {
    while (!stopping || !waiting.isEmpty()) {
      Runnable check = waiting.poll();
      if (check == null) {
        LockSupport.parkNanos(NAP_NANOS);
        continue;
      }
      try {
        check.run();
      } catch (RuntimeException e) {
        note("an answer could not be read: " + e);
      }
    }
  }

  private void inspect(Server server, JsonNode request, JsonNode body) {
    long snapshot = body.required("snapshot").asLong();
    List<JsonNode> hits = body.required("hits").valueStream().toList();
    HitCheck check = checkAt(snapshot);
    Optional<String> fault =
        check
            .fault(withScopeAsFilter(request), hits)
            .or(() -> PageRules.faultInShape(request, body));
    if (check.history().isEmpty()) {
      withoutHistory.increment();
    } else if (fault.isEmpty()
        && request.has("q")
        && !hits.isEmpty()
        && ThreadLocalRandom.current().nextInt(WORDS_CHECKED_ONE_IN) == 0) {
      fault =
          engine.ranksAsOracle() && synonyms.isEmpty()
              ? check.faultInWords(request, hits)
              : faultInWordsOfAHit(request, body, snapshot);
      withWords.increment();
    }
    if (hasPages && ThreadLocalRandom.current().nextInt(ASKED_AGAIN_ONE_IN) == 0) {
      compareWithPrimary(server, request, body, snapshot);
    }
    fault.ifPresent(it -> note(request, server, snapshot, it));
    answers.increment();
    hitCount.add(hits.size());
  }

  private static JsonNode withScopeAsFilter(JsonNode request) {
    if (!request.has("scope")) {
      return request;
    }
    ObjectNode copy = request.deepCopy().asObject();
    copy.withObjectProperty("filter").withArrayProperty("$and").add(request.path("scope"));
    return copy;
  }

  private Optional<String> faultInWordsOfAHit(JsonNode request, JsonNode body, long snapshot) {
    if (body.path("fallback").asBoolean(false) || request.has("pinned")) {
      return Optional.empty();
    }
    JsonNode hits = body.path("hits");
    String id = hits.get(ThreadLocalRandom.current().nextInt(hits.size())).path("id").asString();
    return history
        .flatMap(it -> it.listing(id, snapshot, market))
        .flatMap(listing -> PageRules.faultInWords(schema, synonyms, request, listing));
  }

  /** It does not wait. A primary that is busy, or has let the snapshot go, tells nothing. */
  private void compareWithPrimary(Server server, JsonNode request, JsonNode body, long snapshot) {
    ObjectNode again = request.deepCopy().asObject();
    if (!again.has("after")) {
      again.put("at", snapshot);
    }
    var _ =
        engine
            .read(engine.primary(), new Query("again", again.toString()))
            .thenAccept(
                answer -> {
                  if (answer.served()) {
                    enqueue(
                        () -> {
                          PageRules.difference(body, answer.body().get())
                              .ifPresent(fault -> note(request, server, snapshot, fault));
                          withPrimary.increment();
                        });
                  }
                });
  }

  private HitCheck checkAt(long snapshot) {
    return new HitCheck(schema, market, history.filter(it -> comesToKnow(it, snapshot)), snapshot);
  }

  /** It waits for each missing acknowledgement only once. */
  private boolean comesToKnow(WriteHistory writes, long snapshot) {
    long startNanos = System.nanoTime();
    while (writes.knownSeq() < snapshot && writes.knownSeq() != stuckAtSeq) {
      LockSupport.parkNanos(NAP_NANOS);
      if (System.nanoTime() - startNanos > ACK_PATIENCE_NANOS) {
        stuckAtSeq = writes.knownSeq();
      }
    }
    return writes.knownSeq() >= snapshot;
  }

  private void note(Object read, Server server, long snapshot, String fault) {
    note("%s for %s at %d: %s".formatted(read, server.http(), snapshot, fault));
  }

  private synchronized void note(String fault) {
    if (faults.size() < FAULTS_TOLD_AT_ONCE) {
      progress.accept("WRONG: " + fault);
    }
    if (faults.size() < MAX_FAULTS) {
      faults.add(fault);
    }
  }
}

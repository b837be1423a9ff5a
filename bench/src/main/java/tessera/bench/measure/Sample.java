package tessera.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Ack;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Engine.Outcome;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tessera.verify.oracle.Unheld;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Follows every write to the {@linkplain Watch watched} listings, so that an oracle that holds only
 * those can give the exact answer to any read that can touch no others.
 */
final class Sample {
  private static final int MAX_READS = 60_000;
  private static final int MAX_EXPORTS = 24;

  // An answer costs the oracle up to 0.5 s, and a cluster stands idle meanwhile.
  private static final int READS_ALWAYS_CHECKED = 5_000;
  private static final int READS_CHECKED_AT_ONCE = 128;
  private static final Duration TIME_FOR_MORE_READS = Duration.ofSeconds(90);

  /** A longer page would be a heavy search. */
  private static final int OTHERS_ON_A_PAGE = 200;

  /**
   * Of reference's answers at 4M listings, 6.5% need more than one page, and 0.9% more than ten.
   */
  private static final int MAX_PAGES_OF_OTHERS = 10;

  private static final int BATCHES_PREPARED_AT_ONCE = 4_096;

  private static final Pattern RULED_BY_RELEASE =
      Pattern.compile("\"(typos|match|relevance|preset)\"");

  /** The watched part of a batch, with the moments, by count of events, that it was in flight. */
  private record Written(List<Update> updates, Ack ack, long sentAt, long answeredAt) {}

  private record Read(
      Query query,
      Answer answer,
      Optional<CompletableFuture<Answer>> listingsOfHits,
      List<CompletableFuture<Optional<List<JsonNode>>>> others) {}

  /** The watched listings that an export gave, before it ended or was left. */
  record Export(String request, long snapshot, List<String> listings, boolean whole) {}

  private final Engine engine;
  private final Set<String> watchedIds = ConcurrentHashMap.newKeySet();
  private final Watch watch;
  private final ObjLongConsumer<Batch> onSaved;
  private final Oracle oracle;
  private final List<Written> written = new ArrayList<>();
  private final Reservoir<Read> reads = new Reservoir<>(MAX_READS);
  private final Reservoir<Export> exports = new Reservoir<>(MAX_EXPORTS);
  private final Map<String, Batch> inDoubt = new ConcurrentHashMap<>();
  private final AtomicLong checkedInPart = new AtomicLong();
  private final Map<String, Integer> checkedByClass = new HashMap<>();
  private JsonNode synonyms = Json.object().arrayNode();
  private long synonymsSince;
  private long events;
  private long savedBatches;
  private long lastSeq;

  Sample(Engine engine, Schema schema, Watch watch, List<String> alsoWatchedIds) {
    this(engine, schema, watch, alsoWatchedIds, (_, _) -> {});
  }

  /** Tells {@code onSaved} of each batch that is saved, and its seq. */
  Sample(
      Engine engine,
      Schema schema,
      Watch watch,
      List<String> alsoWatchedIds,
      ObjLongConsumer<Batch> onSaved) {
    this.onSaved = onSaved;
    this.engine = engine;
    this.watch = watch;
    oracle = new Oracle(schema);
    watchedIds.addAll(alsoWatchedIds);
  }

  /** Whether the compact JSON is that of a watched listing. */
  boolean holds(String listing) {
    return watch.holds(listing);
  }

  CompletableFuture<Ack> write(List<Update> updates, String idempotencyKey) {
    return write(Batch.of(updates, idempotencyKey));
  }

  /** Every write must go through here. */
  CompletableFuture<Ack> write(Batch batch) {
    String idempotencyKey = batch.idempotencyKey();
    List<Update> watched = batch.updates().stream().filter(this::watch).toList();
    long sentAt = tick();
    return engine
        .write(batch.updates(), idempotencyKey)
        .thenApply(
            ack -> {
              answered(watched, ack, sentAt);
              if (ack.outcome() == Outcome.UNKNOWN && engine.hasSnapshots()) {
                inDoubt.put(idempotencyKey, batch);
              } else if (ack.saved()) {
                inDoubt.remove(idempotencyKey);
                onSaved.accept(batch, ack.seq());
              }
              return ack;
            });
  }

  /** Takes the ledger in place of all that has gone through here. */
  synchronized void goOnFrom(Ledger ledger) {
    written.clear();
    savedBatches = ledger.savedBatches();
    lastSeq = ledger.lastSeq();
    for (Ledger.Saved batch : ledger.watched()) {
      batch.updates().forEach(update -> watchedIds.add(update.id()));
      written.add(
          new Written(batch.updates(), new Ack(Outcome.SAVED, batch.seq(), ""), tick(), tick()));
    }
  }

  synchronized Ledger ledger(Feed.Position position, WriteHistory.@Nullable Saved history) {
    return new Ledger(
        position,
        savedBatches,
        lastSeq,
        written.stream()
            .filter(batch -> batch.ack.saved())
            .map(batch -> new Ledger.Saved(batch.ack.seq(), batch.updates))
            .toList(),
        history);
  }

  List<String> watchedIds() {
    return List.copyOf(watchedIds);
  }

  int watchedListings() {
    return watchedIds.size();
  }

  /** Each list of words is a mutual rule. */
  void setSynonyms(List<List<String>> words) {
    ArrayNode rules = Json.object().arrayNode();
    words.forEach(rule -> rule.forEach(rules.addObject().putArray("words")::add));
    setSynonyms(rules);
  }

  void setSynonyms(JsonNode rules) {
    engine
        .setSynonyms(rules)
        .ifPresent(
            ack -> {
              if (!ack.saved()) {
                throw new IllegalStateException("the synonyms were not set: " + ack.cause());
              }
              oracle.setSynonyms(rules, ack.seq());
              synonyms = rules;
              synonymsSince = ack.seq();
              answered(List.of(), ack, tick());
            });
  }

  /** Whether the oracle's few listings are all that the answer can depend on. */
  boolean covers(Query query) {
    if (query.isGet()) {
      return watchedIds.contains(query.argument());
    }
    return watch.confines(query.argument()) && canJudge(query);
  }

  /** Other engines, and other releases, have rules of their own for typos and relevance. */
  boolean canJudge(Query query) {
    return engine.ranksAsOracle() || !RULED_BY_RELEASE.matcher(query.argument()).find();
  }

  /** Offers the answer to a covered read, to be checked later. */
  synchronized void keep(Query query, Answer answer) {
    reads.offer(
        () -> new Read(query, answer, listingsOfHits(query, answer), others(query, answer)));
  }

  synchronized void keep(Export export) {
    exports.offer(() -> export);
  }

  /** The batches that may or may not have been saved, by key. Sending one again settles it. */
  Map<String, Batch> batchesInDoubt() {
    return Map.copyOf(inDoubt);
  }

  /** False if another driver has written too, or a batch was saved without our hearing of it. */
  synchronized boolean sawEveryWrite() {
    return !engine.hasSnapshots() || savedBatches == lastSeq;
  }

  /**
   * Gives the oracle the writes, once all have been answered. An engine without snapshots does not
   * say which of two overlapping batches won, so this returns writes that settle such listings.
   */
  synchronized List<Update> applyWrites() {
    // The sort is stable: batches without a seq stay in the order of their answers.
    written.sort(Comparator.comparingLong(batch -> batch.ack.seq()));
    Map<String, Long> lastAnsweredAt = new HashMap<>();
    Set<String> doubtful = new HashSet<>();
    written.stream()
        .filter(batch -> batch.ack.saved())
        .gather(Gatherers.windowFixed(BATCHES_PREPARED_AT_ONCE))
        .forEach(this::apply);
    for (Written batch : written) {
      for (String id : batch.updates.stream().map(Update::id).distinct().toList()) {
        Long previous = lastAnsweredAt.put(id, batch.answeredAt);
        if (!batch.ack.saved() || (previous != null && previous > batch.sentAt)) {
          doubtful.add(id);
        }
      }
    }
    return engine.hasSnapshots() ? List.of() : doubtful.stream().map(this::settling).toList();
  }

  private void apply(List<Written> batches) {
    List<Oracle.Prepared> prepared =
        batches.parallelStream()
            .map(batch -> Update.ndjson(batch.updates))
            .map(lines -> oracle.prepare(lines.getBytes(UTF_8)))
            .toList();
    for (int i = 0; i < batches.size(); i++) {
      long seq = engine.hasSnapshots() ? batches.get(i).ack.seq() : oracle.seq() + 1;
      oracle.apply(prepared.get(i), seq);
    }
  }

  /** The listings that were written last. */
  synchronized List<String> recentIds(int count) {
    return written.reversed().stream()
        .flatMap(batch -> batch.updates.stream().map(Update::id))
        .distinct()
        .limit(count)
        .toList();
  }

  synchronized List<Optional<String>> checkKeptReads() {
    List<Read> kept = new ArrayList<>(reads.stream().toList());
    Collections.shuffle(kept);
    Map<String, List<Read>> unchecked =
        kept.stream().collect(groupingBy(read -> read.query.kind(), HashMap::new, toList()));
    Map<String, Long> spentNanos = new HashMap<>();
    long endNanos = System.nanoTime() + TIME_FOR_MORE_READS.toNanos();
    List<Optional<String>> checks = new ArrayList<>();
    while (!unchecked.isEmpty()
        && (checks.size() < READS_ALWAYS_CHECKED || System.nanoTime() - endNanos < 0)) {
      // Some classes cost a hundred times as much as others, so each gets the same time.
      String kind =
          Collections.min(
              unchecked.keySet(), Comparator.comparing(it -> spentNanos.getOrDefault(it, 0L)));
      List<Read> rest = Objects.requireNonNull(unchecked.remove(kind));
      int count = Math.min(rest.size(), READS_CHECKED_AT_ONCE);
      long startNanos = System.nanoTime();
      checks.addAll(rest.subList(0, count).parallelStream().map(this::fault).toList());
      spentNanos.merge(kind, System.nanoTime() - startNanos, Long::sum);
      checkedByClass.merge(kind, count, Integer::sum);
      if (count < rest.size()) {
        unchecked.put(kind, rest.subList(count, rest.size()));
      }
    }
    checks.addAll(exports.stream().toList().parallelStream().map(this::fault).toList());
    exports.stream().forEach(_ -> checkedByClass.merge("export", 1, Integer::sum));
    return checks;
  }

  /** Of the reads that were kept. */
  synchronized Map<String, Integer> checkedByClass() {
    return new TreeMap<>(checkedByClass);
  }

  /** Says what is wrong with an export of whole listings, if anything. */
  Optional<String> fault(Export export) {
    Iterator<ObjectNode> expected =
        oracle
            .export(
                engine.hasSnapshots() ? export.snapshot : oracle.seq(), Json.parse(export.request))
            .filter(listing -> watch.holds(listing.toString()))
            .iterator();
    for (String listing : export.listings) {
      JsonNode should = expected.hasNext() ? expected.next() : MissingNode.getInstance();
      if (!Json.same(should, Json.parse(listing))) {
        return Optional.of("an export should have " + should + " but has " + listing);
      }
    }
    return export.whole && expected.hasNext()
        ? Optional.of("an export lacks " + expected.next())
        : Optional.empty();
  }

  /** Says what is wrong with the answer to a covered read, if anything. */
  Optional<String> fault(Query query, Answer answer) {
    return fault(new Read(query, answer, listingsOfHits(query, answer), others(query, answer)));
  }

  /**
   * How many answers had matches that are not watched, so that facets went unchecked, and totals
   * from above.
   */
  long checkedInPart() {
    return checkedInPart.get();
  }

  private Optional<String> fault(Read read) {
    Query query = read.query;
    if (!read.answer.served()) {
      return Optional.of(query.argument() + " was refused");
    }
    var actual = (ObjectNode) read.answer.body().get();
    long snapshot = engine.hasSnapshots() ? actual.required("snapshot").asLong() : oracle.seq();
    if (query.isGet()) {
      ObjectNode expected = Json.object();
      oracle.get(snapshot, query.argument()).ifPresent(listing -> expected.set("listing", listing));
      return difference(query, expected, actual);
    }
    var request = (ObjectNode) Json.parse(query.argument());
    if (query.isGets()) {
      return difference(query, oracle.gets(snapshot, request), actual);
    }
    if (watch.isolates(request)) {
      Optional<String> fault =
          Pages.askedFor(request, oracle.pages(snapshot, request, Unheld.NONE))
              .differenceFrom(actual);
      if (fault.isEmpty() || oracle.unknownWords(snapshot, request).isEmpty()) {
        return fault.map(it -> "%s at %d: %s".formatted(request, snapshot, it));
      }
    }
    var search = new SampledSearch(oracle, watch, snapshot, request);
    Optional<SampledSearch> whole = withOthers(search, read);
    if (whole.isPresent()) {
      return difference(query, whole.get().answer(), actual);
    }
    return difference(query, search.answer(), actual)
        .filter(
            _ -> search.possibleAnswers().allMatch(it -> difference(query, it, actual).isPresent()))
        .filter(_ -> !isRightGuess(search, actual, read));
  }

  /** The same search of an oracle with all its matches, if those that are not watched are known. */
  private Optional<SampledSearch> withOthers(SampledSearch search, Read read) {
    Map<String, JsonNode> matches = new HashMap<>();
    for (var others : read.others) {
      Optional<List<JsonNode>> hits = others.join();
      if (hits.isEmpty()) {
        return Optional.empty();
      }
      hits.get().stream()
          .filter(hit -> !isWatched(hit))
          .forEach(hit -> matches.put(hit.path("id").asString(), hit));
    }
    if (matches.isEmpty()) {
      return Optional.of(search).filter(_ -> !read.others.isEmpty());
    }
    search.watchedMatches().forEach(own -> matches.put(own.path("id").asString(), own));
    Oracle whole = oracleOf(matches.values(), search.snapshot());
    return Optional.of(new SampledSearch(whole, watch, whole.seq(), search.search()));
  }

  /** Asks for the listings that may match by a split or a join, while their snapshot is kept. */
  private List<CompletableFuture<Optional<List<JsonNode>>>> others(Query query, Answer answer) {
    if (!answer.served() || !engine.hasSnapshots() || query.isGet() || query.isGets()) {
      return List.of();
    }
    long snapshot = answer.body().get().required("snapshot").asLong();
    return new SampledSearch(oracle, watch, snapshot, (ObjectNode) Json.parse(query.argument()))
        .queriesForOthers().stream()
            .map(
                q ->
                    Json.object()
                        .put("q", q)
                        .put("limit", OTHERS_ON_A_PAGE)
                        .put("count_up_to", 0)
                        .put("at", snapshot))
            .map(body -> hitsOf(body, MAX_PAGES_OF_OTHERS))
            .toList();
  }

  /** All of a search's hits, unless it is refused or has more than so many pages. */
  private CompletableFuture<Optional<List<JsonNode>>> hitsOf(ObjectNode search, int pages) {
    return engine
        .read(anyReader(), new Query("search", search.toString()))
        .thenCompose(
            answer -> {
              JsonNode page = answer.served() ? answer.body().get() : MissingNode.getInstance();
              List<JsonNode> hits = page.path("hits").valueStream().toList();
              boolean isLast = hits.size() < OTHERS_ON_A_PAGE;
              if (isLast || pages == 1) {
                return CompletableFuture.completedFuture(
                    Optional.of(hits).filter(_ -> isLast && answer.served()));
              }
              ObjectNode next = search.deepCopy().without("at").set("after", page.path("next"));
              return hitsOf(next, pages - 1)
                  .thenApply(
                      rest ->
                          rest.map(more -> Stream.concat(hits.stream(), more.stream()).toList()));
            });
  }

  private Oracle oracleOf(Iterable<? extends JsonNode> listings, long snapshot) {
    var few = new Oracle(oracle.schemaAt(snapshot));
    few.setSynonyms(snapshot < synonymsSince ? Json.object().arrayNode() : synonyms, 0);
    listings.forEach(listing -> few.apply(Update.put(listing.toString()).line().getBytes(UTF_8)));
    return few;
  }

  private boolean isRightGuess(SampledSearch search, JsonNode actual, Read read) {
    Optional<Answer> fetched =
        read.listingsOfHits.map(CompletableFuture::join).filter(Answer::served);
    List<JsonNode> hits = actual.path("hits").valueStream().toList();
    if ((fetched.isEmpty() && !hits.stream().allMatch(this::isWatched))
        || !search.mayFindOthers()
        || !search.countsTheWatched(actual)) {
      return false;
    }
    Iterable<? extends JsonNode> listings =
        fetched.isPresent()
            ? fetched.get().body().get().path("listings")
            : hits.stream()
                .flatMap(hit -> oracle.get(search.snapshot(), hit.path("id").asString()).stream())
                .toList();
    checkedInPart.incrementAndGet();
    if (!search.dependsOnOtherMatches()) {
      return search.confirms(hits, this::isWatched, oracleOf(listings, search.snapshot()));
    }
    List<JsonNode> known = new ArrayList<>();
    listings.forEach(known::add);
    known.removeIf(this::isWatched);
    hits.forEach(
        hit -> oracle.get(search.snapshot(), hit.path("id").asString()).ifPresent(known::add));
    search.watchedCandidates().forEach(known::add);
    return search.confirmsFirstPage(hits, oracleOf(known, search.snapshot()));
  }

  /** If any is not watched, asks for them all while their snapshot is still kept. */
  private Optional<CompletableFuture<Answer>> listingsOfHits(Query query, Answer answer) {
    if (!answer.served() || !engine.hasSnapshots() || query.isGet()) {
      return Optional.empty();
    }
    JsonNode body = answer.body().get();
    if (body.path("hits").valueStream().allMatch(this::isWatched)) {
      return Optional.empty();
    }
    ObjectNode gets = Json.object();
    gets.putArray("ids")
        .addAll(body.path("hits").valueStream().map(hit -> hit.path("id")).toList());
    gets.set("at", body.required("snapshot"));
    return Optional.of(engine.read(anyReader(), new Query("gets", gets.toString())));
  }

  private Engine.Server anyReader() {
    return engine.forShopper(engine.readers().getFirst());
  }

  private boolean isWatched(JsonNode hit) {
    return watchedIds.contains(hit.path("id").asString());
  }

  private Optional<String> difference(Query query, ObjectNode expected, ObjectNode actual) {
    // Past the bound on counting, the peers take their facets from other matches than Tessera does.
    boolean facetsAgreed = engine.hasSnapshots() || expected.at("/total/exact").asBoolean(true);
    for (String member : List.of("listing", "listings", "hits", "total", "facets")) {
      JsonNode should = emptyAsMissing(expected.path(member));
      JsonNode is = emptyAsMissing(actual.path(member));
      if (!Json.same(should, is) && (facetsAgreed || !member.equals("facets"))) {
        return Optional.of(
            "%s: %s should be %s but is %s".formatted(query.argument(), member, should, is));
      }
    }
    return Optional.empty();
  }

  private static JsonNode emptyAsMissing(JsonNode value) {
    return value.isEmpty() ? MissingNode.getInstance() : value;
  }

  private Update settling(String id) {
    return oracle
        .get(oracle.seq(), id)
        .map(json -> Update.put(json.toString()))
        .orElseGet(() -> Update.delete(id));
  }

  private boolean watch(Update update) {
    if (watch.holds(update.line())) {
      watchedIds.add(update.id());
      return true;
    }
    return watchedIds.contains(update.id());
  }

  private synchronized long tick() {
    return ++events;
  }

  private synchronized void answered(List<Update> watched, Ack ack, long sentAt) {
    savedBatches += ack.saved() ? 1 : 0;
    lastSeq = Math.max(lastSeq, ack.seq());
    if (!watched.isEmpty() && ack.outcome() != Outcome.REFUSED) {
      written.add(new Written(watched, ack, sentAt, tick()));
    }
  }
}

package tessera.client;

import static java.util.stream.Collectors.joining;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads and writes that belong together: each read sees all that the session has written, on
 * whichever node answers it. A session holds only a token, so make as many as you like.
 *
 * <p>Any method may throw a {@link TesseraException}.
 */
public sealed class Session permits Tessera {
  /** The seq of a token that came from outside, since tokens are opaque. */
  private static final long UNKNOWN_SEQ = -1;

  private record Mark(long seq, String token) {}

  final Cluster cluster;
  private final boolean followsReads;
  private final AtomicReference<@Nullable Mark> mark;

  Session(Cluster cluster, boolean followsReads, @Nullable String token) {
    this.cluster = cluster;
    this.followsReads = followsReads;
    this.mark = new AtomicReference<>(token == null ? null : new Mark(UNKNOWN_SEQ, token));
  }

  /** What {@link Tessera#session(String)} needs to go on with this session in another process. */
  public Optional<String> token() {
    return Optional.ofNullable(mark.get()).map(Mark::token);
  }

  public Page search(Query query) {
    return new Page(read(query, this::fetchPage));
  }

  /**
   * Answers up to 32 queries in one request and from one snapshot, as a page of results needs. A
   * {@code fresh}, an {@code at} or a cursor in any of them holds for all.
   *
   * @throws IllegalArgumentException if they cannot share one, as a {@code fresh} first page and
   *     another query's later page cannot
   */
  public List<Page> search(List<Query> queries) {
    Query joined = MultiSearch.joined(queries);
    return MultiSearch.pagesOf(read(joined, terms -> fetch(Request.searches(terms.toString()))));
  }

  /**
   * Completes what a shopper has typed. The query may have filters and a scope, and its {@link
   * Query#limit} is the number of suggestions, which is 5 by default.
   */
  public Suggestions suggest(Query typed) {
    var answer = new Page(read(typed, terms -> fetch(Request.suggest(terms.toString()))));
    return new Suggestions(answer.corrected(), answer.suggestions());
  }

  public Optional<Listing> get(String id) {
    return get(id, Query.all());
  }

  /** Reads a listing on a query's terms: its {@code fields}, and {@code fresh} or {@code at}. */
  public Optional<Listing> get(String id, Query terms) {
    // A URL cannot carry a name with a comma, or with spaces around it.
    if (terms.members().path("fields").valueStream().anyMatch(Session::isUnfitForUrl)) {
      return getAll(List.of(id), terms).stream().findFirst();
    }
    return read(terms, carried -> fetchListing(id, carried)).optional("listing").map(Listing::new);
  }

  /** For checkout: sees every write that was acknowledged before this call, to any client. */
  public Optional<Listing> getFresh(String id) {
    return get(id, Query.all().fresh());
  }

  /** Those of up to 1,000 listings that exist, in the order asked and from one snapshot. */
  public List<Listing> getAll(List<String> ids) {
    return getAll(ids, Query.all());
  }

  /** The same on a query's terms: its {@code fields}, and {@code fresh} or {@code at}. */
  public List<Listing> getAll(List<String> ids, Query terms) {
    JsonNode answer = read(terms.with("ids", ids), all -> fetch(Request.gets(all.toString())));
    return answer.required("listings").valueStream().map(Listing::new).toList();
  }

  /** Starts to stream every match of one snapshot, in rank order. The caller must close it. */
  public ExportStream export(Query query) {
    ExportStream export = carrying(query, carried -> new ExportStream(cluster, carried));
    try {
      saw(query, export.snapshot(), export.token());
    } catch (RuntimeException e) {
      export.close();
      throw e;
    }
    return export;
  }

  /**
   * Names the newest snapshot of some node, for several reads to share through {@link
   * Query#at(String)}.
   */
  public String snapshotToken() {
    return search(Query.NOTHING).token();
  }

  /** The number of some node's newest snapshot. */
  public long snapshot() {
    return search(Query.NOTHING).snapshot();
  }

  /** See {@link Operation#put}. */
  public Written put(Object listing) {
    return write(List.of(Operation.put(listing)));
  }

  /** See {@link Operation#patch}. */
  public Written patch(String id, Object changes) {
    return write(List.of(Operation.patch(id, changes)));
  }

  public Written delete(String id) {
    return write(List.of(Operation.delete(id)));
  }

  /** Applies the operations in order, exactly once. They become visible together. */
  public Written write(List<Operation> batch) {
    String key = IdempotencyKeys.create(System.currentTimeMillis());
    return prepare(key, batch, Write.request(batch, key)).send();
  }

  /**
   * Writes under a key of the caller's, so that a repeat by another call or process within ten
   * minutes applies nothing. Since one of those may have sent the batch, any failure but a refusal
   * of the batch itself throws {@link OutcomeUnknownException}.
   */
  public Written write(String idempotencyKey, List<Operation> batch) {
    IdempotencyKeys.requireSendable(idempotencyKey);
    placeMark(idempotencyKey, () -> write(idempotencyKey, batch));
    return prepare(idempotencyKey, batch, Write.request(batch, idempotencyKey)).sendAsRepeat();
  }

  /**
   * As {@link #write(List)}, but the invalid operations are left out, and are in {@link
   * Written#rejected}. One that fails for what its listing holds still refuses the whole batch.
   */
  public Written writeSkippingInvalid(List<Operation> batch) {
    String key = IdempotencyKeys.create(System.currentTimeMillis());
    return prepare(key, batch, Write.request(batch, key).skippingInvalid()).send();
  }

  /**
   * What the batch would do now, or the refusal that it would get. It changes nothing, so the seq
   * and the token are those of the newest write.
   */
  public Written dryRun(List<Operation> batch) {
    Request request = Write.request(batch, "dry-run").asDryRun();
    return Written.of(
        Call.write(cluster, request, Transport.countdown(cluster.timeouts.write())).run().json());
  }

  /**
   * Ends the doubt about a write without sending it again: returns what was written under the key
   * within the last ten minutes, or else makes sure that nothing will be.
   *
   * @throws OutcomeUnknownException if the cluster has no write under the key, which is older than
   *     that or of unknown age. It may have been applied and forgotten, but no try will be now. The
   *     age is known only if a client made the key. It is also thrown if no node tells.
   */
  public Optional<Written> settle(String idempotencyKey) {
    return settle(idempotencyKey, IdempotencyKeys.madeAt(idempotencyKey).orElse(Instant.EPOCH));
  }

  /** The same for a key of the caller's, which no process sent earlier than this. */
  public Optional<Written> settle(String idempotencyKey, Instant firstTry) {
    IdempotencyKeys.requireSendable(idempotencyKey);
    Supplier<Written> noRepeat =
        () -> {
          throw new IllegalStateException("a settle has no batch to repeat; settle the key again");
        };
    placeMark(idempotencyKey, noRepeat);
    var keptMillis = new AtomicLong(Write.KEY_LIFE.toMillis());
    Optional<Written> written;
    try {
      written =
          Write.settle(
              cluster,
              idempotencyKey,
              Transport.countdown(cluster.timeouts.write()),
              refusal ->
                  keptMillis.accumulateAndGet(
                      refusal.problem().path("keys_kept_ms").asLong(Long.MAX_VALUE), Math::min));
    } catch (TesseraException failure) {
      throw new OutcomeUnknownException(idempotencyKey, noRepeat, failure);
    }
    cluster.unsettled.remove(idempotencyKey);
    if (written.isEmpty() && !firstTry.isAfter(Instant.now().minusMillis(keptMillis.get()))) {
      throw OutcomeUnknownException.forgotten(idempotencyKey);
    }
    cluster.unsettled.forget(idempotencyKey);
    written.ifPresent(done -> advance(done.seq(), done.token()));
    return written;
  }

  /** A writer that keeps the order of all its operations. The caller must close it. */
  public Writer writer() {
    return writer(Writer.Options.DEFAULT);
  }

  public Writer writer(Writer.Options options) {
    return new Writer(this::write, options);
  }

  /** A key gives its first answer, which may be older than a token from outside. */
  private void placeMark(String key, Supplier<Written> repeat) {
    Mark held = mark.get();
    if (held != null && held.seq == UNKNOWN_SEQ) {
      try {
        checkMark();
      } catch (TesseraException failure) {
        throw new OutcomeUnknownException(key, repeat, failure);
      }
    }
  }

  private Write prepare(String key, List<Operation> batch, Request request) {
    cluster.requireOpen();
    return new Write(
        cluster,
        key,
        batch,
        request,
        done -> advance(done.seq(), done.token()),
        System::nanoTime,
        System::currentTimeMillis);
  }

  private JsonNode read(Query query, Function<Query, JsonNode> sender) {
    JsonNode answer = carrying(query, sender);
    saw(query, answer.required("snapshot").asLong(), answer.required("token").asString());
    return answer;
  }

  private <T> T carrying(Query query, Function<Query, T> sender) {
    Mark held = mark.get();
    if (held == null || query.hasOwnTerms()) {
      return sender.apply(query);
    }
    if (query.members().has("token")) {
      // A request has one token, so the mark is raised until it stands for both.
      checkMark();
      Query reach = Query.NOTHING.with("token", query.members().get("token"));
      var reached = new Page(fetch(Request.search(reach.toString())));
      advance(reached.snapshot(), reached.token());
      return carrying(query.with("token", null), sender);
    }
    try {
      return sender.apply(query.with("token", held.token));
    } catch (RefusedException refusal) {
      // A token that was lost, or is another cluster's, is reported once and does not bar all
      // reads.
      if (refusal.code().equals("write_lost") || refusal.detail().startsWith("token:")) {
        if (query.members().equals(Query.NOTHING.members())) {
          mark.compareAndSet(held, null);
        } else {
          // The refusal may mean the token in a cursor, or in since.
          checkMark();
        }
      }
      throw refusal;
    }
  }

  /** Reads with the mark, which reports a lost write and gives a token from outside a seq. */
  private void checkMark() {
    snapshot();
  }

  private JsonNode fetch(Request request) {
    return Call.read(cluster, request).run().json();
  }

  private JsonNode fetchPage(Query terms) {
    String text = terms.members().path("q").asString("");
    return Call.search(cluster, Request.search(terms.toString()), text).run().json();
  }

  private JsonNode fetchListing(String id, Query terms) {
    Map<String, String> parameters = new LinkedHashMap<>();
    terms.members().forEachEntry((name, value) -> parameters.put(name, asParameter(value)));
    try {
      return fetch(Request.listing(id, parameters));
    } catch (RefusedException refusal) {
      if (refusal.code().equals("not_found") && refusal.problem().has("snapshot")) {
        return refusal.problem();
      }
      throw refusal;
    }
  }

  private static boolean isUnfitForUrl(JsonNode field) {
    String name = field.asString("");
    return name.isEmpty() || name.contains(",") || !name.equals(name.strip());
  }

  private static String asParameter(JsonNode value) {
    if (value.isArray()) {
      return value.valueStream().map(Session::asParameter).collect(joining(","));
    }
    return value.isString() ? value.asString() : value.toString();
  }

  private void saw(Query query, long snapshot, String token) {
    if (followsReads) {
      Mark held = mark.get();
      if (query.hasOwnTerms() && held != null && held.seq < snapshot) {
        checkMark();
      }
      advance(snapshot, token);
    }
  }

  private void advance(long seq, String token) {
    var reached = new Mark(seq, token);
    mark.updateAndGet(held -> held == null || held.seq < seq ? reached : held);
  }
}

package tessera.bench.traffic;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import tessera.bench.cluster.Address;
import tessera.client.Export;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.store.config.Formats;
import tessera.verify.history.Answer;
import tessera.verify.history.Call;
import tessera.verify.history.ExportTrace;
import tessera.verify.history.History;
import tessera.verify.history.Read;
import tessera.verify.history.SentBatch;
import tessera.verify.history.Write;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes requests of named nodes, and records each in a history on its own clock. Thread-safe. */
public final class Driver implements AutoCloseable {
  private static final Duration RESOLVE_TIMEOUT = Duration.ofMinutes(3);
  private static final long FIRST_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 100;

  /** Decides how an export is read. */
  public interface Pace {
    /** As fast as the node sends. */
    Pace FLAT_OUT = _ -> true;

    /** Called after each line. It may sleep, and returns false to abandon the response. */
    boolean keepReading(ExportTrace soFar) throws InterruptedException;
  }

  private interface Request {
    Reply send() throws IOException;
  }

  private final long originNanos = System.nanoTime();
  private final History history = new History();
  private final Map<String, NodeClient> clients = new LinkedHashMap<>();
  private final List<String> nodes;
  private final Map<String, Long> refusals = new ConcurrentHashMap<>();

  /** A call with no answer within the timeout is recorded as having none. */
  public Driver(List<Address> addresses, Duration timeout) {
    addresses.forEach(node -> clients.put(node.name(), node.client(timeout)));
    nodes = List.copyOf(clients.keySet());
  }

  public static <T> T anyOf(List<T> choices) {
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }

  public History history() {
    return history;
  }

  public List<String> nodes() {
    return nodes;
  }

  public long nowNanos() {
    return System.nanoTime() - originNanos;
  }

  public void sleepUntil(long nanos) throws InterruptedException {
    NANOSECONDS.sleep(nanos - nowNanos());
  }

  /** How often each kind of request got each code, {@code no_answer} included. */
  public SortedMap<String, Long> refusals() {
    return new TreeMap<>(refusals);
  }

  /** The node's {@code /v1/status}, if it answers. */
  public Optional<JsonNode> status(String node) {
    return Optional.of(answer(client(node)::status)).filter(Answer::isOk).map(Answer::json);
  }

  /** The segments of a node's newest snapshot. */
  public JsonNode segments(String node) throws InterruptedException {
    return untilOk(
            "the storage of " + node,
            () -> answer(() -> client(node).send("GET", "/v1/storage", "")))
        .json()
        .required("segments");
  }

  /** The nodes that now say that they have one of these roles. */
  public List<String> nodesWithRole(String... roles) {
    return nodes.stream()
        .filter(
            node ->
                status(node)
                    .filter(status -> List.of(roles).contains(status.path("role").asString()))
                    .isPresent())
        .toList();
  }

  /** Whether the cluster is on the formats that writes by filter and amounts need. */
  public boolean takesDependentLines() throws InterruptedException {
    return insist("GET", "/v1/cluster", "").at("/formats/log").asInt(0) > Formats.FIRST_LOG;
  }

  /** One try of a batch. */
  public Answer write(String node, SentBatch batch) {
    return write(node, batch, batch.body());
  }

  /**
   * Tries a batch with a key on one node after another, until it is acknowledged.
   *
   * @throws IllegalStateException if it is refused for good, or for minutes
   */
  public Answer commit(SentBatch batch) throws InterruptedException {
    return commit(batch, nodes);
  }

  /** As {@link #commit(SentBatch)}, through these nodes only. */
  public Answer commit(SentBatch batch, List<String> through) throws InterruptedException {
    byte[] body = batch.body();
    return untilOk(batch, () -> write(anyOf(through), batch, body));
  }

  /** A try that timed out may still arrive after the next change, which its condition stops. */
  public void setSynonyms(JsonNode rules) throws InterruptedException {
    long since = reconfigure("PUT", "/v1/config/synonyms", Json.object().set("synonyms", rules));
    history.add(new History.SynonymChange(since, rules));
  }

  /** The same for presets, models and rules, which must replace all that there are. */
  public void setRanking(ObjectNode stored) throws InterruptedException {
    long since = reconfigure("PATCH", "/v1/config/ranking", stored.deepCopy());
    history.add(new History.RankingChange(since, stored));
  }

  private long reconfigure(String method, String target, ObjectNode change)
      throws InterruptedException {
    change.set("if_since", insist("GET", target + "?fresh=true", "").path("since"));
    String token = insist(method, target, change.toString()).path("token").stringValue();
    return insist("GET", target + "?token=" + token, "").path("since").longValue();
  }

  /** As {@link #commit(SentBatch)}, for a request that is safe to repeat. It is not recorded. */
  private JsonNode insist(String method, String target, String body) throws InterruptedException {
    return untilOk(
            method + " " + target,
            () -> answer(() -> client(anyOf(nodes)).send(method, target, body)))
        .json();
  }

  private Answer untilOk(Object what, Supplier<Answer> attempt) throws InterruptedException {
    long deadlineNanos = nowNanos() + RESOLVE_TIMEOUT.toNanos();
    for (long backoffMillis = FIRST_BACKOFF_MILLIS;
        ;
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
      Answer answer = attempt.get();
      if (answer.isOk()) {
        return answer;
      }
      if (!answer.retryable() || nowNanos() > deadlineNanos) {
        throw new IllegalStateException("gave up on " + what + " after " + answer);
      }
      MILLISECONDS.sleep(backoffMillis);
    }
  }

  /** A get, with an object of terms such as {@code token} for its query parameters. */
  public Answer get(String node, String id, JsonNode terms) {
    Map<String, String> parameters = new HashMap<>();
    terms.forEachEntry((name, value) -> parameters.put(name, value.asString()));
    long sentNanos = nowNanos();
    Answer answer = answer(() -> client(node).get(id, parameters));
    history.add(new Read.Get(endCall(node, sentNanos), id, terms.toString(), answer));
    return counted("get", answer);
  }

  public Answer gets(String node, JsonNode request) {
    String body = request.toString();
    long sentNanos = nowNanos();
    Answer answer = answer(() -> client(node).gets(body));
    history.add(new Read.Gets(endCall(node, sentNanos), body, answer));
    return counted("get", answer);
  }

  /** A search whose hits are kept for the checker. */
  public Answer search(String node, JsonNode request) {
    return search(node, request, true);
  }

  public Answer search(String node, JsonNode request, boolean keepContent) {
    String body = request.toString();
    long sentNanos = nowNanos();
    Answer answer = answer(() -> client(node).search(body));
    Call call = endCall(node, sentNanos);
    history.add(new Read.Search(call, body, keepContent ? answer : answer.withoutContent()));
    return counted("search", answer);
  }

  /** Reads one response to an export, until it ends, is cut or is abandoned. */
  public ExportTrace export(String node, JsonNode request, Pace pace) throws InterruptedException {
    long sentNanos = nowNanos();
    Call opened = null;
    ExportTrace trace = new ExportTrace();
    try (Export response = client(node).export(request.toString())) {
      if (response.refusal().isPresent()) {
        trace = ExportTrace.refused(Answer.of(response.refusal().orElseThrow()));
      } else if (readLine(response, trace)) {
        opened = endCall(node, sentNanos);
        boolean more = true;
        while (more) {
          more = pace.keepReading(trace) && readLine(response, trace);
        }
      }
    } catch (IOException e) {
      trace.failed(e);
      if (opened != null && !trace.isDone()) {
        counted("export under way", trace.error().orElse(Answer.NONE));
      }
    }
    Call call = opened != null ? opened : endCall(node, sentNanos);
    history.add(new Read.Export(call, request.toString(), trace, nowNanos()));
    counted("export", trace.opening());
    return trace;
  }

  @Override
  public void close() {
    clients.values().forEach(NodeClient::close);
  }

  private static boolean readLine(Export response, ExportTrace trace) throws IOException {
    String line = response.nextLine();
    if (line == null) {
      trace.endedWhole();
      return false;
    }
    trace.add(line);
    return true;
  }

  private Answer write(String node, SentBatch batch, byte[] body) {
    long sentNanos = nowNanos();
    Answer answer = answer(() -> client(node).write(body, batch.key()));
    history.add(new Write(endCall(node, sentNanos), batch, answer));
    return counted("write", answer);
  }

  private static Answer answer(Request request) {
    try {
      return Answer.of(request.send());
    } catch (IOException e) {
      return Answer.NONE;
    }
  }

  private Answer counted(String kind, Answer answer) {
    if (!answer.isServed()) {
      refusals.merge(kind + " " + answer.code(), 1L, Long::sum);
    }
    return answer;
  }

  private Call endCall(String node, long sentNanos) {
    return new Call(node, sentNanos, nowNanos());
  }

  private NodeClient client(String node) {
    return Objects.requireNonNull(clients.get(node), node);
  }
}

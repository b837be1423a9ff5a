package tessera.bench.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import tessera.bench.http.Http;
import tessera.bench.http.Request;
import tessera.client.Reply;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * A running cluster whose nodes may die, used as its clients would use it.
 *
 * <p>A write whose outcome is unknown is repeated with its key, on whichever node is primary by
 * then. A failed read is not repeated, but if its node has gone, later ones go to the others until
 * that node serves again, as they would behind a load balancer. Shoppers also avoid a node that is
 * not ready.
 */
public final class Fleet implements Engine, AutoCloseable {
  private static final int SLOW_WRITE_SECONDS = 1;
  private static final int WRITE_PATIENCE_SECONDS = 60;
  private static final int ASK_TIMEOUT_SECONDS = 1;
  private static final int STATUS_TIMEOUT_MILLIS = 200;
  private static final int STATS_TIMEOUT_MILLIS = 900;
  private static final Executor AFTER_PAUSE =
      delayedExecutor(25, MILLISECONDS, Thread::startVirtualThread);

  private final Http http;
  private final Engine found;
  private final Balancer balancer;
  private final Set<Server> suspected = ConcurrentHashMap.newKeySet();
  private final Set<Server> gone = ConcurrentHashMap.newKeySet();
  private final Map<Server, CompletableFuture<Reply>> statuses = new ConcurrentHashMap<>();
  private CompletableFuture<Boolean> seeking = completedFuture(false);
  private volatile Engine writer;

  public Fleet(Http http, Engine found, Balancer.Rule rule) {
    this.http = http;
    this.found = found;
    this.writer = found;
    this.balancer = new Balancer(http, found.readers(), rule);
  }

  @Override
  public void close() {
    balancer.close();
  }

  @Override
  public Server forShopper(Server reader) {
    return balancer.choose(reader);
  }

  /** The node that was primary at the start. */
  @Override
  public Server primary() {
    return found.primary();
  }

  @Override
  public List<Server> replicas() {
    return found.replicas();
  }

  @Override
  public List<Server> readers() {
    return found.readers();
  }

  @Override
  public List<Place> places() {
    return found.places();
  }

  @Override
  public Schema inForce(Schema asked) {
    return found.inForce(asked);
  }

  @Override
  public boolean hasSnapshots() {
    return true;
  }

  @Override
  public int saturatingUpdates() {
    return found.saturatingUpdates();
  }

  @Override
  public CompletableFuture<Ack> write(List<Update> updates, String idempotencyKey) {
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(WRITE_PATIENCE_SECONDS);
    return attempt(updates, idempotencyKey, deadlineNanos)
        .thenCompose(
            ack ->
                ack.outcome() == Outcome.UNKNOWN
                    ? repeat(updates, idempotencyKey, deadlineNanos)
                    : completedFuture(ack));
  }

  @Override
  public CompletableFuture<Answer> read(Server server, Query query) {
    Server chosen = orStandIn(server);
    balancer.unanswered(chosen).incrementAndGet();
    return found
        .read(chosen, query)
        .thenApply(
            answer -> {
              balancer.unanswered(chosen).decrementAndGet();
              if (!answer.served() && suspected.add(chosen)) {
                Thread.startVirtualThread(() -> check(chosen));
              }
              return answer;
            });
  }

  @Override
  public Scan export(Server server, String request) throws IOException {
    return found.export(orStandIn(server), request);
  }

  /** A silent node must not leave a hole in the run's seconds, just when they matter most. */
  @Override
  public Stats stats(Server server) {
    if (gone.contains(server)) {
      return Stats.UNKNOWN;
    }
    return CompletableFuture.supplyAsync(() -> found.stats(server), Thread::startVirtualThread)
        .completeOnTimeout(Stats.UNKNOWN, STATS_TIMEOUT_MILLIS, MILLISECONDS)
        .join();
  }

  private CompletableFuture<Ack> attempt(List<Update> updates, String key, long deadlineNanos) {
    Engine asked = writer;
    return await(asked.write(updates, key), asked.primary(), deadlineNanos);
  }

  /** To send a batch again to a primary that is only slow would feed its backlog. */
  private CompletableFuture<Ack> await(
      CompletableFuture<Ack> answer, Server asked, long deadlineNanos) {
    var outcome = new CompletableFuture<Ack>();
    var _ = answer.thenAccept(outcome::complete);
    var _ =
        outcome
            .thenApply(_ -> true)
            .completeOnTimeout(false, SLOW_WRITE_SECONDS, SECONDS)
            .thenRun(() -> endIfReplaced(outcome, asked, deadlineNanos));
    return outcome;
  }

  private void endIfReplaced(CompletableFuture<Ack> outcome, Server asked, long deadlineNanos) {
    if (!writer.primary().equals(asked) || System.nanoTime() - deadlineNanos > 0) {
      outcome.complete(Ack.of(Outcome.UNKNOWN));
    } else if (!outcome.isDone()) {
      var _ = seekPrimary().thenRun(() -> endIfReplaced(outcome, asked, deadlineNanos));
    }
  }

  /** A refusal speaks only for its own try, so nothing but success ends this early. */
  private CompletableFuture<Ack> repeat(List<Update> updates, String key, long deadlineNanos) {
    if (System.nanoTime() - deadlineNanos > 0) {
      return completedFuture(Ack.of(Outcome.UNKNOWN));
    }
    return seekPrimary()
        .thenCompose(
            seen ->
                seen
                    ? attempt(updates, key, deadlineNanos)
                    : completedFuture(Ack.of(Outcome.UNKNOWN)))
        .thenCompose(
            ack -> ack.saved() ? completedFuture(ack) : repeat(updates, key, deadlineNanos));
  }

  /** Looks for the primary after a pause, once for all the writes that are waiting. */
  private synchronized CompletableFuture<Boolean> seekPrimary() {
    if (seeking.isDone()) {
      seeking = CompletableFuture.supplyAsync(this::lookForPrimary, AFTER_PAUSE);
    }
    return seeking;
  }

  /** A survey of the cluster would wait for the silent nodes, and so lengthen the gap it times. */
  private boolean lookForPrimary() {
    record Claim(Server node, JsonNode status) {}
    List<CompletableFuture<Claim>> asked =
        IntStream.range(0, servers().size())
            .filter(n -> places().isEmpty() || places().get(n).partition().isEmpty())
            .mapToObj(servers()::get)
            .map(node -> statusOf(node).thenApply(status -> new Claim(node, status)))
            .toList();
    Optional<Server> primary =
        asked.stream()
            .map(CompletableFuture::join)
            .filter(claim -> claim.status.path("role").asString("").equals("primary"))
            .max(Comparator.comparingLong(claim -> claim.status.path("epoch").asLong(0)))
            .map(Claim::node);
    primary
        .filter(node -> !node.equals(writer.primary()))
        .ifPresent(node -> writer = TesseraEngine.of(http, List.of(node), 1));
    return primary.isPresent();
  }

  /** An answer that comes too late for one call serves the next. */
  private CompletableFuture<JsonNode> statusOf(Server node) {
    CompletableFuture<Reply> asked =
        statuses.computeIfAbsent(
            node,
            _ ->
                http.send(node.http(), Request.get("/v1/status"))
                    .completeOnTimeout(Http.NO_ANSWER, 5L * ASK_TIMEOUT_SECONDS, SECONDS));
    return asked
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), STATUS_TIMEOUT_MILLIS, MILLISECONDS)
        .thenApply(
            reply -> {
              reply.ifPresent(_ -> statuses.remove(node, asked));
              return reply.filter(Reply::isOk).map(Reply::json).orElse(MissingNode.getInstance());
            });
  }

  private void check(Server node) {
    if (gone.contains(node)
        ? ask(node, "/health/ready").isOk()
        : ask(node, "/health/live").isOk()) {
      gone.remove(node);
      suspected.remove(node);
    } else {
      gone.add(node);
      delayedExecutor(1, SECONDS, Thread::startVirtualThread).execute(() -> check(node));
    }
  }

  private Server orStandIn(Server node) {
    if (!gone.contains(node)) {
      return node;
    }
    List<Server> others = readers().stream().filter(other -> !gone.contains(other)).toList();
    return others.isEmpty() ? node : others.get(ThreadLocalRandom.current().nextInt(others.size()));
  }

  private Reply ask(Server node, String path) {
    return http.send(node.http(), Request.get(path))
        .completeOnTimeout(Http.NO_ANSWER, ASK_TIMEOUT_SECONDS, SECONDS)
        .join();
  }
}

package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.index.Refusal.Code.LAGGING;
import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.TOO_STALE;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.server.http.ResponseStream;
import tessera.store.id.Token;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.node.ObjectNode;

/**
 * One read on its way through a node of the {@link PreviousRelease}, on a thread of its own. It
 * goes on to another node if that one fails, falls silent or cannot serve, until it has begun to
 * answer.
 */
final class PassedRead {
  private static final String LINES = "application/x-ndjson";
  private static final int MOST_TRIES = 3;
  private static final int PIECE_BYTES = 64 << 10;
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(100);

  /** For this node to reach the snapshot of an answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Service service;
  private final PreviousRelease release;
  private final Exchange exchange;
  private final boolean namesItsSnapshot;
  private final Function<String, HttpRequest> requestTo;

  PassedRead(
      Service service,
      PreviousRelease release,
      Exchange exchange,
      boolean namesItsSnapshot,
      Function<String, HttpRequest> requestTo) {
    this.service = service;
    this.release = release;
    this.exchange = exchange;
    this.namesItsSnapshot = namesItsSnapshot;
    this.requestTo = requestTo;
  }

  /** Blocks until the exchange is answered. */
  void run() {
    List<String> tried = new ArrayList<>();
    Problem last = Problem.of(LAGGING, "no node of the previous release is left to answer");
    try {
      while (tried.size() < MOST_TRIES && !exchange.isAbandoned()) {
        Optional<String> node = release.nodes().choose(tried, ThreadLocalRandom.current());
        if (node.isEmpty()) {
          break;
        }
        tried.add(node.get());
        Optional<Problem> failure = answerFrom(node.get());
        if (failure.isEmpty()) {
          return;
        }
        last = failure.get();
      }
    } catch (RejectedExecutionException stopped) {
      return;
    } catch (InterruptedException | RuntimeException failure) {
      last = Problem.of(failure);
    }
    exchange.refuse(exchange.isAbandoned() ? PinnedRead.ABANDONED : last);
  }

  /** Answers the exchange, or says why another node should be tried. */
  private Optional<Problem> answerFrom(String node) throws InterruptedException {
    var sent =
        release.http().sendAsync(requestTo.apply(node), HttpResponse.BodyHandlers.ofInputStream());
    Future<?> watch = exchange.repeat(WATCH_INTERVAL, () -> endIfHopeless(node, sent));
    try (InputStream body = sent.get().body()) {
      if (sent.get().headers().firstValue("content-type").orElse("").equals(LINES)) {
        stream(node, new BufferedInputStream(body));
        return Optional.empty();
      }
      return relay(sent.get().statusCode(), body.readAllBytes());
    } catch (IOException | ExecutionException | CancellationException | JacksonException failure) {
      return Optional.of(brokenOff(node, failure));
    } finally {
      watch.cancel(false);
    }
  }

  private void endIfHopeless(String node, CompletableFuture<HttpResponse<InputStream>> sent) {
    if ((exchange.isAbandoned() || !release.nodes().has(node)) && !sent.cancel(true)) {
      var _ = sent.thenAccept(PassedRead::close);
    }
  }

  private static void close(HttpResponse<InputStream> response) {
    try {
      response.body().close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Problem brokenOff(String node, Exception failure) {
    return Problem.of(
        LAGGING,
        "%s, which answers for this node during the upgrade, has failed: %s"
            .formatted(node, failure.getCause() == null ? failure : failure.getCause()));
  }

  private Optional<Problem> relay(int status, byte[] body) {
    awaitSnapshotOf(body);
    if (status == 200) {
      exchange.reserveAnswer(body.length);
      exchange.respond(Response.json(body, body.length));
      return Optional.empty();
    }
    ObjectNode json = Json.MAPPER.readTree(body).asObject();
    var problem =
        new Problem(
            status,
            json.required("code").stringValue(),
            json.required("detail").stringValue(),
            json.required("retryable").booleanValue());
    // Overload is no reason to load another node, and a named snapshot has had its time to come.
    boolean isClientsAffair =
        problem.code().equals(OVERLOADED.wireName())
            || (namesItsSnapshot && problem.code().equals(TOO_STALE.wireName()));
    if (problem.retryable() && !isClientsAffair) {
      return Optional.of(Problem.of(LAGGING, problem.detail()));
    }
    exchange.respond(problem.toResponse(json));
    return Optional.empty();
  }

  /** Throws a refusal unless this node has the snapshot that the JSON names, if it names one. */
  private void awaitSnapshotOf(byte[] json) {
    try (JsonParser members = Json.MAPPER.createParser(json)) {
      members.nextToken();
      for (String name = members.nextName(); name != null; name = members.nextName()) {
        members.nextToken();
        if (name.equals("token")) {
          await(Token.parse(members.getString()));
          return;
        }
        members.skipChildren();
      }
    }
  }

  private void await(Token snapshot) {
    try {
      service
          .read(new ReadConsistency(List.of(snapshot), OptionalLong.empty(), false, PATIENCE))
          .join()
          .close();
    } catch (CompletionException | Refusal behind) {
      throw LAGGING.because("this node trails the one that answers for it during the upgrade");
    }
  }

  /** Throws only before it has begun to answer. */
  private void stream(String node, InputStream lines) throws IOException, InterruptedException {
    byte[] opening = firstLineOf(lines);
    awaitSnapshotOf(opening);
    var changes = new Semaphore(0);
    ResponseStream out = onLoop(() -> exchange.stream(LINES, changes::release));
    Runnable ending = out::finish;
    try {
      send(opening, opening.length, out, changes);
      byte[] piece = new byte[PIECE_BYTES];
      for (int length; (length = lines.read(piece)) >= 0; ) {
        send(piece, length, out, changes);
      }
    } catch (IOException failure) {
      ending =
          () -> out.cut(exchange.isAbandoned() ? PinnedRead.ABANDONED : brokenOff(node, failure));
    }
    var _ = exchange.onLoop(ending);
  }

  private static byte[] firstLineOf(InputStream lines) throws IOException {
    var line = new ByteArrayOutputStream();
    for (int next = 0; next != '\n'; line.write(next)) {
      next = lines.read();
      if (next < 0) {
        throw new IOException("an export has no first line");
      }
    }
    return line.toByteArray();
  }

  /** Returns once the client has room for more. */
  private void send(byte[] bytes, int length, ResponseStream out, Semaphore changes)
      throws IOException, InterruptedException {
    changes.drainPermits();
    boolean hasRoom =
        onLoop(
            () -> {
              out.send(bytes, length);
              return out.hasRoom();
            });
    while (!hasRoom) {
      if (exchange.isAbandoned()) {
        throw new IOException("the client has left");
      }
      var _ = changes.tryAcquire(WATCH_INTERVAL.toMillis(), MILLISECONDS);
      hasRoom = onLoop(out::hasRoom);
    }
  }

  private <T> T onLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(
            task,
            step -> {
              if (!exchange.onLoop(step)) {
                throw new RejectedExecutionException();
              }
            })
        .join();
  }
}

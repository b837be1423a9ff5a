package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.index.Refusal.Code.LAGGING;
import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.TOO_STALE;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import tessera.index.Json;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.server.http.ResponseStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.node.ObjectNode;

/**
 * One read on its way through the {@link ReadProxy} to another node, on a thread of its own. It
 * goes on to another node if that one fails, falls silent or cannot serve, until it has begun to
 * answer.
 */
final class PassedRead {
  private static final String LINES = "application/x-ndjson";
  private static final int MOST_TRIES = 3;
  private static final int PIECE_BYTES = 64 << 10;
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(100);

  private static final Problem BEHIND =
      Problem.of(LAGGING, "the nodes that answer for this one are behind what it has shown");

  private final ReadOrder order;
  private final ReadProxy proxy;
  private final Exchange exchange;
  private final boolean namesItsSnapshot;
  private final Function<String, HttpRequest> requestTo;

  PassedRead(
      ReadOrder order,
      ReadProxy proxy,
      Exchange exchange,
      boolean namesItsSnapshot,
      Function<String, HttpRequest> requestTo) {
    this.order = order;
    this.proxy = proxy;
    this.exchange = exchange;
    this.namesItsSnapshot = namesItsSnapshot;
    this.requestTo = requestTo;
  }

  /** Blocks until the exchange is answered. */
  void run() {
    List<String> tried = new ArrayList<>();
    Problem last = Problem.of(LAGGING, "no node is left to answer for this one");
    try {
      while (tried.size() < MOST_TRIES && !exchange.isAbandoned()) {
        Optional<String> node = proxy.nodes().choose(tried, ThreadLocalRandom.current());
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
        proxy.http().sendAsync(requestTo.apply(node), HttpResponse.BodyHandlers.ofInputStream());
    Future<?> watch = exchange.repeat(WATCH_INTERVAL, () -> endIfHopeless(node, sent));
    try (InputStream body = sent.get().body()) {
      if (sent.get().headers().firstValue("content-type").orElse("").equals(LINES)) {
        var lines = new BufferedInputStream(body);
        byte[] opening = firstLineOf(lines);
        if (!isInOrder(opening)) {
          return Optional.of(BEHIND);
        }
        stream(node, opening, lines);
        return Optional.empty();
      }
      try (HeapPool.Account heap = HeapPool.OF_THIS_JVM.open()) {
        return relay(sent.get().statusCode(), whole(sent.get().headers(), body, heap));
      }
    } catch (IOException | ExecutionException | CancellationException | JacksonException failure) {
      return Optional.of(brokenOff(node, failure));
    } finally {
      watch.cancel(false);
    }
  }

  /** Takes the room first, and throws {@code overloaded} if there is none. */
  private byte[] whole(HttpHeaders headers, InputStream body, HeapPool.Account heap)
      throws IOException {
    long length = headers.firstValueAsLong("content-length").orElse(Long.MAX_VALUE);
    if (length > HeapBudget.LARGEST_ANSWER_BYTES) {
      throw new IOException("its answer gives no length that an answer can have");
    }
    exchange.reserveAnswer((int) length);
    heap.cover(length);
    byte[] bytes = new byte[(int) length];
    new DataInputStream(body).readFully(bytes);
    return bytes;
  }

  private void endIfHopeless(String node, CompletableFuture<HttpResponse<InputStream>> sent) {
    if ((exchange.isAbandoned() || !proxy.nodes().has(node)) && !sent.cancel(true)) {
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
        "%s, which answers for this node, has failed: %s"
            .formatted(node, failure.getCause() == null ? failure : failure.getCause()));
  }

  private Optional<Problem> relay(int status, byte[] body) {
    if (!isInOrder(body)) {
      return Optional.of(BEHIND);
    }
    if (status == 200) {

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
    if ((problem.retryable() && !isClientsAffair) || order.excuses(problem.code())) {
      return Optional.of(Problem.of(LAGGING, problem.detail()));
    }
    exchange.respond(problem.toResponse(json));
    return Optional.empty();
  }

  /** Whether the snapshot that the JSON names, if it names one, may be shown. */
  private boolean isInOrder(byte[] json) {
    try (JsonParser members = Json.MAPPER.createParser(json)) {
      members.nextToken();
      for (String name = members.nextName(); name != null; name = members.nextName()) {
        members.nextToken();
        if (name.equals("token")) {
          return order.admits(ExportToken.parse(members.getString()).snapshot());
        }
        members.skipChildren();
      }
    }
    return true;
  }

  private void stream(String node, byte[] opening, InputStream lines) throws InterruptedException {
    exchange.reserveAnswer(0); // An earlier node's answer may have been passed over.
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

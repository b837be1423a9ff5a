package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.cluster.api.IoTotals;
import tessera.index.Json;
import tessera.index.memory.HeapBudget;
import tessera.server.http.HttpLimits;
import tessera.server.read.HeavyWorkLimiter;
import tessera.server.read.ReadLimits;
import tessera.server.read.SearchMemory;
import tessera.store.write.WriteOutcome;
import tools.jackson.databind.JsonNode;

/**
 * A real server on a fake service. Every test ends by showing that it left no snapshot pinned, and
 * nothing else taken.
 */
@Timeout(120)
abstract class ServerFixture {
  final FakeService service = new FakeService();
  SearchMemory searchMemory = new SearchMemory(HeapBudget.OF_THIS_JVM);
  int heavyCores = Runtime.getRuntime().availableProcessors();
  HttpServer server;
  NodeClient client;

  @BeforeEach
  void start() throws IOException {
    start(HttpLimits.DEFAULT, ReadLimits.DEFAULT);
  }

  private void start(HttpLimits http, ReadLimits reads) throws IOException {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    start(ListenerSettings.open(anyPort), http, reads);
  }

  private void start(ListenerSettings listenerSettings, HttpLimits http, ReadLimits reads)
      throws IOException {
    server =
        new HttpServer(
            listenerSettings,
            service,
            () -> new IoTotals(300, 40),
            http,
            reads,
            new HeavyWorkLimiter(heavyCores, System.nanoTime()),
            searchMemory);
    client = new NodeClient("127.0.0.1:" + server.address().getPort());
  }

  void restart(HttpLimits http, ReadLimits reads) throws IOException {
    stop();
    start(http, reads);
  }

  void restart(ListenerSettings listenerSettings) throws IOException {
    stop();
    start(listenerSettings, HttpLimits.DEFAULT, ReadLimits.DEFAULT);
  }

  @AfterEach
  void stop() {
    try {
      awaitNoPins();
      client.close();
      awaitNothingHeld();
    } finally {
      client.close();
      server.close();
    }
  }

  /** Commits listings whose rank order is {@link #ids}. */
  void stock(int count, int paddingBytes) {
    var batch = new StringBuilder();
    for (int n = 0; n < count; n++) {
      batch.append(
          """
          {"put":{"id":"k%d","title":"red kettle","brand":"Acme","popularity":%d,"note":"%s"}}
          """
              .formatted(n, -n, "x".repeat(paddingBytes)));
    }
    assertThat(service.commit(batch.toString())).isInstanceOf(WriteOutcome.Saved.class);
  }

  static List<String> ids(int from, int to) {
    return IntStream.range(from, to).mapToObj(n -> "k" + n).toList();
  }

  Wire connect() throws IOException {
    return new Wire(server.address());
  }

  Wire.Answer exchange(String line, String body, String... headers) throws IOException {
    try (Wire wire = connect()) {
      return wire.send(Wire.request(line, body, headers)).answer();
    }
  }

  Reply call(String line, String body, String... headers) throws IOException {
    return exchange(line, body, headers).reply();
  }

  void awaitNoPins() {
    await("every pin to be released", service.pins::isEmpty);
  }

  private void awaitNothingHeld() {
    for (String what : server.held().keySet()) {
      await("all " + what + " to be given back", () -> server.held().get(what) == 0);
    }
  }

  static void await(String what, BooleanSupplier condition) {
    long dueNanos = System.nanoTime() + Duration.ofSeconds(20).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - dueNanos).as("waiting for " + what).isNegative();
      pause(Duration.ofMillis(2));
    }
  }

  static void pause(Duration duration) {
    long dueNanos = System.nanoTime() + duration.toNanos();
    while (dueNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
  }

  static JsonNode json(String text) {
    return Json.MAPPER.readTree(text);
  }

  static JsonNode ok(Reply reply) {
    assertThat(reply.status()).as(reply::toString).isEqualTo(200);
    return reply.json();
  }

  static void assertProblem(Reply reply, int status, String code, String detailPart) {
    assertThat(reply.status() + " " + reply.code()).as(reply::text).isEqualTo(status + " " + code);
    assertThat(reply.json().get("status").intValue()).isEqualTo(status);
    assertThat(reply.detail()).contains(detailPart);
  }

  static void assertInvalid(Reply reply, String detailPart) {
    assertProblem(reply, 400, "invalid_request", detailPart);
  }
}

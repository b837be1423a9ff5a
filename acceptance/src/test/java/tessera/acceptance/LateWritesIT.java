package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.acceptance.Proxy.Kind;
import tessera.bench.cluster.LocalProcess;
import tessera.client.NodeClient;
import tessera.client.OutcomeUnknownException;
import tessera.client.Tessera;

/** A write lies in a stopped node or proxy while a newer one is acknowledged. */
@Timeout(300)
class LateWritesIT {
  /**
   * An HAProxy that hands one write to the test, and lists no node by which a client could go round
   * it.
   */
  private static final String DELAYING =
      """
      listen shop
        mode http
        bind 127.0.0.1:PORT
        timeout connect 10s
        timeout client 60s
        timeout server 60s
        option http-buffer-request
        http-request return content-type application/json string '{"cluster_id":"CLUSTER","nodes":[]}' if { path /v1/cluster }
        use_backend slow if { req.body -m sub stale }
        server node NODE
      backend slow
        mode http
        timeout connect 10s
        timeout server 60s
        server held 127.0.0.1:HELD
      """;

  @TempDir static Path data;
  private static Testbed bed;
  private static LocalProcess replica;
  private static NodeClient primary;

  @TempDir Path directory;
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void start() throws Exception {
    bed = new Testbed(data, 4, Testbed.limits(15, 300, 0));
    bed.rewrite(1);
    replica = bed.cluster.node(bed.replicas().getLast());
    replica.stop();
    replica.start(List.of("env", "_JAVA_OPTIONS=-Xms256m -Xmx2g -XX:ActiveProcessorCount=2"));
    bed.newestSnapshot(replica.name());
    primary = new NodeClient(bed.cluster.node(bed.primary()).address().http());
  }

  @AfterAll
  static void stop() {
    primary.close();
    bed.close();
  }

  @AfterEach
  void closeSockets() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    bed.newestSnapshot(replica.address().name());
  }

  @Test
  void putsOnThousandsOfConnectionsDoNotOutliveAPause() throws Exception {
    int port = URI.create("//" + replica.address().http()).getPort();
    while (sockets.size() < 6000) {
      connect(port);
    }
    replica.pause();
    try {
      for (Socket socket : sockets) {
        send(socket, "POST /v1/writes", "Accept: */*", put("many", "stale"));
      }
      Thread.sleep(2000);
      assertThat(primary.write(put("many", "newer")).status()).isEqualTo(200);
    } finally {
      replica.resume();
    }
    for (Socket socket : sockets) {
      assertThat(readPiece(socket)).contains("stood still");
    }
    assertThat(titleOf("many")).isEqualTo("newer");
  }

  /** With its defaults HAProxy hides that the client has left, and the node sees no pause. */
  @ParameterizedTest
  @CsvSource({"false, false, 700", "false, true, 700", "true, false, 2500", "true, true, 2500"})
  void aSettledRequestThatHaproxyDeliversLateUndoesNothing(
      boolean stopsProxy, boolean isChange, int millis) throws Exception {
    String key = UUID.randomUUID().toString();
    try (Proxy proxy = haproxy()) {
      Socket client = connect(proxy.port());
      long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
      if (stopsProxy) {
        proxy.signal("STOP");
      } else {
        replica.pause();
      }
      try {
        send(
            client,
            isChange ? "PUT /v1/config/synonyms" : "POST /v1/writes",
            "Idempotency-Key: " + key,
            isChange ? synonyms("stale") : put(key, "stale"));
        Thread.sleep(250);
        client.close();
        assertThat(primary.settle(key).code()).isEqualTo("settled");
        var newer =
            isChange ? primary.setSynonyms(synonyms("newer")) : primary.write(put(key, "newer"));
        assertThat(newer.status()).isEqualTo(200);
        TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
      } finally {
        proxy.signal("CONT");
        replica.resume();
      }
      Thread.sleep(1000);
    }
    assertThat(isChange ? primary.synonyms().text() : titleOf(key)).contains("newer");
  }

  @Test
  void theJavaClientsInterruptedWriteDoesNotLandAfterItsNext() throws Exception {
    String config =
        DELAYING.replace("CLUSTER", primary.status().json().path("cluster_id").asString());
    try (var held = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
        var proxy =
            new Proxy(
                Kind.HAPROXY,
                config.replace("HELD", "" + held.getLocalPort()),
                directory,
                replica.address().http());
        Tessera tessera = Tessera.builder("127.0.0.1:" + proxy.port()).connect()) {
      var stale =
          new FutureTask<>(
              () ->
                  catchThrowableOfType(
                      OutcomeUnknownException.class,
                      () -> tessera.put(Map.of("id", "mine", "title", "stale"))));
      Thread seller = Thread.startVirtualThread(stale);
      Socket fromProxy = held.accept();
      sockets.add(fromProxy);
      String request = "";
      while (!request.endsWith("}\n")) {
        request += readPiece(fromProxy);
      }
      seller.interrupt();
      OutcomeUnknownException unknown = stale.get();
      tessera.put(Map.of("id", "mine", "title", "newer"));
      Socket late = connect(URI.create("//" + replica.address().http()).getPort());
      late.getOutputStream().write(request.getBytes(UTF_8));

      assertThat(readPiece(late)).startsWith("HTTP/1.1 409");

      assertThat(titleOf("mine")).isEqualTo("newer");
      assertThat(tessera.settle(unknown.idempotencyKey())).isEmpty();
    }
  }

  private Proxy haproxy() throws IOException, InterruptedException {
    return new Proxy(Kind.HAPROXY, directory, replica.address().http());
  }

  /** The connection has carried a request, as one of a pool would have. */
  private Socket connect(int port) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    socket.setSoTimeout((int) PATIENCE.toMillis());
    send(socket, "GET /health/live", "Accept: */*", "");
    assertThat(readPiece(socket)).startsWith("HTTP/1.1 200");
    return socket;
  }

  private static void send(Socket socket, String line, String header, String body)
      throws IOException {
    String head =
        String.join(
            "\r\n",
            line + " HTTP/1.1",
            "Host: localhost",
            header,
            "Content-Length: " + body.length());
    socket.getOutputStream().write((head + "\r\n\r\n" + body).getBytes(UTF_8));
  }

  /** A short message comes in one piece. */
  private static String readPiece(Socket socket) throws IOException {
    byte[] bytes = new byte[8192];
    return new String(bytes, 0, socket.getInputStream().read(bytes), UTF_8);
  }

  private static String titleOf(String id) throws IOException {
    return primary
        .get(id, Map.of("fresh", true, "wait_ms", 10_000))
        .json()
        .at("/listing/title")
        .asString("");
  }

  private static String put(String id, String title) {
    return "{\"put\":{\"id\":\"%s\",\"title\":\"%s\"}}".formatted(id, title);
  }

  private static String synonyms(String word) {
    return "{\"synonyms\":[{\"words\":[\"kettle\",\"%s\"]}]}".formatted(word);
  }
}

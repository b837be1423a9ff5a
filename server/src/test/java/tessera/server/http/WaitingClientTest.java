package tessera.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Caller;
import tessera.cluster.net.Encryption;
import tessera.cluster.secrets.Certificates;
import tessera.index.Json;

@Timeout(60)
class WaitingClientTest {
  private static final String WAITING = "waiting";

  /** More than one poll of the JDK's selector reports. */
  private static final int MANY = 2500;

  private record Change(Exchange exchange, Caller caller, CompletableFuture<String> atOnce) {}

  private final AtomicLong clock = new AtomicLong();
  private final BlockingQueue<Change> changes = new LinkedBlockingQueue<>();
  private final Semaphore stuck = new Semaphore(0);
  private final Semaphore unstuck = new Semaphore(0);
  private final List<Socket> many = new ArrayList<>();
  private HttpListener listener;

  @BeforeEach
  void listen() throws IOException {
    listen(Encryption.NONE);
  }

  private void listen(Encryption encryption) throws IOException {
    Application application =
        new Application() {
          @Override
          public Endpoint endpointFor(String method, String path) {
            return new Endpoint(
                path,
                _ -> null,
                100,
                path.equals("/stick") ? each -> stick(each) : each -> take(each));
          }

          @Override
          public void answered(String route, String code, long elapsedNanos) {}
        };
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    listener =
        new HttpListener(anyPort, encryption, application, HttpLimits.DEFAULT, 1, clock::get);
  }

  @AfterEach
  void close() throws IOException {
    unstuck.release();
    listener.close();
    for (Socket client : many) {
      client.close();
    }
  }

  @Test
  void aClientIsConfirmedUntilItLeaves() throws Exception {
    Change change;
    try (Socket client = connect()) {
      send(client, "/change", "");
      change = changes.take();
      assertThat(change.atOnce().get()).isEqualTo(WAITING);
    }
    assertThat(verdictOn(change.caller()).get()).contains("has left");
  }

  @Test
  void aRequestWhoseClientLeftBeforeItWasReadIsRefused() throws Exception {
    try (Socket client = connect()) {
      standStill(client);
      send(client, "/change", "");
      client.shutdownOutput();
      unstuck.release();
      assertThat(changes.take().atOnce().get()).contains("has left");
    }
  }

  @Test
  void requestsThatWaitedOutAPauseAreRefusedThoughTheirConnectionLives() throws Exception {
    try (Socket proxy = connect()) {
      standStill(proxy);
      send(proxy, "/change", "");
      send(proxy, "/change", "");
      clock.addAndGet(SECONDS.toNanos(2));
      unstuck.release();
      for (int i = 0; i < 2; i++) {
        Change change = changes.take();
        assertThat(change.atOnce().get()).contains("stood still");
        Thread.sleep(PauseDetector.PERIOD.multipliedBy(4));
        answer(change.exchange());
      }
      assertServedAgain(proxy);
    }
  }

  /** With a flood behind the request, the connection's end never leaves the client's machine. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientThatHasSentAheadIsSeenToLeave(boolean floods) throws Exception {
    Change change;
    try (Socket client = connect()) {
      client.getOutputStream().write("POST /change HTTP/1.1\r\n\r\n".repeat(2).getBytes(UTF_8));
      change = changes.take();
      assertThat(change.atOnce().get()).isEqualTo(WAITING);
      // With anything unread, its close would be a reset.
      client.getInputStream().skipNBytes(client.getInputStream().available());
      client.getChannel().configureBlocking(false);
      for (int taken = floods ? 1 : 0; taken > 0; ) {
        taken = client.getChannel().write(ByteBuffer.allocate(1 << 20));
      }
    }
    assertThat(verdictOn(change.caller()).get()).contains("has left");
  }

  @Test
  void aClientThatHasSentAheadAndWaitsGetsWholeAnswers() throws Exception {
    try (Socket client = connect()) {
      for (int i = 0; i < 3; i++) {
        send(client, "/change", "");
      }
      for (int i = 0; i < 3; i++) {
        Change change = changes.take();
        assertThat(change.atOnce().get()).isEqualTo(WAITING);
        assertThat(verdictOn(change.caller()).get()).isEqualTo(WAITING);
        answer(change.exchange());
        assertThat(readAnswer(client)).startsWith("HTTP/1.1 200 OK\r\n");
        var _ = verdictOn(change.caller()).get();
      }
    }
  }

  @Test
  void aPipelineThatNeverRunsEmptyOutlivesAPause() throws Exception {
    try (Socket client = connect()) {
      standStill(client);
      send(client, "/change", "");
      send(client, "/change", "");
      clock.addAndGet(SECONDS.toNanos(2));
      unstuck.release();
      String verdict = "";
      for (int i = 0; i < 20; i++) {
        send(client, "/change", "");
        Change change = changes.take();
        verdict = change.atOnce().get();
        clock.addAndGet(PauseDetector.PERIOD.toNanos());
        answer(change.exchange());
      }
      assertThat(verdict).isEqualTo(WAITING);
    }
  }

  @Test
  void aPauseIsNoticedOnMoreSocketsThanOnePollReports() throws Exception {
    List<Socket> clients = connectMany();
    standStill(clients.getLast());
    for (Socket client : clients) {
      send(client, "/change", "");
    }
    pause();
    unstuck.release();
    for (Socket _ : clients) {
      assertThat(changes.take().atOnce().get()).contains("stood still");
    }
  }

  @Test
  void leavingIsNoticedOnMoreSocketsThanOnePollReports() throws Exception {
    List<Socket> clients = connectMany();
    Socket last = clients.removeLast();
    List<Change> held = new ArrayList<>();
    for (Socket client : clients) {
      send(client, "/change", "");
      held.add(changes.take());
    }
    standStill(last);
    for (Socket client : clients) {
      client.close();
    }
    var verdicts = held.stream().map(change -> verdictOn(change.caller())).toList();
    unstuck.release();
    assertThat(verdicts).allMatch(verdict -> verdict.join().contains("has left"));
  }

  @Test
  void aRequestWhoseHeadStraddlesAPauseIsRefused() throws Exception {
    try (Socket client = connect()) {
      client.getOutputStream().write("POST /change HTTP/1.1\r\n".getBytes(UTF_8));
      pause();
      client.getOutputStream().write("\r\n".getBytes(UTF_8));
      assertThat(changes.take().atOnce().get()).contains("stood still");
    }
  }

  /** A proxy holds its request until the handshake ends. */
  @Test
  void aRequestWhoseHandshakeStraddlesAPauseIsRefused() throws Exception {
    listener.close();
    var own = Certificates.issue(Certificates.newAuthority(), List.of("127.0.0.1"));
    var shown = SslContextBuilder.forServer(own.key(), own.certificate()).build();
    listen(new Https(shown, shown));
    var trusting =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(own.certificate())
                .build();
    try (var proxy =
        (SSLSocket)
            trusting.context().getSocketFactory().createSocket(connect(), "127.0.0.1", 0, true)) {
      proxy.startHandshake();
      pause();
      send(proxy, "/change", "");
      Change change = changes.take();
      assertThat(change.atOnce().get()).contains("stood still");
      answer(change.exchange());
      readAnswer(proxy);

      pause();
      send(proxy, "/change", "");
      assertThat(changes.take().atOnce().get()).isEqualTo(WAITING);
    }
  }

  @Test
  void allThatWasSentAheadInAPauseIsRefusedHoweverLongItsTurnTakes() throws Exception {
    try (Socket client = connect()) {
      standStill(client);
      for (int i = 0; i < 20; i++) {
        send(client, "/change", "");
      }
      pause();
      unstuck.release();
      for (int i = 0; i < 20; i++) {
        Change change = changes.take();
        assertThat(change.atOnce().get()).contains("stood still");
        clock.addAndGet(PauseDetector.PERIOD.toNanos());
        answer(change.exchange());
      }
      send(client, "/change", "");
      assertThat(changes.take().atOnce().get()).isEqualTo(WAITING);
    }
  }

  @Test
  void aPauseEndsTheRequestsInHandAndSparesLaterOnes() throws Exception {
    try (Socket before = connect()) {
      send(before, "/change", "");
      Change change = changes.take();
      assertThat(change.atOnce().get()).isEqualTo(WAITING);
      clock.addAndGet(SECONDS.toNanos(2));

      assertThat(verdictOn(change.caller()).get()).contains("stood still");
      try (Socket after = connect()) {
        assertServedAgain(after);
      }
    }
  }

  @Test
  void aRequestPastItsDeadlineIsRefusedWithTheTime() throws Exception {
    try (Socket client = connect()) {
      send(client, "/change", "Tessera-Deadline: 1000\r\nConnection: close\r\n");
      assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 503")
          .contains("Tessera-Deadline", "\"now_ms\":");
    }
    assertThat(changes).isEmpty();
  }

  @Test
  void aDeadlineCountsOnlyByTheClockThatItNames() throws Exception {
    String refusal = answerTo("Tessera-Clock-Deadline: other=" + Long.MAX_VALUE);
    assertThat(refusal).startsWith("HTTP/1.1 503").contains("\"now_ms\":");
    Matcher reading = Pattern.compile("Tessera-Clock: (\\w+)=0\r").matcher(refusal);
    assertThat(reading.find()).isTrue();
    String deadline = "Tessera-Clock-Deadline: other=0, " + reading.group(1) + "=500";
    try (Socket client = connect()) {
      send(client, "/change", deadline + "\r\n");
      Change change = changes.take();
      assertThat(change.atOnce().get()).isEqualTo(WAITING);
      clock.set(MILLISECONDS.toNanos(501));
      assertThat(verdictOn(change.caller()).get()).contains("past its Tessera-Clock-Deadline");
    }
    assertThat(answerTo(deadline)).startsWith("HTTP/1.1 503").contains(reading.group(1) + "=501");
    assertThat(changes).isEmpty();
  }

  private String answerTo(String header) throws IOException {
    try (Socket client = connect()) {
      send(client, "/change", header + "\r\nConnection: close\r\n");
      return new String(client.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private void assertServedAgain(Socket client) throws Exception {
    for (String verdict = ""; !verdict.equals(WAITING); Thread.sleep(PauseDetector.PERIOD)) {
      send(client, "/change", "");
      Change change = changes.take();
      verdict = change.atOnce().get();
      answer(change.exchange());
    }
  }

  private List<Socket> connectMany() throws IOException {
    for (int i = 0; i < MANY; i++) {
      many.add(connect());
    }
    return new ArrayList<>(many);
  }

  /** Moves the clock, and leaves the listener time to notice. */
  private void pause() throws InterruptedException {
    clock.addAndGet(SECONDS.toNanos(2));
    Thread.sleep(PauseDetector.PERIOD.multipliedBy(10));
  }

  /** Stops the connection's loop, until it is unstuck. */
  private void standStill(Socket client) throws Exception {
    send(client, "/stick", "");
    stuck.acquire();
  }

  private void stick(Exchange exchange) {
    answer(exchange);
    exchange.onLoop(
        () -> {
          stuck.release();
          unstuck.acquireUninterruptibly();
        });
  }

  private void take(Exchange exchange) {
    exchange.change(
        Duration.ZERO, caller -> changes.add(new Change(exchange, caller, verdictOn(caller))));
  }

  private static CompletableFuture<String> verdictOn(Caller caller) {
    var verdict = new CompletableFuture<String>();
    caller.confirm(() -> verdict.complete(WAITING), refusal -> verdict.complete(refusal.detail()));
    return verdict;
  }

  private static void answer(Exchange exchange) {
    exchange.respond(Response.json(Json.MAPPER.createObjectNode()));
  }

  private static String readAnswer(Socket client) throws IOException {
    var answer = new StringBuilder();
    while (answer.indexOf("{}") < 0) {
      answer.append((char) client.getInputStream().readNBytes(1)[0]);
    }
    return answer.toString();
  }

  private Socket connect() throws IOException {
    Socket socket = SocketChannel.open(listener.address()).socket();
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static void send(Socket client, String path, String headers) throws IOException {
    String request = "POST " + path + " HTTP/1.1\r\nHost: a\r\n" + headers + "\r\n";
    client.getOutputStream().write(request.getBytes(UTF_8));
  }
}

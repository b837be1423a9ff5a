package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.store.write.WriteOutcome;

/** Requests that are valid HTTP, but that few clients send. */
class OddClientsTest extends ServerFixture {
  @Test
  void theHeadersOfAnOldWebSocketHandshakeGiveARequestNoBody() throws IOException {
    String odd =
        Wire.request("GET /v1/search", "", "Sec-WebSocket-Key1: a", "Sec-WebSocket-Key2: b");
    try (Wire wire = connect().send(odd + Wire.request("GET /v1/search", ""))) {
      ok(wire.reply());
      ok(wire.reply());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GET /, 403",
    "GET /openapi.yaml, 403",
    "GET /health/live, 200",
    "GET /health/ready, 200",
    "OPTIONS /, 200"
  })
  void onlyHealthChecksMayNameAForeignHost(String line, int status) throws IOException {
    try (Wire wire = connect().send(line + " HTTP/1.1\r\nHost: shop.example\r\n\r\n")) {
      assertThat(wire.head().status()).isEqualTo(status);
    }
  }

  @Test
  void aWriterThatShutsItsSendingSideLearnsTheOutcome() throws IOException {
    var outcome = new CompletableFuture<WriteOutcome>();
    service.onWrite = (_, _) -> outcome;
    try (var socket = new Socket(server.address().getAddress(), server.address().getPort())) {
      String put = Wire.request("PUT /v1/listings?id=a&version=1", "{}");
      socket.getOutputStream().write(put.getBytes(StandardCharsets.UTF_8));
      await("the write to be under way", () -> outcome.getNumberOfDependents() > 0);
      socket.shutdownOutput();
      pause(Duration.ofMillis(200));
      outcome.complete(service.commit("{\"put\":{\"id\":\"a\"}}"));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .startsWith("HTTP/1.1 200");
    }
  }
}

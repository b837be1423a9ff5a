package tessera.bench.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.bench.cluster.Security;
import tessera.client.Reply;

class HttpTest {
  @Test
  void aBacklogWaitsForTheConnectionsThatThereAre() throws IOException {
    Set<InetSocketAddress> clients = ConcurrentHashMap.newKeySet();
    var allSent = new CompletableFuture<Boolean>();
    var server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_000);
    server.createContext(
        "/",
        exchange -> {
          allSent.join();
          clients.add(exchange.getRemoteAddress());
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    try (var http = new Http(Security.NONE, 70)) {
      String address = "localhost:" + server.getAddress().getPort();
      var replies = Stream.generate(() -> http.send(address, Request.get("/"))).limit(500).toList();
      allSent.complete(true);
      assertThat(replies).map(CompletableFuture::join).allMatch(Reply::isOk);
      assertThat(clients).hasSize(70);
    } finally {
      server.stop(0);
    }
  }
}

package tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import tessera.cluster.net.Address;

class SchemaChangeTest {
  private static final String BEFORE_BOTH = "{\"schema\":{\"places\":2},\"schema_since\":0}";
  private static final String BETWEEN =
      "{\"schema\":{\"places\":3},\"schema_since\":5,"
          + "\"reindex\":{\"schema\":{\"places\":2},\"listings\":9,\"listings_left\":4}}";
  private static final String AFTER_BOTH = "{\"schema\":{\"places\":2},\"schema_since\":6}";

  @Test
  void anEarlierSchemaOnANodeThatLagsIsNotTakenForTheOneAskedFor()
      throws IOException, InterruptedException {
    Queue<String> fresh = new ArrayDeque<>(List.of(BETWEEN, AFTER_BOTH));
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            boolean isFresh = exchange.getRequestURI().toString().contains("fresh=true");
            byte[] answer = (isFresh ? fresh.remove() : BEFORE_BOTH).getBytes(UTF_8);
            exchange.sendResponseHeaders(200, answer.length);
            exchange.getResponseBody().write(answer);
          }
        });
    node.start();
    try {
      var target = new TargetNode();
      new CommandLine(target)
          .registerConverter(Address.class, Address::parse)
          .parseArgs("--to=127.0.0.1:" + node.getAddress().getPort());
      var nowhere = new PrintWriter(Writer.nullWriter());

      assertThat(SchemaChange.await(target, schema -> schema.path("places").asInt() == 2, nowhere))
          .isEqualTo(6);
    } finally {
      node.stop(0);
    }
  }
}

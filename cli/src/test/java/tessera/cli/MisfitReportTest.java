package tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.client.Tessera;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

class MisfitReportTest {
  private static final String EXPIRED =
      "{\"error\":{\"status\":410,\"code\":\"snapshot_expired\",\"retryable\":false}}";

  private final Schema schema = Schema.listings().with("{\"weight\":{\"type\":\"number\"}}");

  @Test
  void aValueThatAVectorWouldRoundIsAMisfitUnlessItsFieldIsStillBeingAdded() {
    Schema looks = schema.with("{\"look\":{\"type\":\"vector\",\"dimensions\":2}}");
    String point = "{\"id\":\"a\",\"look\":[48.85, 2.35],\"stock\":1}";

    assertThat(MisfitReport.faultOf(point, "look", looks, false).orElse(""))
        .contains("would round");
    assertThat(MisfitReport.faultOf(point, "look", looks, true)).isEmpty();
    assertThat(MisfitReport.faultOf("{\"look\":[10, -127]}", "look", looks, false)).isEmpty();
  }

  @Test
  void aValueThatIsIndexedFitsThoughNoWriteCouldGiveIt() {
    assertThat(
            MisfitReport.faultOf(
                "{\"id\":\"a\",\"weight\":1e-99999999999}", "weight", schema, false))
        .isEmpty();
    assertThat(MisfitReport.faultOf("{\"id\":\"a\"}", "weight", schema, false)).isEmpty();
  }

  @Test
  void aCatalogueThatOutlastsItsSnapshotIsCountedInSlices() throws IOException {
    assertThat(reportOf(100, 30)).contains("weight: 100.", "the type: 10.");
  }

  @Test
  void snapshotsThatAreTooShortForAnySliceEndTheCount() {
    assertThatThrownBy(() -> reportOf(100, 0)).hasMessageContaining("snapshot_expired");
  }

  /** Every tenth listing is a misfit. An export's snapshot expires after so many listings. */
  private String reportOf(int listings, int perSnapshot) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/v1/export",
        exchange -> {
          try (exchange) {
            JsonNode part = Json.read(exchange.getRequestBody().readAllBytes()).path("part");
            List<String> lines =
                IntStream.range(0, listings)
                    .filter(id -> id % part.path(1).asInt(1) == part.path(0).asInt(0))
                    .mapToObj(
                        id ->
                            "{\"listing\":{\"id\":\"%d\",\"weight\":%s}}"
                                .formatted(id, id % 10 == 0 ? "\"heavy\"" : 1))
                    .toList();
            exchange.sendResponseHeaders(200, 0);
            var out = new PrintStream(exchange.getResponseBody(), true, UTF_8);
            out.println("{\"snapshot\":1,\"token\":\"t\"}");
            lines.stream().limit(perSnapshot).forEach(out::println);
            out.println(lines.size() > perSnapshot ? EXPIRED : "{\"done\":true}");
          }
        });
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"nodes\":[]}".getBytes(UTF_8));
          }
        });
    node.start();
    try (Tessera tessera = Tessera.connect("127.0.0.1:" + node.getAddress().getPort())) {
      var out = new StringWriter();
      MisfitReport.report(tessera, schema, "weight", false, new PrintWriter(out));
      return out.toString();
    } finally {
      node.stop(0);
    }
  }

  @Test
  void anyOtherIsToldWithItsReason() {
    assertThat(
            MisfitReport.faultOf(
                "{\"id\":\"a\",\"weight\":1e99999999999}", "weight", schema, false))
        .hasValueSatisfying(why -> assertThat(why).contains("weight", "out of range"));
    assertThat(MisfitReport.faultOf("{\"weight\":\"heavy\",\"id\":\"a\"}", "weight", schema, false))
        .hasValueSatisfying(why -> assertThat(why).contains("weight"));
  }
}

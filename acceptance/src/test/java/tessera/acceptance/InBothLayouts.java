package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.TestInstance.Lifecycle.PER_CLASS;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.opentest4j.TestAbortedException;
import tessera.bench.cluster.ClusterLimits;
import tessera.client.Export;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;

/**
 * The base of the API's tests. It runs a subclass twice: on a cluster of one partition, and on one
 * of three. All the tests of a run share its cluster, so each should have listings of its own. In
 * the JSON that the helpers take, single quotes stand for double ones.
 */
@ParameterizedClass(name = "partitions: {0}")
@ValueSource(ints = {1, 3})
@TestInstance(PER_CLASS)
abstract class InBothLayouts {
  static final String FRESH = "'fresh':true,'wait_ms':20000";

  @Parameter int partitions;

  Testbed bed;

  /** Of all groups, beginning with the primary's. */
  List<NodeClient> nodes = List.of();

  @RegisterExtension
  final TestExecutionExceptionHandler logsOnFailure =
      (_, failure) -> {
        if (!(failure instanceof TestAbortedException)) {
          FailureLogs.printLogsIn(bed.cluster.directory());
        }
        throw failure;
      };

  /** How many nodes each group has beside its leader. */
  int replicas() {
    return 1;
  }

  ClusterLimits limits() {
    return Testbed.limits(15, 300, 0);
  }

  @BeforeParameterizedClassInvocation
  final void startCluster(int count, @TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    partitions = count;
    bed = new Testbed(directory, count, replicas(), limits());
    nodes = Stream.of(bed.addresses()).map(NodeClient::new).toList();
  }

  @AfterParameterizedClassInvocation
  final void stopCluster() {
    nodes.forEach(NodeClient::close);
    if (bed != null) {
      bed.close();
      bed = null;
    }
  }

  final JsonNode write(String lines) throws IOException {
    return ok(nodes.getFirst().write(quoted(lines)));
  }

  static Reply getAfter(NodeClient node, String id, JsonNode earlier) throws IOException {
    return node.get(id, Map.of("token", earlier.get("token").stringValue(), "wait_ms", 20_000));
  }

  static JsonNode search(NodeClient node, String members) throws IOException {
    return ok(node.search(quoted("{" + members + "}")));
  }

  static List<JsonNode> export(NodeClient node, String members) throws IOException {
    List<JsonNode> lines = new ArrayList<>();
    try (Export export = node.export(quoted("{" + members + "}"))) {
      assertThat(export.refusal()).isEmpty();
      for (JsonNode line = export.next(); line != null; line = export.next()) {
        lines.add(line);
      }
    }
    assertThat(lines.getLast())
        .isEqualTo(json("{'done':true,'count':" + listed(lines).size() + "}"));
    return lines;
  }

  final Reply send(String method, String target, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + nodes.getLast().address() + target))
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .method(method, BodyPublishers.ofString(quoted(body)))
            .timeout(Testbed.PATIENCE)
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      var response = http.send(request, BodyHandlers.ofByteArray());
      return new Reply(response.statusCode(), response.body());
    }
  }

  static JsonNode status(NodeClient node) {
    try {
      return ok(node.status());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<String> ids(JsonNode page) {
    return page.get("hits").findValuesAsString("id");
  }

  static List<String> listed(List<JsonNode> lines) {
    return lines.stream().flatMap(line -> line.findValuesAsString("id").stream()).toList();
  }

  static String quoted(String json) {
    return json.replace('\'', '"');
  }

  static JsonNode json(String text) {
    return Json.MAPPER.readTree(quoted(text));
  }

  static JsonNode ok(Reply reply) {
    assertThat(reply.status()).as(reply::toString).isEqualTo(200);
    return reply.json();
  }

  static void assertProblem(Reply reply, int status, String code) {
    assertThat(reply.status() + " " + reply.code()).as(reply::text).isEqualTo(status + " " + code);
  }
}

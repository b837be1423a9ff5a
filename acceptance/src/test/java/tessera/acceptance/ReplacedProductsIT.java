package tessera.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Launcher.tessera;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.NodeClient;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** What keeps a late message out passes through backups and exports, whatever the partitions. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplacedProductsIT {
  private static final int PRODUCTS = 12;
  private static final List<String> SMALL_HEAPS = List.of("env", "TESSERA_JAVA_OPTS=-Xmx512m");
  private static final String SCHEMA =
      """
      {"rank": "sold", "fields": {"sold": {"type": "integer"}, "product": {"type": "keyword"}, "specs": {"type": "attributes"}}}
      """;

  /** It is kept out until the last cluster gets the patch that moved it in time. */
  private static final String MOVED =
      "'id':'c','product':'%s','sold':3,'specs':{'colour':'red','fit':'wide'},'notes':[{'n':1.50}]";

  private int clusters;

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @AfterEach
  void down() throws Exception {
    tessera(0, "cluster", "down", "--dir", cluster());
  }

  @Test
  void noLateMessageRevivesASizeOrUndoesAnAttribute() throws Exception {
    Path schema = Files.writeString(directory.resolve("schema.json"), SCHEMA);
    Path shelf = directory.resolve("backups");
    Path csv = directory.resolve("all.csv");
    Path ndjson = directory.resolve("all.ndjson");
    try (NodeClient client = up("--partitions=2", "--schema", schema)) {
      write(client, messages(1, "S"));
      write(client, messages(30, "S"));
      write(client, "{'patch':{'id':'a','specs.colour':'red'},'version':30}");
      write(client, "{'put':{'id':'b','specs.colour':7},'misfits':['specs.colour']}");
      write(client, "{'put':{" + MOVED.formatted("p0") + "},'version':10}");
      write(client, "{'patch':{'id':'c','specs.fit':'slim'},'version':40}");
      assertKeptOut(client);
      tessera(0, "backup", "take", "--to", client.address(), "--dir", shelf);
    }
    down();
    try (NodeClient client = up("--partitions=3", "--from", shelf)) {
      assertKeptOut(client);
      tessera(0, "export", csv, "--to", client.address());
    }
    down();
    try (NodeClient client = up("--partitions=1", "--schema", schema)) {
      tessera(0, "import", csv, "--to", client.address());
      assertKeptOut(client);
      tessera(0, "export", ndjson, "--to", client.address());
    }
    down();
    try (NodeClient client = up("--partitions=2", "--schema", schema)) {
      tessera(0, "import", ndjson, "--to", client.address());
      assertKeptOut(client);
      write(client, messages(31, "S", "M"));
      assertThat(export(client).filter(line -> line.path("listing").has("product")))
          .hasSize(2 * PRODUCTS);

      write(client, "{'patch':{'id':'c','product':'q'},'version':20}");
      String moved = MOVED.formatted("q").replace("'wide'", "'slim'").replace('\'', '"');
      assertThat(export(client).map(line -> line.path("listing")))
          .contains(Json.parse("{" + moved + "}"));
    }
  }

  /** Each cluster gets a size that none before it has seen. */
  private void assertKeptOut(NodeClient client) throws Exception {
    String size = "XL" + clusters;
    assertThat(write(client, messages(1 + clusters, "S", size)).path("stale"))
        .hasSize(2 * PRODUCTS);
    write(
        client,
        "{'put':{'id':'a','specs':{'colour':'blue','fit':'%s'}},'version':%d}"
            .formatted(size, clusters));

    assertThat(export(client).filter(line -> line.has("deleted_filter")))
        .map(line -> line.path("deleted_filter") + " " + line.path("version"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, PRODUCTS).mapToObj("{\"product\":\"p%d\"} 30"::formatted).toList());
    Stream<String> others =
        Stream.of(
            "{'id':'a','specs':{'colour':'red','fit':'%s'}}".formatted(size),
            "{'id':'b','specs.colour':7}");
    assertThat(export(client).filter(line -> !line.path("versions").has("deleted")))
        .filteredOn(line -> line.has("listing"))
        .map(line -> line.get("listing"))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(IntStream.range(0, PRODUCTS).mapToObj(n -> listing(n, "S")), others)
                .map(json -> Json.parse(json.replace('\'', '"')))
                .toList());
  }

  private static Stream<JsonNode> export(NodeClient client) throws Exception {
    String request = "{\"fresh\":true,\"versions\":true,\"deleted\":true}";
    return client.send("POST", "/v1/export", request).text().lines().map(Json::parse);
  }

  /** For each product, what a feed sends when it has just these sizes. */
  private static String messages(long version, String... sizes) {
    return IntStream.range(0, PRODUCTS)
        .boxed()
        .flatMap(
            n ->
                Stream.concat(
                    Stream.of(sizes).map(size -> "{'put':" + listing(n, size)),
                    Stream.of("{'delete_where':{'product':'p" + n + "'}")))
        .map(line -> line + ",'version':" + version + "}\n")
        .collect(joining());
  }

  private static String listing(int product, String size) {
    return "{'id':'p%d-%s','product':'p%1$d'}".formatted(product, size);
  }

  private static JsonNode write(NodeClient client, String lines) throws Exception {
    JsonNode answer = client.write(lines.replace('\'', '"')).json();
    assertThat(answer.has("seq")).as("%s", answer).isTrue();
    return answer;
  }

  private NodeClient up(Object... options) throws Exception {
    clusters++;
    Stream<Object> command = Stream.of("cluster", "up", "--dir", cluster(), "--replicas=1");
    tessera(SMALL_HEAPS, 0, Stream.concat(command, Stream.of(options)).toArray());
    JsonNode file = Json.parse(Files.readAllBytes(cluster().resolve("cluster.json")));
    return new NodeClient(file.path("nodes").findValuesAsString("http").getLast());
  }

  private Path cluster() {
    return directory.resolve("cluster-" + clusters);
  }
}

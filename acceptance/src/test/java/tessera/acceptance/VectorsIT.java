package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Launcher.tessera;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Filter;
import tessera.client.NodeClient;
import tessera.client.Operation;
import tessera.client.Page;
import tessera.client.Query;
import tessera.client.Reply;
import tessera.client.Similar;
import tessera.client.Tessera;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tessera.verify.random.RandomVectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Vector fields on a real cluster, from adding one to a codebook that a restore inherits. */
@Timeout(400)
class VectorsIT extends InBothLayouts {
  private static final int LISTINGS = 20_000;

  @Test
  void aFieldIsAddedAndItsVectorsAreSearchedExportedAndImported(@TempDir Path directory)
      throws Exception {
    write("{'put':{'id':'old','title':'chair','hue':[0.5,0.25,0]}}");
    tessera(0, "schema", "add", "hue", "--type=vector", "--dimensions=3", "--to", primary());
    try (Tessera client = Tessera.connect(bed.addresses())) {
      client.put(Map.of("id", "red", "title", "chair", "hue", new float[] {2, 0, 0}));
      client.put(Map.of("id", "pink", "stock", 1, "hue", Similar.base64(new float[] {9, 1, 1})));
      client.put(Map.of("id", "blue", "stock", 1, "hue", List.of(0, 0, 1)));
      client.write(List.of(Operation.patch("held", Map.of("hue", List.of(0, 3, 0))).version(2)));
      client.patch("red", Map.of("popularity", 5, "price", 3));
      Similar toRed = Similar.to("hue", new float[] {1, 0, 0}).limit(2);
      Page page = client.search(Query.of("chair").similar(toRed).withScores().fresh());
      assertThat(ids(page.json())).containsExactly("red", "old", "pink");
      assertThat(page.scores().getFirst()).containsEntry("similar", 1.0);
      assertThat(page.json().findValues("hue")).isEmpty();
      Query likeRed = Query.all().similar(Similar.toListing("hue", "red").limit(2)).fresh();
      assertThat(ids(client.search(likeRed).json())).containsExactly("pink", "old");
      assertThat(ids(client.search(likeRed.where(Filter.exists("stock"))).json()))
          .containsExactly("pink", "blue");
    }
    assertThat(ok(nodes.getLast().get("old", Map.of("fresh", true))).findValue("hue"))
        .isEqualTo(json("[127,64,0]"));
    write("{'patch':{'id':'old','stock':2},'if':{'$stored':{'hue':[127,64,0]}}}");
    Reply refused = nodes.getFirst().write(quoted("{'put':{'id':'x','hue':[0,0,0]}}"));
    assertThat(refused.text()).contains("is all zeros");

    String whole = "'filter':{'id':['old','red','pink','blue']}," + FRESH;
    List<JsonNode> before = listingsIn(export(nodes.getLast(), whole));
    assertThat(before).hasSize(4).allMatch(line -> line.at("/listing/hue").size() == 3);
    for (String format : List.of("ndjson", "csv")) {
      Path file = directory.resolve("hues." + format);
      tessera(0, "export", file, "--fields=hue", "--to", primary());
      write("{'patch_where':{'hue':{'exists':true}},'set':{'hue':[1,1,1]}}");
      tessera(0, "import", file, "--patch", "--no-versions", "--to", primary());
      assertThat(listingsIn(export(nodes.getLast(), whole))).as(format).isEqualTo(before);
    }
    Path printed =
        Files.writeString(directory.resolve("numpy.csv"), "id,hue\nn,[1. -5e-01 0.]\nnone,\n");
    tessera(0, "import", printed, "--to", primary());
    assertThat(ok(nodes.getLast().get("n", Map.of("fresh", true))).findValue("hue"))
        .isEqualTo(json("[127,-63,0]"));
    JsonNode put = write("{'put':{'id':'held'},'version':1}");
    assertThat(ok(getAfter(nodes.getLast(), "held", put)).findValue("hue"))
        .isEqualTo(json("[0,127,0]"));
  }

  @Test
  void aCodebookIsTrainedByItselfAndOutlivesAChangeOfPartitions(@TempDir Path directory)
      throws Exception {
    tessera(0, "schema", "add", "look", "--type=vector", "--dimensions=48", "--to", primary());
    Schema schema = Schema.listings().with(quoted("{'look':{'type':'vector','dimensions':48}}"));
    var vectors = new RandomVectors(new SplittableRandom(1), schema.vectorFields().getFirst());
    Oracle oracle = new Oracle(schema);
    for (int first = 0; first < LISTINGS; first += 2_000) {
      String lines =
          IntStream.range(first, first + 2_000)
              .mapToObj(n -> Json.object().put("id", "v" + n).put("stock", n % 200))
              .map(listing -> Json.object().set("put", listing.set("look", vectors.value())) + "\n")
              .collect(joining());
      write(lines);
      oracle.apply(lines.getBytes(UTF_8));
    }
    assertThat(recall()).isGreaterThan(0.9);

    List<ObjectNode> searches = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      ObjectNode search =
          Json.object().put("scores", true).put("fresh", true).put("wait_ms", 20_000);
      search.putObject("filter").putObject("stock").put("lt", List.of(200, 20, 1).get(i % 3));
      search
          .putObject("similar")
          .put("field", "look")
          .put("limit", 20)
          .set("vector", vectors.value());
      searches.add(search);
    }
    List<JsonNode> answers = answers(nodes.getFirst(), searches);
    assertThat(answers).allMatch(answer -> answer.path("hits").size() == 20);
    for (NodeClient node : nodes) {
      assertThat(answers(node, searches)).isEqualTo(answers);
    }
    ObjectNode exact = searches.getFirst().deepCopy();
    exact.withObjectProperty("similar").put("effort", "all");
    assertThat(ids(ok(nodes.getLast().search(exact.toString()))))
        .isEqualTo(ids(oracle.search(oracle.seq(), exact).answer()));
    assertThat(ok(nodes.getLast().config()).toString()).doesNotContain("codebooks");

    Path shelf = directory.resolve("backups");
    Path restored = directory.resolve("restored");
    tessera(0, "backup", "take", "--to", primary(), "--dir", shelf);
    String layout = "--partitions=" + (partitions == 1 ? 2 : 1);
    try {
      tessera(0, "cluster", "up", "--dir", restored, "--replicas=1", layout, "--from", shelf);
      JsonNode file = Json.parse(Files.readAllBytes(restored.resolve("cluster.json")));
      try (var node = new NodeClient(file.path("nodes").findValuesAsString("http").getLast())) {
        assertThat(answers(node, searches)).isEqualTo(answers);
      }
    } finally {
      tessera(0, "cluster", "down", "--dir", restored);
    }

    long since = ok(nodes.getLast().freshConfig()).path("schema_since").asLong();
    write("{'delete_where':{'stock':{'gte':100}}}");
    ok(send("POST", "/v1/config/codebooks", "{'field':'look'}"));
    Eventually.holds(
        () ->
            assertThat(ok(nodes.getLast().config()).path("schema_since").asLong())
                .isGreaterThan(since));
    assertProblem(
        send("POST", "/v1/config/codebooks", "{'field':'title'}"), 400, "invalid_request");
  }

  private String primary() {
    return bed.cluster.node(bed.primary()).address().http();
  }

  private double recall() throws Exception {
    String name = "tessera_vector_recall{field=\"look\"} ";
    List<String> found = new ArrayList<>();
    try (var primary = new NodeClient(primary())) {
      Eventually.holds(
          Duration.ofSeconds(100),
          () -> {
            primary
                .metrics()
                .text()
                .lines()
                .filter(line -> line.startsWith(name))
                .forEach(found::add);
            assertThat(found).isNotEmpty();
          });
    }
    return Double.parseDouble(found.getFirst().substring(name.length()));
  }

  private static List<JsonNode> answers(NodeClient node, List<ObjectNode> searches)
      throws Exception {
    List<JsonNode> answers = new ArrayList<>();
    for (ObjectNode search : searches) {
      answers.add(ok(node.search(search.toString())).asObject().retain("hits", "scores", "total"));
    }
    return answers;
  }

  private static List<JsonNode> listingsIn(List<JsonNode> lines) {
    return lines.stream().filter(line -> line.has("listing")).toList();
  }
}

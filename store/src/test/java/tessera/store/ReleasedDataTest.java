package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.Json;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;
import tools.jackson.databind.JsonNode;

/**
 * The data directory of every release opens whole. {@code ReleasedDataIT} asks more of the same
 * fixtures, through a whole cluster.
 */
class ReleasedDataTest {
  private static final Path FIXTURES = Path.of("../fixtures");

  /** What {@link #fill} made of a store of the first release. */
  private static final Path FILLED = Path.of("src/test/resources/released/0.1.0.zip");

  private static final int LISTINGS = 2000;
  private static final String KEYED = Rig.delete("k7") + Rig.delete("absent");

  @TempDir Path directory;

  @Test
  void thisBuildReadsWhatItWrites() throws IOException {
    try (Rig rig = new Rig(directory).lead()) {
      fill(rig);
    }

    assertOpensWhole();
  }

  @Test
  void thisBuildReadsAndMergesWhatTheFirstReleaseWrote() throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(FILLED)) {
      copy(zip.getPath("/"), directory);
    }

    assertOpensWhole();
  }

  static List<Path> fixtures() throws IOException {
    try (Stream<Path> files = Files.walk(FIXTURES)) {
      return files
          .filter(file -> file.toString().endsWith(".zip"))
          .filter(file -> !file.endsWith("partitioned.zip")) // No one store has all its listings.
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void aNodesDirectoryHoldsWhatItsReleaseExported(Path fixture) throws IOException {
    List<JsonNode> exported =
        unpack(fixture)
            .filter(line -> line.has("listing") && !line.path("versions").has("deleted"))
            .map(line -> line.get("listing"))
            .toList();
    assertThat(exported).hasSizeGreaterThan(250);

    try (Rig rig = new Rig(directory).lead()) {
      assertThat(search(rig, "{'limit':1000}").path("hits")).containsExactlyElementsOf(exported);

      rig.rest();
      rig.restart();
      rig.lead();

      assertThat(search(rig, "{'limit':1000}").path("hits")).containsExactlyElementsOf(exported);
      assertThat(rig.damage).isEmpty();
    }
  }

  /** The first release's export does not say which deletes it remembers. */
  static Stream<Path> fixturesThatListDeletes() throws IOException {
    return fixtures().stream().filter(fixture -> !fixture.getParent().endsWith("0.1.0"));
  }

  @ParameterizedTest
  @MethodSource("fixturesThatListDeletes")
  void theDeletesThatAReleaseRememberedStayUntilTheFloorPassesThem(Path fixture)
      throws IOException {
    List<JsonNode> deletes =
        unpack(fixture)
            .filter(
                line -> line.path("versions").has("deleted") && line.path("versions").has("whole"))
            .toList();
    String latePuts =
        deletes.stream()
            .map(
                line ->
                    "{\"put\":%s,\"version\":%s}\n"
                        .formatted(line.get("listing"), line.at("/versions/whole")))
            .collect(joining());
    try (Rig rig = new Rig(directory).lead()) {
      rig.writer.reconfigure(
          new ConfigChange.RaiseFormats(Formats.Range.THIS_RELEASE.newest()), _ -> {});
      rig.writer.reconfigure(
          new ConfigChange.SetLimits(null, null, null, null, Limits.SHORTEST), _ -> {});
      rig.rest();
      rig.save(Rig.delete("none"));
      assertThat(((WriteOutcome.Saved) rig.write(latePuts, null)).stale())
          .hasSameSizeAs(deletes)
          .isNotEmpty();

      rig.raiseFloor(Long.MAX_VALUE);
      rig.rest();

      assertThat(rig.write(latePuts, null))
          .asString()
          .contains("line 1: ", "below the version floor");
      assertThat(rig.damage).isEmpty();
    }
  }

  /** Unpacks a node's directory, and gives the lines that its release exported. */
  private Stream<JsonNode> unpack(Path fixture) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(fixture)) {
      copy(zip.getPath("node-1"), directory);
    }
    Path answers = Path.of(fixture.toString().replace(".zip", ".json"));
    return Json.read(Files.readAllBytes(answers))
        .at("/reads/0/answer")
        .asString()
        .lines()
        .map(line -> Json.read(line.getBytes(UTF_8)));
  }

  /** Leaves a checkpoint, merged files, and a log with every kind of change after them. */
  private static void fill(Rig rig) {
    for (int from = 0; from < LISTINGS; from += 100) {
      rig.save(
          IntStream.range(from, from + 100).mapToObj(ReleasedDataTest::put).collect(joining()));
    }
    rig.save(Rig.patch("k3", 33) + Rig.delete("k4"));
    rig.rest();
    rig.writer.reconfigure(
        new ConfigChange.SetSynonyms("[{\"words\":[\"kettle\",\"boiler\"]}]", null), _ -> {});
    rig.write(KEYED, "key");
    rig.save("{\"delete\":{\"id\":\"k5\"},\"version\":9}\n" + Rig.patch("k6", 66));
  }

  private static String put(int n) {
    return """
        {"put":{"id":"k%d","title":"%s steel kettles","description":"Boils %d cups of water in a\
         minute or two, and then keeps them warm","category":"c%d","tags":["t%d","sale"],\
        "price":%d.5,"stock":%d,"popularity":%d}}
        """
        .formatted(n, n % 500 == 0 ? "Purple" : "Red", n, n % 2, n % 7, n, n % 10, n);
  }

  private void assertOpensWhole() {
    try (Rig rig = new Rig(directory).lead()) {
      assertAnswers(rig);
      assertThat(((Saved) rig.write(KEYED, "key")).missing()).containsExactly("absent");
      assertThat(((Saved) rig.write("{\"put\":{\"id\":\"k5\"},\"version\":8}", null)).stale())
          .containsExactly("k5");

      rig.save(IntStream.range(500, LISTINGS).mapToObj(ReleasedDataTest::put).collect(joining()));
      rig.rest();

      assertAnswers(rig);
      assertThat(rig.damage).isEmpty();
    }
  }

  private static void assertAnswers(Rig rig) {
    Map<String, Long> stock = new TreeMap<>();
    IntStream.range(0, LISTINGS).forEach(n -> stock.put("k" + n, n % 10L));
    List.of("k4", "k5", "k7").forEach(stock::remove);
    stock.putAll(Map.of("k3", 33L, "k6", 66L));
    assertThat(rig.stock()).isEqualTo(stock);

    assertThat(ids(rig, "{'q':'purple boiler'}")).containsExactly("k1500", "k1000", "k500", "k0");
    assertThat(ids(rig, "{'q':'purpel ket','typos':true,'prefix':true,'sort':'price:asc'}"))
        .containsExactly("k0", "k500", "k1000", "k1500");
    assertThat(ids(rig, "{'q':'warm','filter':{'stock':{'gt':9}}}")).containsExactly("k6", "k3");
    assertThat(ids(rig, "{'filter':{'tags':'t1','price':{'lt':20}}}"))
        .containsExactly("k15", "k8", "k1");
    assertThat(search(rig, "{'facets':['category'],'count_up_to':'all'}").path("facets"))
        .hasToString(
            "{'category':[{'value':'c0','count':999},{'value':'c1','count':998}]}"
                .replace('\'', '"'));
  }

  private static List<String> ids(Rig rig, String request) {
    return search(rig, request).path("hits").findValuesAsString("id");
  }

  private static JsonNode search(Rig rig, String request) {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      JsonNode members = Json.read(request.replace('\'', '"').getBytes(UTF_8));
      var json = new BytesRefBuilder();
      var _ =
          new Searcher()
              .search(
                  newest.index(),
                  SearchRequest.parse(members, newest.index().schema()),
                  null,
                  () -> {},
                  json);
      return Json.read(("{" + json.get().utf8ToString() + "}").getBytes(UTF_8));
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName().toString()));
      }
    }
  }
}

package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.cluster.LocalCluster;
import tessera.client.Export;
import tessera.client.ExportStream;
import tessera.client.NodeClient;
import tessera.client.Operation;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.client.Written;
import tools.jackson.databind.JsonNode;

/** A catalogue that is exported and imported takes late updates just as the original does. */
@Timeout(300)
class MovingIT {
  private static final int IDS = 8000;
  private static final Query EVERYTHING = Query.all().fresh().withVersions().withDeleted();

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"all.ndjson.gz", "all.csv"})
  void versionsAndDeletesMoveWithTheListings(String name) throws Exception {
    Path file = directory.resolve(name);
    var random = new Random(1);
    try (LocalCluster from = cluster("from", 2);
        LocalCluster to = cluster("to", 1);
        Tessera original = Tessera.connect(address(from));
        Tessera copy = Tessera.connect(address(to))) {
      for (int batch = 0; batch < 12; batch++) {
        original.write(updates(random));
      }
      assertGoesOnFromEveryCursor(address(from));

      assertThat(Launcher.tessera(0, "export", file, "--to", address(from))).contains("deletes");
      Launcher.tessera(0, "import", file, "--to", address(to));
      assertThat(contents(copy))
          .isEqualTo(contents(original))
          .anyMatch(each -> each.contains("held"));
      assertThat(Launcher.tessera(0, "import", file, "--to", address(to))).contains("as new");
      assertThat(contents(copy)).isEqualTo(contents(original));

      for (int batch = 0; batch < 6; batch++) {
        List<Operation> late = updates(random);
        Written expected = original.write(late);
        assertThat(copy.write(late).stale()).isEqualTo(expected.stale()).isNotEmpty();
      }
      assertThat(contents(copy)).isEqualTo(contents(original));
    }
    if (name.endsWith(".gz")) {
      try (var unpacked = new GZIPInputStream(Files.newInputStream(file))) {
        assertThat(new String(unpacked.readAllBytes(), UTF_8)).endsWith("}\n");
      }
    }
  }

  @Test
  void earlyPatchesAreNoDeleteInTheStreamOrInAFile() throws Exception {
    Path file = directory.resolve("early.ndjson");
    try (LocalCluster own = cluster("own", 1);
        Tessera tessera = Tessera.connect(address(own));
        NodeClient node = new NodeClient(address(own))) {
      tessera.write(
          List.of(
              Operation.patch("early", Map.of("stock", 0)).version(7),
              Operation.patch("gone", Map.of("stock", 0)).version(7),
              Operation.delete("gone")));
      List<JsonNode> lines = lines(node, EVERYTHING);
      assertThat(listings(lines))
          .map(line -> line.at("/listing/id").asString())
          .containsExactly("gone");
      assertThat(lines.getLast().path("count").asInt()).isOne();
      assertThat(lines)
          .filteredOn(line -> line.has("cursor"))
          .map(line -> line.at("/early/listing/id").asString())
          .containsExactly("early");

      Launcher.tessera(0, "export", file, "--to", address(own));
      assertThat(Files.readAllLines(file))
          .filteredOn(row -> row.contains("\"early\":true"))
          .hasSize(1);
      tessera.write(List.of(Operation.put(Map.of("id", "early", "title", "Mug")).version(5)));
      List<String> before = contents(tessera);
      Launcher.tessera(0, "import", file, "--to", address(own));
      assertThat(contents(tessera)).isEqualTo(before);
    }
  }

  private static void assertGoesOnFromEveryCursor(String address) throws Exception {
    try (var node = new NodeClient(address)) {
      List<JsonNode> whole = lines(node, EVERYTHING);
      int amongDeletes = 0;
      for (int i = 1; i < whole.size(); i++) {
        if (whole.get(i).has("cursor")) {
          Query rest = EVERYTHING.with("fresh", null).after(whole.get(i).path("cursor").asString());
          assertThat(listings(lines(node, rest)))
              .isEqualTo(listings(whole.subList(i, whole.size())));
          amongDeletes += whole.get(i - 1).path("versions").has("deleted") ? 1 : 0;
        }
      }
      assertThat(amongDeletes).isPositive();
    }
  }

  private static List<JsonNode> listings(List<JsonNode> lines) {
    return lines.stream().filter(line -> line.has("listing")).toList();
  }

  private static List<JsonNode> lines(NodeClient node, Query query) throws Exception {
    List<JsonNode> lines = new ArrayList<>();
    try (Export export = node.export(query.toString())) {
      for (JsonNode line = export.next(); line != null; line = export.next()) {
        lines.add(line);
      }
    }
    return lines;
  }

  /** Few versions, so that ties and version 0 are common, and some operations with none. */
  private static List<Operation> updates(Random random) {
    return Stream.generate(
            () -> {
              String id = "a" + random.nextInt(IDS);
              Map<String, Object> fields = new HashMap<>(Map.of("id", id));
              for (String field : List.of("title", "brand", "say \"é\"")) {
                if (random.nextBoolean()) {
                  fields.put(field, random.nextInt(4) == 0 ? null : "v" + random.nextInt(99));
                }
              }
              fields.put("stock", random.nextInt(99));
              Operation operation =
                  switch (random.nextInt(4)) {
                    case 0 -> Operation.put(fields);
                    case 1 -> Operation.delete(id);
                    default -> Operation.patch(id, fields);
                  };
              return random.nextInt(8) == 0 ? operation : operation.version(random.nextInt(8));
            })
        .limit(3000)
        .toList();
  }

  private static List<String> contents(Tessera tessera) {
    try (ExportStream export = tessera.export(EVERYTHING)) {
      return export.stream().map(listing -> listing + " " + listing.versions()).sorted().toList();
    }
  }

  private LocalCluster cluster(String name, int replicas) throws Exception {
    return LocalCluster.create(directory.resolve(name), replicas, Testbed.limits(15, 300, 0));
  }

  private static String address(LocalCluster cluster) {
    return cluster.nodes().getFirst().address().http();
  }
}

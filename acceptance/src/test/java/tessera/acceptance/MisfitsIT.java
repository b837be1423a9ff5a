package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.LocalCluster;
import tessera.client.Filter;
import tessera.client.Listing;
import tessera.client.Operation;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.verify.oracle.Json;

/**
 * Values that are older than their fields, and do not fit them, through an export and an import.
 */
@Timeout(600)
class MisfitsIT {
  private static final Map<String, String> TYPES =
      Map.of("grams", "integer", "shade", "keyword", "specs", "attributes");

  private static final List<String> VALUES =
      List.of(
          "7",
          "1.5",
          "true",
          "\"300\"",
          "\"\"",
          "\" heavy, \\\"é\\\"\\n\"",
          "\"tessera:misfit 1\"",
          "[1,\"a\"]",
          "[{\"id\":\"x\",\"title\":\"y\"}]",
          "{\"a\":\"b\"}",
          "{\"a\":2}",
          "[".repeat(tessera.index.Json.MAX_DEPTH - 2)
              + "]".repeat(tessera.index.Json.MAX_DEPTH - 2),
          "{\"$numberInt\":\"5\"}");

  @TempDir Path directory;

  @Test
  void anUntouchedExportImportsAsTheSameListingsInEveryFormat() throws Exception {
    try (LocalCluster source = cluster("source");
        Tessera from = Tessera.connect(node(source))) {
      for (int i = 0; i < VALUES.size(); i++) {
        Object values =
            Json.parse("{\"grams\":%s,\"shade\":%<s,\"specs\":%<s}".formatted(VALUES.get(i)));
        from.write(
            List.of(
                Operation.put(Map.of("id", "plain" + i, "title", "pan")),
                Operation.patch("plain" + i, values),
                Operation.put(Map.of("id", "versioned" + i)).version(1),
                Operation.patch("versioned" + i, values).version(2),
                Operation.patch("held" + i, values).version(2)));
      }
      from.put(Map.of("id", "None", "title", "#REF!", "brand", "N/A"));
      addFields(source);
      for (String format : List.of("ndjson", "json", "csv")) {
        Path file = directory.resolve("all." + format);
        Launcher.tessera(0, "export", file, "--to", node(source));
        try (LocalCluster target = cluster(format);
            Tessera to = Tessera.connect(node(target))) {
          addFields(target);
          // Only its number differs, so it is changed in place.
          to.put(Json.parse("{\"id\":\"plain3\",\"title\":\"pan\",\"grams\":7,\"shade\":\"300\"}"));
          to.write(
              List.of(
                  Operation.patch("plain3", Map.of("specs", "300")).withMisfits(List.of("specs"))));
          Launcher.tessera(0, "import", file, "--to", node(target));
          Query all = Query.all().withVersions().withDeleted();
          assertThat(lines(to, all))
              .as(format)
              .hasSize(3 * VALUES.size() + 1)
              .isEqualTo(lines(from, all));
          for (String field : TYPES.keySet()) {
            for (Query some :
                List.of(Query.all().misfitsOf(field), Query.all().where(Filter.exists(field)))) {
              assertThat(lines(to, some)).as(field).isNotEmpty().isEqualTo(lines(from, some));
            }
          }
        }
      }
    }
  }

  private LocalCluster cluster(String name) throws Exception {
    return LocalCluster.create(directory.resolve(name), 1, Testbed.limits(15, 300, 0));
  }

  private static void addFields(LocalCluster cluster) throws Exception {
    for (String field : List.of("grams", "shade", "specs")) {
      Launcher.tessera(
          0, "schema", "add", field, "--type", TYPES.get(field), "--to", node(cluster));
    }
  }

  private static String node(LocalCluster cluster) {
    return cluster.nodes().getFirst().address().http();
  }

  private static List<String> lines(Tessera tessera, Query query) {
    try (Stream<Listing> all = tessera.export(query.fresh()).stream()) {
      return all.map(
              each -> each + " " + each.versions().map(versions -> Json.parse(versions.toString())))
          .sorted()
          .toList();
    }
  }
}

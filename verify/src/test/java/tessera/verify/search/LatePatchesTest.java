package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;

/**
 * Puts and patches that come after a {@code delete_where}, in any order, end as in the order of
 * their versions. That order needs no remembered filter, so it checks the oracle's rules for those
 * too.
 */
class LatePatchesTest {
  private static final Schema SCHEMA =
      Schema.listings().with("{\"specs\": {\"type\": \"attributes\"}}");
  private static final int DELETE_VERSION = 20;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void inAnyOrder(long seed, @TempDir Path directory) {
    Random random = new Random(seed);
    String field = seed % 2 == 0 ? "brand" : "specs.state";
    String delete = "{'delete_where':{'%s':'draft'},'version':%d}".formatted(field, DELETE_VERSION);
    try (Catalogue catalogue = new Catalogue(directory, SCHEMA, SCHEMA, Long.MAX_VALUE)) {
      Comparison comparison = new Comparison(catalogue.oracle);
      catalogue.apply(bytes(delete));
      int kept = 0;
      for (int n = 0; n < 80; n++) {
        String id = "a" + n;
        SortedMap<Integer, String> lines = linesOf(id, field, random);
        List<String> arriving = new ArrayList<>(lines.values());
        if (n % 3 == 0) {
          arriving.replaceAll(LatePatchesTest::asExported);
        }
        Collections.shuffle(arriving, random);
        for (int from = 0, to; from < arriving.size(); from = to) {
          to = Math.min(arriving.size(), from + 1 + random.nextInt(2));
          catalogue.apply(bytes(String.join("\n", arriving.subList(from, to))));
        }

        lines.put(DELETE_VERSION, delete);
        Oracle inOrder = new Oracle(SCHEMA);
        inOrder.apply(bytes(String.join("\n", lines.values())));
        kept += inOrder.get(1, id).isPresent() ? 1 : 0;
        assertThat(catalogue.oracle.get(catalogue.oracle.seq(), id))
            .as("after %s", arriving)
            .isEqualTo(inOrder.get(1, id));
      }
      Snapshot snapshot = catalogue.snapshot();
      comparison.export(Json.object(), 1, Integer.MAX_VALUE, () -> snapshot);
      comparison.check();
      assertThat(kept).isBetween(20, 75);
    }
  }

  /** By version. */
  private static SortedMap<Integer, String> linesOf(String id, String field, Random random) {
    SortedMap<Integer, String> lines = new TreeMap<>();
    for (int i = 0; i < 4; i++) {
      int version = random.nextInt(DELETE_VERSION + 8);
      String state = random.nextBoolean() ? "draft" : "s" + version;
      String change =
          switch (random.nextInt(5)) {
            case 0 -> "'stock':" + version;
            case 1 -> "'notes':null,'specs.fit':'f%d'".formatted(version);
            case 2 -> "'brand':'%s','specs':{'state':'%<s'}".formatted(state);
            default -> "'%s':'%s'".formatted(field, state);
          };
      lines.put(version, "{'patch':{'id':'%s',%s},'version':%d}".formatted(id, change, version));
    }
    int version = random.nextInt(DELETE_VERSION / 2);
    String draft = "'brand':'draft','specs':{'state':'draft','cut':'c'},'notes':[1]";
    lines.put(version, "{'put':{'id':'%s',%s},'version':%d}".formatted(id, draft, version));
    lines.remove(DELETE_VERSION);
    return lines;
  }

  /** A put as the export of a cluster that has kept it out gives it. */
  private static String asExported(String line) {
    return line.replaceFirst(
        "'put':(.*),'version':(\\d+)",
        "'restore':$1,'versions':{'deleted':true,'whole':$2,'fields':{'id':%d}}"
            .formatted(DELETE_VERSION));
  }

  private static byte[] bytes(String lines) {
    return lines.replace('\'', '"').getBytes(UTF_8);
  }
}

package tessera.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.LocalCluster;
import tessera.client.NodeClient;

/** What many batches have patched into one id may be more than one batch can restore. */
@Timeout(300)
class ManyVersionsIT {
  @TempDir Path directory;

  @Test
  void anExportImportsAsTheSameState() throws Exception {
    Path before = directory.resolve("before.ndjson");
    Path after = directory.resolve("after.ndjson");
    try (LocalCluster cluster = start("from");
        NodeClient node = new NodeClient(cluster.nodes().getFirst().address().http())) {
      for (String batch : batches()) {
        assertThat(node.write(batch.replace('\'', '"')).code()).isEmpty();
      }
      Launcher.tessera(0, "export", before, "--to", node.address());
    }
    try (LocalCluster cluster = start("to")) {
      String to = "--to=" + cluster.nodes().getFirst().address().http();
      Launcher.tessera(0, "import", before, to);
      Launcher.tessera(0, "export", after, to);
    }
    List<String> expected = Files.readAllLines(before).stream().sorted().toList();
    assertThat(expected).hasSize(6);
    assertThat(Files.readAllLines(after).stream().sorted().toList().equals(expected)).isTrue();
  }

  private LocalCluster start(String name) throws Exception {
    return LocalCluster.create(directory.resolve(name), 1, Testbed.limits(15, 300, 0));
  }

  private static List<String> batches() {
    List<String> batches = new ArrayList<>();
    for (String id : List.of("present", "deleted", "plainlyDeleted", "removed")) {
      batches.add(
          "{'put':{'id':'%s'}%s}".formatted(id, id.startsWith("plainly") ? "" : ",'version':1"));
    }
    for (String id : List.of("present", "deleted", "plainlyDeleted", "early")) {
      IntStream.range(0, 300).forEach(n -> batches.add(patch(id, "'f%d':1.0".formatted(n), n + 4)));
      batches.add(patch(id, "'long':'%s'".formatted("x".repeat(900_000)), 3));
    }
    batches.add("{'delete':{'id':'deleted'},'version':2}\n{'delete':{'id':'plainlyDeleted'}}");
    for (String id : List.of("removed", "removedEarly")) {
      for (int batch = 0; batch < 16; batch++) {
        String prefix = "'" + "n".repeat(20) + batch + "_";
        String nulls =
            IntStream.range(0, 2000).mapToObj(n -> prefix + n + "':null").collect(joining(","));
        batches.add(patch(id, nulls, 3));
      }
    }
    return batches;
  }

  private static String patch(String id, String members, int version) {
    return "{'patch':{'id':'%s',%s},'version':%d}".formatted(id, members, version);
  }
}

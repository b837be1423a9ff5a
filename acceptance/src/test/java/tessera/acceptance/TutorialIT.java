package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.Security;
import tessera.client.NodeClient;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** A newcomer's first commands, as they are written but for the ports. */
@Timeout(600)
class TutorialIT {
  /** Models give arrays of floats, which neither language's JSON takes for lists. */
  private static final Map<String, String> SENDING_FLOATS =
      Map.of(
          "python",
          """

              import array
              shop.put({"id": "v", "look": array.array("f", [0.5, -0.25])})
              print(*shop.get("v")["look"])
          """,
          "js",
          """

          await shop.put({ id: "v", look: new Float32Array([0.5, -0.25]) });
          console.log(...(await shop.get("v")).look);
          """);

  private static final Path HOME = Release.THIS.home();
  private static final Pattern BLOCK = Pattern.compile("(?s)```(\\w+)\n(.*?)\n```");
  private static final Pattern PORT = Pattern.compile("\\b740(\\d)\\b");
  private static final int CLUSTER_PORTS = 15;
  private static final Map<String, String> NO_PROXY = Map.of("no_proxy", "localhost");

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void theTutorialGivesTheAnswersThatItShows() throws Exception {
    assertThat(follow("docs/tutorial.md", "kitchen")).last().asString().contains("Stopped");
  }

  @Test
  void theReadmesSearchFindsItsListing() throws Exception {
    assertThat(follow("README.md", "shop")).singleElement().asString().contains("Red steel kettle");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachInstalledClientTakesTheTutorialsLastSteps(int partitions) throws Exception {
    var clients = InstalledClients.in(directory.resolve("project"));
    try (var cluster =
        LocalCluster.create(
            directory.resolve("kitchen"),
            partitions,
            1,
            Testbed.limits(15, 300, 0),
            Security.NONE,
            "--schema=" + HOME.resolve("examples/schema.json"))) {
      String address = cluster.addresses().getFirst().http();
      String load = Manual.block("tutorial.md", "2. Import the file", "sh");
      Files.createSymbolicLink(directory.resolve("bin"), HOME.resolve("bin"));
      Files.createSymbolicLink(directory.resolve("examples"), HOME.resolve("examples"));
      for (var language : Map.of("python", "shop.py", "js", "shop.mjs").entrySet()) {
        Manual.run(load.replace("localhost:7400", address), directory, NO_PROXY);
        for (var each : cluster.addresses()) {
          try (var node = new NodeClient(each.http())) {
            InBothLayouts.search(node, InBothLayouts.FRESH);
          }
        }
        String program =
            Manual.block("client.md", "Python and JavaScript", language.getKey())
                + SENDING_FLOATS.get(language.getKey());
        Process run =
            clients
                .command(language.getValue(), program.replace("localhost:7400", address))
                .redirectErrorStream(true)
                .start();
        assertThat(run.inputReader(UTF_8).lines())
            .containsExactly("KT-100 KT-104", "cast iron", "precondition_failed 2", "0.5 -0.25");
        assertThat(run.waitFor()).isZero();
      }
    }
  }

  /** Runs each block of commands, holds its output to any block after it, and gives the outputs. */
  private List<String> follow(String page, String cluster) throws Exception {
    for (String name : List.of("bin", "examples")) {
      Files.createSymbolicLink(directory.resolve(name), HOME.resolve(name));
    }
    List<Integer> ports = FreePorts.inARow(CLUSTER_PORTS);
    String text =
        PORT.matcher(Files.readString(HOME.resolve(page)))
            .replaceAll(port -> ports.get(Integer.parseInt(port.group(1))).toString());
    List<String> outputs = new ArrayList<>();
    try {
      for (MatchResult block : BLOCK.matcher(text).results().toList()) {
        switch (block.group(1)) {
          case "sh" -> outputs.add(Manual.run(block.group(2), directory, NO_PROXY));
          case "json" ->
              assertHasMembers(Json.parse(outputs.getLast()), Json.parse(block.group(2)));
          default -> assertThat(outputs.getLast()).contains(block.group(2));
        }
      }
    } finally {
      Manual.run("tessera cluster down --dir " + cluster + " || true", directory, Map.of());
    }
    return outputs;
  }

  private static void assertHasMembers(JsonNode answer, JsonNode shown) {
    assertThat(answer.asObject().retain(shown.propertyNames())).isEqualTo(shown);
  }
}

package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** Beside the real 0.4.0, this release answers as that does, even where it knows better. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MixedAnswersIT {
  private static final List<String> TITLES =
      List.of(
          "Wall art on paper",
          "Wallpaper",
          "Bit 2.5 mm, 5 pack",
          "ソニーWH-1000XM5",
          "Huile d'olive vierge",
          "USB-A cable, 80 °C",
          "Gartentische & -stühle",
          "Red kettle");
  private static final List<String> QUERIES =
      List.of(
          "\"wallpaper\"",
          "\"5 mm\"",
          "ソニー wh",
          "\"olive vierge\"",
          "cable -usb-c",
          "Gartentische & -stühle",
          "paper -art",
          "stainles ket",
          "-id007");

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @AutoClose MixedCluster cluster;

  @Test
  void bothReleasesGiveOneAnswerAtOneSnapshot() throws Exception {
    Release previous = Release.of(Release.FOURTH);
    cluster = new MixedCluster(directory.resolve("cluster"), previous, "--replicas=2");
    cluster.startAll(previous);
    String upgraded = cluster.nodes.getLast();
    Path file = directory.resolve("listings.jsonl");
    Files.write(
        file,
        IntStream.range(0, TITLES.size())
            .mapToObj(
                i -> Json.object().put("id", "-id00" + i).put("title", TITLES.get(i)).toString())
            .toList());
    previous.run("import", file, "--to", cluster.address(upgraded).http());

    cluster.process(upgraded).stop();
    cluster.start(upgraded, Release.THIS);
    cluster.awaitHealth();

    assertThat(answersOf(upgraded)).isEqualTo(answersOf(cluster.nodes.getFirst()));
  }

  private List<JsonNode> answersOf(String node) {
    List<JsonNode> answers = new ArrayList<>();
    for (String q : QUERIES) {
      String path =
          "/v1/search?fresh=true&preset=shopper&prefix=true&scores=true&suggest=5&pinned=-id000&q="
              + URLEncoder.encode(q, StandardCharsets.UTF_8);
      JsonNode answer =
          Eventually.first(
              "an answer to " + q,
              () -> Stream.of(cluster.ask(node, path)).filter(got -> got.has("hits")).toList());
      answers.add(answer.asObject().without("token"));
    }
    return answers;
  }
}

package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.LocalProcess;
import tessera.client.NodeClient;

/** A listing that is stored already may be more than the heap can index for a new field. */
class SwollenListingIT {
  private static final String FIELD =
      "{\"fields\": {\"notes\": {\"type\": \"text\", \"language\": \"de\"}}}";
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** With any digit for each #, it takes over 500 times its size to index. */
  private static final String SWELLING = " #.#0ü#.#0Ü#'#\uFDFA".repeat(60);

  private final Random random = new Random(1);

  @Test
  void theFieldIsGivenUpAndCanBeAddedOnceTheListingIsGone(@TempDir Path directory)
      throws Exception {
    try (var cluster = LocalCluster.create(directory, 1, Testbed.limits(30, 300, 0));
        NodeClient client = cluster.addresses().getFirst().client(Duration.ofMinutes(1))) {
      for (LocalProcess node : cluster.nodes()) {
        node.kill();
        node.start(List.of("env", "_JAVA_OPTIONS=-Xmx512m"));
      }
      String notes = Stream.generate(this::value).limit(900).collect(joining("\",\""));
      save(client, "{\"put\": {\"id\": \"swollen\", \"notes\": [\"%s\"]}}".formatted(notes));
      save(client, "{\"put\": {\"id\": \"plain\", \"notes\": \"kettle\"}}");

      assertThat(client.addFields(FIELD).isOk()).isTrue();
      Await.until("the change ends", PATIENCE, () -> logs(cluster).contains("CancelFields"));
      assertThat(logs(cluster)).contains("the listing \"swollen\" would take over");
      assertThat(hasField(client)).isFalse();

      save(client, "{\"delete\": {\"id\": \"swollen\"}}");
      assertThat(client.addFields(FIELD).isOk()).isTrue();
      Await.until("the field is in force", PATIENCE, () -> hasField(client));
      assertThat(cluster.nodes()).allMatch(LocalProcess::isAlive);
    }
  }

  private String value() {
    return Pattern.compile("#").matcher(SWELLING).replaceAll(_ -> "" + (1 + random.nextInt(9)));
  }

  private static boolean hasField(NodeClient client) {
    try {
      return client.config().json().path("schema").path("fields").has("notes");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String logs(LocalCluster cluster) {
    var all = new StringBuilder();
    for (LocalProcess node : cluster.nodes()) {
      try {
        all.append(new String(Files.readAllBytes(node.log()), UTF_8));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return all.toString();
  }

  private static void save(NodeClient client, String line) throws Exception {
    Await.until(
        "a write",
        PATIENCE,
        () -> {
          try {
            return client.write(line).isOk();
          } catch (IOException starting) {
            return false;
          }
        });
  }
}

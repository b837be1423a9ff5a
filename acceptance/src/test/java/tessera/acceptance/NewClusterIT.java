package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Launcher.tessera;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.faults.Clocks;
import tessera.client.NodeClient;
import tessera.client.Query;
import tessera.client.Reply;
import tessera.client.Tessera;
import tools.jackson.databind.JsonNode;

/** A restore, or a recovery that cannot fence, makes another cluster. No clock has a say in it. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NewClusterIT {
  private static final String SYNONYMS = "/v1/config/synonyms?";

  private final Iterator<Integer> ports = FreePorts.inARow(40).iterator();

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  /** The two sides have their own coordinators and do not know each other's addresses. */
  @Test
  void aWorkingGroupThatNoLogNamesKeepsItsWrites() throws Exception {
    try (var far = new Site("far");
        var near = new Site("near")) {
      tessera(0, "init", "--coordinators", far.ensemble);
      far.serve("h1", "h2", "h3");
      JsonNode before = far.put("h3", "before");
      String oldId = far.get("h3", "/v1/status").json().path("cluster_id").asString();
      assertThat(far.listings("h3")).containsExactly("before");
      far.stop("h3");
      far.serve("h4", "h5");
      for (String leaving : List.of("h1", "h2")) {
        far.await("h4", "/v1/cluster", "\"can_fail_over\":true");
        far.stop(leaving);
      }
      JsonNode replaced = far.put("h4", "replaced");

      tessera(0, "init", "--coordinators", near.ensemble, "--cluster-id", oldId);
      near.start("h3", List.of());
      near.start("h6", List.of());
      near.await("h6", "/v1/cluster", "\"name\":\"h3\"");
      assertThat(near.recover(1, "h6", "--new-cluster")).contains("--nodes h3,h6");
      assertThat(near.recover(1, "h3")).contains("--new-cluster");
      assertThat(near.recover(0, "h6", "--new-cluster", "--nodes=h3,h6"))
          .contains("This is cluster")
          .doesNotContain(oldId);
      JsonNode during = far.put("h4", "during");
      near.put("h3", "near");

      assertThat(near.listings("h6")).containsExactly("before", "near");
      assertThat(near.search("h6", "token", before.path("token")).isOk()).isTrue();
      assertIsLost(near, "h6", replaced);
      assertIsLost(near, "h6", during);
      // One of the far group meets the new cluster, and then goes back to its own.
      far.stop("h4");
      near.start("h4", List.of());
      near.awaitStayingOut("h4");
      near.stop("h4");
      far.serve("h4");
      assertThat(far.listings("h4")).containsExactly("before", "during", "replaced");
    }
  }

  @Test
  void restoresAndAForcedRecoveryUnderWrongClocksShareNoSnapshot() throws Exception {
    Path shelf = directory.resolve("backups");
    JsonNode kept;
    try (var original = new Site("original")) {
      tessera(0, "init", "--coordinators", original.ensemble);
      original.serve("a1", "a2");
      kept = original.put("a1", "kept");
      tessera(behind(48), 0, "backup", "take", "--to", original.http("a1"), "--dir", shelf);
    }
    JsonNode abandoned;
    try (var first = new Site("first")) {
      first.restore(shelf, "b1", behind(24));
      first.serve("b1", "b2");
      first.put("b1", "restored");
      first.kill("b1");
      first.kill("b2");
      first.start("b2", behind(25));
      first.start("b3", List.of());
      first.await("b2", "/v1/cluster", "\"name\":\"b3\"");
      first.recover(0, "b2", "--give-up=b1");
      abandoned = first.put("b2", "abandoned");
      assertThat(first.search("b2", "token", kept.path("token")).isOk()).isTrue();
    }
    for (int hours : List.of(23, 0)) {
      try (var later = new Site("later" + hours)) {
        String node = "c" + hours;
        later.restore(shelf, node, behind(hours));
        later.start("b3", List.of());
        later.serve(node, node + "-standby");
        later.put(node, "saved");
        later.awaitStayingOut("b3");

        assertThat(later.listings(node)).containsExactly("kept", "saved");
        assertThat(later.search(node, "token", kept.path("token")).isOk()).isTrue();
        assertIsLost(later, node, abandoned);
        if (hours == 0) {
          assertClientsWork(later.http(node), shelf);
        }
      }
    }
  }

  @Test
  void anEditOfSynonymsThatSpansARestoreOverwritesNoOthersOfTheSameSeq() throws Exception {
    Path shelf = directory.resolve("backups");
    JsonNode stale;
    try (var original = new Site("original")) {
      tessera(0, "init", "--coordinators", original.ensemble);
      original.serve("a1", "a2");
      original.put("a1", "kept");
      tessera(0, "backup", "take", "--to", original.http("a1"), "--dir", shelf);
      original.put("a1", "lost");
      original.setSynonym("a1", "couch", "if_since=0");
      stale = original.get("a1", SYNONYMS + "fresh=true&wait_ms=5000").json();
    }
    try (var restored = new Site("restored")) {
      restored.restore(shelf, "b1", List.of());
      restored.serve("b1", "b2");
      restored.setSynonym("b1", "settee", "if_since=0");
      JsonNode own = restored.get("b1", SYNONYMS + "fresh=true&wait_ms=5000").json();
      assertThat(own.path("since")).isEqualTo(stale.path("since"));
      String bare = "if_since=" + stale.path("since");

      assertThat(restored.setSynonym("b1", "divan", bare).code()).isEqualTo("invalid_request");
      assertThat(
              restored
                  .setSynonym("b1", "divan", bare + "&token=" + stale.path("token").asString())
                  .code())
          .isEqualTo("write_lost");
      assertThat(
              restored
                  .setSynonym("b1", "divan", bare + "&token=" + own.path("token").asString())
                  .code())
          .isEmpty();
    }
  }

  private void assertClientsWork(String address, Path shelf) throws Exception {
    try (Tessera client = Tessera.connect(address)) {
      String snapshot = client.snapshotToken();
      client.delete("saved");
      assertThat(client.get("saved", Query.all().at(snapshot))).isPresent();
      assertThat(tessera(0, "export", "--to", address, "--at", snapshot)).contains("saved");
    }
    assertThat(tessera(0, "export", "--to", address)).contains("kept").doesNotContain("saved");
    tessera(0, "backup", "take", "--to", address, "--dir", shelf);
    assertThat(tessera(0, "backup", "verify", "--dir", shelf).lines())
        .hasSize(2)
        .allMatch(line -> line.matches("cluster .*: sound"));
  }

  private static void assertIsLost(Site site, String node, JsonNode write) throws IOException {
    assertThat(site.search(node, "token", write.path("token")).code()).isEqualTo("write_lost");
    assertThat(site.search(node, "at", write.path("token")).code()).isEqualTo("write_lost");
    assertThat(site.search(node, "at", write.path("seq")).code()).isEqualTo("invalid_request");
  }

  private static List<String> behind(int hours) {
    return Clocks.wrapper(Duration.ofHours(-hours));
  }

  /** A new coordinator and its nodes. A node has one directory, and new ports at each site. */
  private final class Site implements AutoCloseable {
    final String ensemble;
    private final Path logs;
    private final Map<String, Process> processes = new HashMap<>();
    private final Map<String, String> addresses = new HashMap<>();

    Site(String name) throws IOException {
      logs = Files.createDirectory(directory.resolve(name));
      ensemble = newAddress();
      // A coordinator takes the next two ports too.
      ports.next();
      ports.next();
      Path data = logs.resolve("coordinator");
      run(
          name,
          List.of(),
          "coordinator",
          "--id=1",
          "--ensemble",
          ensemble,
          "--data",
          data,
          "--new");
    }

    String http(String node) {
      return addresses.computeIfAbsent(node, _ -> newAddress());
    }

    void restore(Path shelf, String node, List<String> clock) throws Exception {
      tessera(
          clock,
          0,
          "restore",
          "--from=" + shelf,
          "--name=" + node,
          "--data=" + directory.resolve(node),
          "--coordinators=" + ensemble);
    }

    void start(String node, List<String> clock) throws IOException {
      String peer = addresses.computeIfAbsent(node + " peer", _ -> newAddress());
      run(
          node,
          clock,
          "node",
          "--name=" + node,
          "--data=" + directory.resolve(node),
          "--coordinators=" + ensemble,
          "--http=" + http(node),
          "--peer=" + peer,
          "--index-memory=256MiB");
    }

    void serve(String... nodes) throws Exception {
      for (String node : nodes) {
        start(node, List.of());
      }
      for (String node : nodes) {
        await(node, "/v1/search?fresh=true", "hits");
      }
    }

    void stop(String node) throws InterruptedException {
      processes.get(node).destroy();
      processes.get(node).waitFor();
    }

    void kill(String node) throws InterruptedException {
      processes.get(node).destroyForcibly().waitFor();
    }

    String recover(int status, String node, String... options) throws Exception {
      var words = Stream.of("recover", "--accept-data-loss", "--to", http(node));
      return tessera(status, Stream.concat(words, Stream.of(options)).toArray());
    }

    JsonNode put(String node, String id) throws Exception {
      await(node, "/v1/search?fresh=true", "hits");
      try (var client = new NodeClient(http(node))) {
        Reply reply = client.write("{\"put\":{\"id\":\"" + id + "\"}}");
        assertThat(reply.code()).as("the write of " + id).isEmpty();
        return reply.json();
      }
    }

    Reply setSynonym(String node, String ofSofa, String condition) throws IOException {
      try (var client = new NodeClient(http(node))) {
        String rules = "{\"synonyms\":[{\"words\":[\"sofa\",\"" + ofSofa + "\"]}]}";
        return client.send("PUT", SYNONYMS + condition, rules);
      }
    }

    List<String> listings(String node) throws IOException {
      return get(node, "/v1/search?fresh=true&wait_ms=5000").json().findValuesAsString("id");
    }

    Reply search(String node, String term, JsonNode value) throws IOException {
      return get(node, "/v1/search?" + term + "=" + value.asString());
    }

    Reply get(String node, String target) throws IOException {
      try (var client = new NodeClient(http(node))) {
        return client.send("GET", target, "");
      }
    }

    void await(String node, String target, String text) throws InterruptedException {
      Await.until(
          text + " in " + target + " of " + node,
          PATIENCE,
          () -> {
            try {
              return get(node, target).text().contains(text);
            } catch (IOException notListeningYet) {
              return false;
            }
          });
    }

    void awaitStayingOut(String node) throws Exception {
      Await.until(
          node + " to refuse the record",
          PATIENCE,
          () ->
              contentOf(logs.resolve(node + ".log").toFile())
                  .matches("(?s).*(belongs to|replaced by) cluster.*"));
      await(node, "/v1/search", "lagging");
    }

    private void run(String name, List<String> clock, Object... arguments) throws IOException {
      ProcessBuilder command = Launcher.command(arguments);
      List<String> words = new ArrayList<>(clock);
      words.addAll(command.command());
      command.environment().put("TESSERA_JAVA_OPTS", "-Xmx512m");
      var log = ProcessBuilder.Redirect.appendTo(logs.resolve(name + ".log").toFile());
      processes.put(name, command.command(words).redirectOutput(log).start());
    }

    private String newAddress() {
      return "127.0.0.1:" + ports.next();
    }

    @Override
    public void close() {
      processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    }
  }
}

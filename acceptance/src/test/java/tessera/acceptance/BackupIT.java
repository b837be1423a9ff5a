package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Launcher.tessera;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.cluster.Await;
import tessera.bench.faults.Clocks;
import tessera.bench.workload.Workload;
import tessera.cli.backup.BackupDescription;
import tessera.cli.backup.BackupDownload;
import tessera.cli.backup.BackupRepository;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.index.schema.Schema;
import tessera.verify.history.Answer;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.JsonNode;

@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackupIT {
  private static final int LISTINGS = 20_000;
  private static final int MAX_PIN_AGE_SECONDS = 2;
  private static final JsonNode SYNONYMS = Json.parse("[{\"from\":\"sofa\",\"to\":\"bada\"}]");

  private final Workload workload = new Workload(1, LISTINGS);

  /** In the order of their seqs, since one thread sends them. */
  private final List<String> batches = new ArrayList<>();

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void aBackupThatOutlastsItsPinUnderLoadRestoresExactly() throws Exception {
    Path shelf = directory.resolve("backups");
    Answer later;
    BackupDescription backup;
    try (Testbed bed =
        new Testbed(directory.resolve("old"), 2, Testbed.limits(1, MAX_PIN_AGE_SECONDS, 0))) {
      String node = bed.replicas().getFirst();
      String address = bed.cluster.node(node).address().http();
      for (int from = 0; from < LISTINGS; from += 1000) {
        commit(bed, lines(from, 1000).mapToObj(n -> "{\"put\":" + workload.listing(n) + "}"));
      }
      change(bed);
      bed.driver.setSynonyms(SYNONYMS);
      batches.add("{\"delete\":{\"id\":\"x\"}}"); // Stands for the seq that the synonyms took.
      // More than a node gives at a time, so each must have been ended.
      for (int i = 0; i < 3; i++) {
        interruptBackup(address, directory.resolve("interrupted-" + i));
      }
      Process slow =
          Launcher.start("backup", "take", "--to", address, "--dir", shelf, "--max-rate=1MiB");
      long oldestMeanwhile = 0;
      while (slow.isAlive()) {
        oldestMeanwhile = bed.status(node, "oldest_snapshot");
        change(bed);
      }
      assertThat(slow.exitValue())
          .as(new String(slow.getInputStream().readAllBytes(), UTF_8))
          .isZero();
      backup = new BackupRepository(shelf).find(null);
      assertThat(oldestMeanwhile).isGreaterThan(backup.snapshot());

      later = change(bed);
      tessera(0, "backup", "take", "--to", address, "--dir", shelf);
      assertThat(new BackupRepository(shelf).find(null).snapshot()).isEqualTo(later.seq());
      Await.until(
          "a backup of the idle cluster that copies next to nothing",
          PATIENCE,
          () -> takeAgain(address, shelf).matches("(?s).*of which (\\d+ B|\\d\\d?\\.\\d KiB).*"));
    }
    assertThat(tessera(0, "backup", "verify", "--dir", shelf)).contains(": sound");

    Path restored = directory.resolve("new");
    try {
      // It fails after the copy, and must leave nothing in the next try's way.
      assertThat(tessera(1, "cluster", "up", "--dir", restored, "--from", shelf, "--max-lag=77s"))
          .contains("nothing was changed");
      tessera(
          0, "cluster", "up", "--dir", restored, "--from", shelf, "--snapshot", backup.snapshot());
      for (String address : addresses(restored)) {
        try (var client = new NodeClient(address)) {
          assertThat(export(client)).isEqualTo(expectedAt(backup.snapshot()));
          assertThat(client.synonyms().json().path("synonyms")).isEqualTo(SYNONYMS);
          assertThat(client.search("{\"q\":\"sofa\"}").json().path("hits")).isNotEmpty();
          assertThat(client.get("x", Map.of("token", backup.token())).code())
              .isEqualTo("not_found");
          assertThat(client.get("x", Map.of("token", later.token())).code())
              .isEqualTo("write_lost");
          assertThat(client.get("x", Map.of("at", later.token())).code()).isEqualTo("write_lost");
          assertThat(client.get("x", Map.of("at", later.seq())).code())
              .isEqualTo("invalid_request");
          assertThat(client.write("{\"delete\":{\"id\":\"x\"}}").json().path("seq").asLong())
              .isGreaterThan(backup.snapshot());
        }
      }
    } finally {
      tessera(0, "cluster", "down", "--dir", restored);
    }

    Path damaged = shelf.resolve(backup.files().getFirst().nameInRepository());
    byte[] bytes = Files.readAllBytes(damaged);
    bytes[bytes.length / 2] ^= 1;
    Files.write(damaged, bytes);
    assertThat(tessera(1, "backup", "verify", "--dir", shelf))
        .contains(damaged.getFileName().toString());
    Path refused = directory.resolve("refused");
    assertThat(
            tessera(
                1,
                "cluster",
                "up",
                "--dir",
                refused,
                "--from",
                shelf,
                "--snapshot",
                backup.snapshot()))
        .contains("fails its checksum");
  }

  @Test
  void aCloneHasTheVersionsSynonymsAndKeys() throws Exception {
    Path shelf = directory.resolve("backups");
    byte[] batch =
        """
        {"put": {"id": "kept", "title": "Red sofa"}, "version": 10}
        {"delete": {"id": "gone"}, "version": 10}"""
            .getBytes(UTF_8);
    JsonNode first;
    try (Testbed bed = new Testbed(directory.resolve("old"), 1, Testbed.limits(5, 300, 0));
        var client = new NodeClient(bed.cluster.nodes().getFirst().address().http())) {
      first = client.write(batch, "key").json();
      client.setSynonyms("{\"synonyms\": [{\"words\": [\"sofa\", \"couch\"]}]}");
      takeAgain(client.address(), shelf);
    }

    Path clone = directory.resolve("clone");
    try {
      tessera(0, "cluster", "up", "--dir", clone, "--replicas=1", "--from", shelf, "--clone");
      try (var client = new NodeClient(addresses(clone).getFirst())) {
        assertThat(client.search("{\"q\": \"couch\"}").json().path("hits")).hasSize(1);
        assertThat(client.write(batch, "key").json().path("seq")).isEqualTo(first.path("seq"));
        String late =
            """
            {"patch": {"id": "kept", "title": "Blue sofa"}, "version": 9}
            {"put": {"id": "gone"}, "version": 9}""";
        assertThat(client.write(late).json().path("stale")).hasToString("[\"kept\",\"gone\"]");
        assertThat(client.get("kept", Map.of("token", first.path("token").asString())).code())
            .isEqualTo("invalid_request");
      }
    } finally {
      tessera(0, "cluster", "down", "--dir", clone);
    }
  }

  @Test
  void aClusterThatWaitsGivesOnlyABestEffortBackup() throws Exception {
    Path shelf = directory.resolve("backups");
    Answer last;
    try (Testbed bed = new Testbed(directory.resolve("old"), 1, Testbed.limits(5, 300, 0))) {
      var standby = bed.cluster.node(bed.replicas().getFirst());
      String primary = bed.primary();
      last = bed.commit("{\"put\":{\"id\":\"x\"}}");
      standby.kill();
      bed.kill(primary);
      standby.start();
      String address = standby.address().http();
      Await.until("the standby to answer", PATIENCE, () -> !bed.replicas().isEmpty());

      assertThat(tessera(1, "backup", "take", "--to", address, "--dir", shelf))
          .contains("--best-effort");
      tessera(0, "backup", "take", "--to", address, "--dir", shelf, "--best-effort");
    }
    assertThat(tessera(0, "backup", "verify", "--dir", shelf))
        .contains("may lack acknowledged writes");

    Path restored = directory.resolve("new");
    try {
      tessera(0, "cluster", "up", "--dir", restored, "--replicas=1", "--from", shelf);
      try (var client = new NodeClient(addresses(restored).getFirst())) {
        assertThat(client.get("x", Map.of("token", last.token())).isOk()).isTrue();
      }
    } finally {
      tessera(0, "cluster", "down", "--dir", restored);
    }
  }

  @Test
  void aBackupIsTakenThroughAnyNodes() throws Exception {
    Path shelf = directory.resolve("backups");
    try (Testbed bed = new Testbed(directory.resolve("old"), 1, Testbed.limits(5, 300, 0));
        var one = new NodeClient(bed.cluster.nodes().getFirst().address().http());
        var other = new NodeClient(bed.cluster.nodes().getLast().address().http())) {
      bed.commit("{\"put\":{\"id\":\"x\"}}");
      BackupDownload.Node balancer =
          (path, json) -> {
            Reply reply = (path.equals("/v1/backup") ? one : other).send("POST", path, json);
            assertThat(reply.code()).as(path).isEmpty();
            return reply;
          };
      // More than a node gives at a time, so each must have been ended. The later ones compare.
      for (int i = 0; i < 3; i++) {
        try (var download = new BackupDownload(shelf, balancer, Long.MAX_VALUE)) {
          assertThat(download.take().listings()).isEqualTo(1);
        }
      }
    }
    assertThat(tessera(0, "backup", "verify", "--dir", shelf)).contains(": sound");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 24})
  void aRestoreOfAnEarlierBackupAnswersForNoSeqOfAnEarlierRestore(int firstClockLeadHours)
      throws Exception {
    Path shelf = directory.resolve("backups");
    List<Long> snapshots = new ArrayList<>();
    try (Testbed bed = new Testbed(directory.resolve("old"), 1, Testbed.limits(5, 300, 0))) {
      for (int i = 0; i < 2; i++) {
        snapshots.add(bed.commit("{\"put\":{\"id\":\"x\"}}").seq());
        takeAgain(bed.cluster.node(bed.primary()).address().http(), shelf);
      }
    }

    List<JsonNode> earlier = List.of();
    for (long snapshot : snapshots.reversed()) {
      Path restored = directory.resolve("from-" + snapshot);
      boolean ahead = earlier.isEmpty() && firstClockLeadHours > 0;
      try {
        tessera(
            ahead ? Clocks.wrapper(Duration.ofHours(firstClockLeadHours)) : List.of(),
            0,
            "cluster",
            "up",
            "--dir",
            restored,
            "--replicas=1",
            "--from",
            shelf,
            "--snapshot",
            snapshot);
        try (var client = new NodeClient(addresses(restored).getFirst())) {
          List<JsonNode> written = new ArrayList<>();
          for (int i = 0; i < 5; i++) {
            written.add(client.write("{\"put\":{\"id\":\"x\"}}").json());
          }
          for (JsonNode lost : earlier) {
            assertThat(client.get("x", Map.of("at", lost.path("seq").asLong())).code())
                .isEqualTo("invalid_request");
            assertThat(client.get("x", Map.of("at", lost.path("token").asString())).code())
                .isEqualTo("write_lost");
            assertThat(client.get("x", Map.of("token", lost.path("token").asString())).code())
                .isEqualTo("write_lost");
          }
          assertThat(written.getLast().path("seq").asLong()).isLessThan(1L << 53);
          earlier = written;
        }
      } finally {
        tessera(0, "cluster", "down", "--dir", restored);
      }
    }
  }

  static List<String> addresses(Path cluster) throws IOException {
    JsonNode file = Json.parse(Files.readAllBytes(cluster.resolve("cluster.json")));
    return file.path("nodes").findValuesAsString("http");
  }

  private static void interruptBackup(String address, Path shelf) throws Exception {
    Process backup =
        Launcher.start("backup", "take", "--to", address, "--dir", shelf, "--max-rate=1KiB");
    Await.until("a partial file", PATIENCE, () -> hasPartialFile(shelf));
    backup.toHandle().destroy();
    assertThat(new String(backup.getInputStream().readAllBytes(), UTF_8))
        .contains("tessera: interrupted");
  }

  private static boolean hasPartialFile(Path shelf) {
    String[] names = shelf.toFile().list((_, name) -> name.endsWith(".part"));
    return names != null && names.length > 0;
  }

  private Answer change(Testbed bed) throws InterruptedException {
    return commit(bed, lines(batches.size() * 200L, 200).mapToObj(workload::write));
  }

  private Answer commit(Testbed bed, Stream<String> lines) throws InterruptedException {
    batches.add(lines.collect(joining("\n")));
    return bed.commit(batches.getLast());
  }

  private static LongStream lines(long from, int count) {
    return LongStream.range(from, from + count);
  }

  private static String takeAgain(String address, Path shelf) {
    try {
      return tessera(0, "backup", "take", "--to", address, "--dir", shelf);
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private List<JsonNode> expectedAt(long snapshot) {
    var oracle = new Oracle(Schema.listings());
    batches.stream().limit(snapshot).forEach(batch -> oracle.apply(batch.getBytes(UTF_8)));
    return oracle.export(snapshot, Json.object()).<JsonNode>map(listing -> listing).toList();
  }

  private static List<JsonNode> export(NodeClient client) throws IOException {
    return client
        .send("POST", "/v1/export", "{}")
        .text()
        .lines()
        .map(Json::parse)
        .filter(line -> line.has("listing"))
        .map(line -> line.get("listing"))
        .toList();
  }
}

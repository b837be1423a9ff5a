package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Launcher.tessera;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.ExportStream;
import tessera.client.Listing;
import tessera.client.NodeClient;
import tessera.client.Query;
import tessera.client.Reply;
import tessera.client.Tessera;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomRequests;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The feed of changes, over HTTP and through the client and the command. */
@Timeout(600)
class ChangesIT {
  private static final int IDS = 3_000;

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  /** A consumer's copy of one query's matches. */
  private static final class Mirror {
    final Map<String, Listing> listings = new HashMap<>();
    final Query query;
    String token;

    Mirror(Tessera tessera, Query query) {
      this.query = query.fresh();
      apply(tessera.export(this.query));
    }

    void followAndCheck(Tessera tessera) {
      apply(tessera.export(query.since(token)));
      assertThat(listings).isEqualTo(new Mirror(tessera, query).listings);
    }

    private void apply(ExportStream export) {
      try (export) {
        List<Listing> all = export.stream().toList();
        assertThat(all).extracting(Listing::id).doesNotHaveDuplicates();
        all.forEach(each -> listings.compute(each.id(), (_, _) -> each.isDeleted() ? null : each));
        token = export.token();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aConsumerThatAppliesTheChangesHasTheWholeExport(int partitions) throws Exception {
    try (var bed = new Testbed(directory.resolve("bed"), partitions, 2, Testbed.limits(2, 300, 0));
        Tessera tessera = Tessera.connect(bed.addresses())) {
      var batches = new RandomBatches(partitions, IDS).withVersions(0.2).withRepeatedPuts(0.2);
      bed.commit(new String(batches.batch(IDS), UTF_8));
      tessera(0, "set", "--keep-changes", "none", "--to", bed.addresses()[0]);
      String unkept = new Mirror(tessera, Query.all()).token;
      assertThat(since(bed.addresses()[0], unkept, Testbed.fresh()).status()).isEqualTo(410);
      bed.commit("{\"put\":{\"id\":\"early\"}}");
      tessera(0, "set", "--keep-changes", "1GiB", "--to", bed.addresses()[0]);
      theRecipeWorks(bed);
      aTokenKeepsItsSelection(tessera);
      assertThat(since(bed.addresses()[0], unkept, Testbed.fresh()).status()).isEqualTo(410);

      JsonNode filter = new RandomRequests(partitions, IDS).filter(2);
      List<Mirror> mirrors =
          List.of(
              new Mirror(tessera, Query.all()),
              new Mirror(tessera, Query.all().where("stock", 1, 2, 3, 4).fields("price")),
              new Mirror(tessera, Query.all().with("exclude", filter)));
      for (int round = 0; round < 12; round++) {
        for (int i = 0; i < 8; i++) {
          bed.commit(new String(batches.batch(1 << round), UTF_8));
        }
        bed.commit("{\"patch_where\":{\"stock\":%d},\"add\":{\"stock\":1}}".formatted(round));
        bed.commit("{\"delete_where\":{\"stock\":%d}}".formatted(11 - round));
        if (round == 6) {
          bed.kill(bed.primary());
        }
        mirrors.forEach(mirror -> mirror.followAndCheck(tessera));
      }
    }
  }

  private static void aTokenKeepsItsSelection(Tessera tessera) {
    Query few = Query.all().where("stock", 1).where("brand", "acme");
    String token = new Mirror(tessera, few).token;

    tessera.export(Query.all().where("brand", "acme").where("stock", 1).since(token)).close();
    assertThat(tessera.search(Query.all().at(token)).token()).isNotEmpty();
    for (Query other : List.of(Query.all(), Query.all().where("stock", 1), few.fields("price"))) {
      assertThatThrownBy(() -> tessera.export(other.since(token)))
          .hasMessageContaining("with the same filter");
    }
    String whole = new Mirror(tessera, Query.all()).token;
    assertThatThrownBy(() -> tessera.export(few.since(whole)))
        .hasMessageContaining("with the same filter");
  }

  private void theRecipeWorks(Testbed bed) throws Exception {
    String node = bed.addresses()[0];
    Manual.run("changes.md", "Following the changes", directory, Map.of("NODE", node));
    Path changes = directory.resolve("changes.ndjson");
    Path token = directory.resolve("token");
    assertThat(changes).isEmptyFile();

    bed.commit("{\"put\":{\"id\":\"late\"}}\n{\"delete\":{\"id\":\"early\"}}");
    tessera(0, "export", changes, "--to", node, "--since", Files.readString(token).strip());
    assertThat(Files.readAllLines(changes))
        .containsExactlyInAnyOrder(
            "{\"put\":{\"id\":\"late\"}}", "{\"delete\":{\"id\":\"early\"}}");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theFeedGoesOnPastNewFieldsUnlessOneRoundsStoredValues(int partitions) throws Exception {
    try (var bed =
            new Testbed(directory.resolve("bed"), partitions, 1, Testbed.limits(15, 300, 0));
        Tessera tessera = Tessera.connect(bed.addresses());
        var client = new NodeClient(bed.addresses()[0])) {
      String node = bed.addresses()[0];
      Path changes = directory.resolve("changes.ndjson");
      Path saved = directory.resolve("token");
      bed.commit(
          """
          {"put":{"id":"a","grams":"heavy","props.plug":"EU","look":[0.5,0.25]}}
          """);
      String first = new Mirror(tessera, Query.all()).token;
      tessera(0, "schema", "add", "grams", "--type", "integer", "--to", node);
      tessera(0, "schema", "add", "props", "--type", "attributes", "--to", node);
      bed.commit("{\"patch\":{\"id\":\"a\",\"stock\":1}}");
      Map<String, Listing> before = new Mirror(tessera, Query.all()).listings;

      // The command and other clients take each other's tokens.
      tessera(0, "export", changes, "--since", first, "--save-token", saved, "--to", node);
      String second = Files.readString(saved).strip();
      assertThat(since(node, second, Testbed.fresh()).status()).isEqualTo(200);
      assertThat(changes).content().contains("heavy");
      assertThat(client.write(Files.readString(changes)).status()).isEqualTo(200);
      assertThat(new Mirror(tessera, Query.all()).listings).isEqualTo(before);

      tessera(0, "schema", "add", "look", "--type", "vector", "--dimensions", 2, "--to", node);
      assertThat(since(node, second, Testbed.fresh()).code()).isEqualTo("snapshot_expired");
      String third = new Mirror(tessera, Query.all()).token;
      tessera(0, "schema", "add", "colour", "--type", "keyword", "--to", node);
      assertThat(since(node, third, Testbed.fresh()).status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 2"})
  void aRestoredClusterGivesNoPartOfTheChanges(int partitions, int restored) throws Exception {
    Path shelf = directory.resolve("backups");
    Mirror mirror;
    String lost;
    try (var bed =
            new Testbed(directory.resolve("old"), partitions, 1, Testbed.limits(15, 300, 0));
        Tessera tessera = Tessera.connect(bed.addresses())) {
      String node = bed.addresses()[0];
      bed.commit("{\"put\":{\"id\":\"gone\"}}");
      mirror = new Mirror(tessera, Query.all());
      bed.commit("{\"delete\":{\"id\":\"gone\"}}");
      bed.commit(
          IntStream.range(1, 1_500)
              .mapToObj("{\"put\":{\"id\":\"k%d\"}}"::formatted)
              .collect(joining("\n")));
      cursorsAndRefusals(bed.addresses(), mirror.token);
      tessera(0, "backup", "take", "--to", node, "--dir", shelf);
      for (int i = 0; i < 5; i++) {
        bed.commit("{\"put\":{\"id\":\"lost%d\"}}".formatted(i));
      }
      lost = new Mirror(tessera, Query.all()).token;
    }

    Path next = directory.resolve("new");
    try {
      tessera(
          0,
          "cluster",
          "up",
          "--dir",
          next,
          "--from",
          shelf,
          "--replicas=1",
          "--partitions=" + restored);
      String node = BackupIT.addresses(next).getLast();
      assertThat(since(node, lost, Testbed.fresh()).code()).isEqualTo("write_lost");
      assertThat(tessera(1, "export", "--since", lost, "--to", node)).contains("write_lost");
      try (Tessera tessera = Tessera.connect(node);
          var client = new NodeClient(node)) {
        if (restored != partitions) {
          assertThat(since(node, mirror.token, Testbed.fresh()).code())
              .isEqualTo("snapshot_expired");
          mirror = new Mirror(tessera, Query.all());
        }
        assertThat(client.write("{\"delete\":{\"id\":\"k1\"}}").status()).isEqualTo(200);
        mirror.followAndCheck(tessera);
        assertThat(mirror.listings).hasSize(1_498);
      }
    } finally {
      tessera(0, "cluster", "down", "--dir", next);
    }
  }

  private static void cursorsAndRefusals(String[] nodes, String token) throws Exception {
    List<JsonNode> lines = linesOf(since(nodes[0], token, Testbed.fresh()));
    assertThat(lines.get(1)).isEqualTo(Json.object().put("deleted", "gone"));
    assertThat(lines.getLast().path("count").asInt()).isEqualTo(1_500);
    ObjectNode after = Json.object().set("after", lines.get(1_001).required("cursor"));
    assertThat(linesOf(since(nodes[1], token, after)).subList(1, 501))
        .isEqualTo(lines.subList(1_002, 1_502));

    String next = lines.getFirst().path("token").asString();
    assertThat(linesOf(since(nodes[1], next, Json.object()))).hasSize(2);
    for (ObjectNode refused :
        List.of(
            after,
            Json.object().put("at", token),
            Json.object().put("q", "kettle"),
            Json.object().put("versions", true),
            Json.object().put("deleted", true),
            Json.object().put("misfits", "price"))) {
      assertThat(since(nodes[0], next, refused).code())
          .as("%s", refused)
          .isEqualTo("invalid_request");
    }
    assertThat(since(nodes[0], "7", Json.object()).text()).contains("since: must be the token");
  }

  private static List<JsonNode> linesOf(Reply reply) {
    return reply.text().lines().map(Json::parse).toList();
  }

  private static Reply since(String node, String token, ObjectNode others) throws Exception {
    try (var client = new NodeClient(node)) {
      return client.send("POST", "/v1/export", others.deepCopy().put("since", token).toString());
    }
  }
}

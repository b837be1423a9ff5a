package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.schema.Schema;
import tessera.index.search.request.ExportRequest;
import tessera.store.changes.ChangeScan;
import tessera.store.changes.ChangeScan.Change;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomRequests;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The oracle's export of any earlier snapshot, with the changes since, is its export of now. */
class FeedOfChangesTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 20));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void afterEveryBatch(long seed, @TempDir Path directory) {
    int idCount = 4 << (seed % 10);
    var random = new SplittableRandom(seed);
    double versioned = seed % 3 == 0 ? 0.5 : 0;
    RandomBatches plain =
        new RandomBatches(seed, idCount).withVersions(versioned).withRepeatedPuts(0.3);
    RandomBatches dependent =
        new RandomBatches(~seed, idCount)
            .withVersions(versioned)
            .withRestores()
            .withDependentLines(0.6, true, _ -> true);
    var requests = new RandomRequests(seed, idCount);
    long memoryBytes = seed % 4 == 1 ? 0 : Long.MAX_VALUE;
    try (var catalogue =
        new Catalogue(directory, Schema.listings(), Schema.listings(), memoryBytes)) {
      for (int i = 0; i < 60; i++) {
        catalogue.apply(i % 5 == 0 ? plain.batch(2 * idCount) : dependent.batch(6));
        if (i % 7 == 6) {
          catalogue.mergeOnce();
        } else if (i == 30) {
          catalogue.restart();
        }
        ObjectNode narrow = requests.export().retain("filter", "exclude", "fields");
        ObjectNode scoped = Json.object().set("scope", requests.filter(2));
        for (ObjectNode body : List.of(Json.object(), narrow, scoped)) {
          check(catalogue, body, random.nextLong(catalogue.oracle.seq() + 1), random);
        }
      }
    }
  }

  private static void check(
      Catalogue catalogue, ObjectNode body, long sinceSeq, SplittableRandom random) {
    Oracle oracle = catalogue.oracle;
    Map<String, JsonNode> mirror = byId(oracle, sinceSeq, body);
    for (int part = 0, parts = random.nextInt(1, 4); part < parts; part++) {
      ObjectNode slice = body.deepCopy();
      slice.putArray("part").add(part).add(parts);
      List<Change> changes = read(catalogue.snapshot(), slice, sinceSeq, random.nextInt(1, 128));
      assertThat(changes).extracting(Change::id).isSorted().doesNotHaveDuplicates();
      for (Change change : changes) {
        mirror.compute(
            change.id().utf8ToString(),
            (_, _) ->
                change.listing() == null ? null : Json.parse(change.listing().utf8ToString()));
      }
    }
    assertThat(mirror)
        .as("%s since %d", body, sinceSeq)
        .isEqualTo(byId(oracle, oracle.seq(), body));
  }

  /** Starts again from a cursor after every so many changes. */
  private static List<Change> read(Snapshot snapshot, JsonNode body, long sinceSeq, int stretch) {
    List<Change> changes = new ArrayList<>();
    while (true) {
      var scan =
          new ChangeScan(
              snapshot.manifest().orElseThrow().changes(),
              snapshot.config(),
              snapshot.index(),
              ExportRequest.parse(body, snapshot.index().schema()),
              sinceSeq,
              changes.isEmpty() ? new BytesRef() : changes.getLast().id());
      List<Change> next = List.of();
      while (next.isEmpty() && !scan.isDone()) {
        next = scan.step();
      }
      if (next.isEmpty()) {
        return changes;
      }
      next.stream().limit(stretch).forEach(changes::add);
    }
  }

  private static Map<String, JsonNode> byId(Oracle oracle, long seq, JsonNode body) {
    return oracle
        .export(seq, body)
        .collect(Collectors.toMap(listing -> listing.get("id").stringValue(), listing -> listing));
  }
}

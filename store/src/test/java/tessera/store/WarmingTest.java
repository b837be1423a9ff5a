package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.search.Searcher;
import tessera.index.search.request.RecentSearches;
import tessera.index.search.request.SearchRequest;
import tessera.store.config.Tuning;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;
import tools.jackson.databind.JsonNode;

/** A replica builds a merge's tables as it arrives. Its primary, which does not, is the oracle. */
class WarmingTest {
  private static final List<String> SEARCHES =
      List.of(
          "{'q':'w1','prefix':true,'filter':{'stock':{'gt':0}}}",
          "{'q':'ketle w2','prefix':true,'typos':true}",
          "{'filter':{'category':'c1','stock':{'gt':0}},'sort':'price:asc'}",
          "{'filter':{'price':{'gte':10,'lte':90}},'count_up_to':'all'}",
          "{'filter':{'stock':{'gt':0}},'facets':['category'],'count_up_to':'all'}",
          "{'q':'kettle','facets':['category'],'sort':'stock:desc'}");

  private final SplittableRandom random = new SplittableRandom(1);
  private final Searcher searcher = new Searcher();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tablesThatAreBuiltAheadFollowTheLateChangesAndNoneAreIfTheLogWaits(
      boolean isHurried, @TempDir Path directory) {
    try (Rig primary = new Rig(directory.resolve("primary")).lead();
        Rig replica = new Rig(directory.resolve("replica"))) {
      replica.tuning = new Tuning(Duration.ofMillis(25), 1 << 20, 64, 4, 1 << 20);
      replica.restart();
      int warmings = 0;
      for (int round = 0; round < 24; round++) {
        long seq = primary.save(changes(1)).seq();
        primary.write(changes(900), null);
        replica.follow(primary);
        for (Blob offer : primary.writer.offers()) {
          for (int i = 0; i < 1_000; i++) {
            answer(replica, seq, SEARCHES.get(random.nextInt(SEARCHES.size())));
          }
          byte[] bytes = primary.read(offer, 0, (int) offer.lengthBytes());
          replica.store.blobs().write(offer, bytes, () -> {});
          if (isHurried) {
            replica.store.blobs().hurry(offer);
          }
          replica.loop.settle();
          try (Snapshot newest = replica.store.snapshots().newest()) {
            warmings += RecentSearches.of(newest.index()).take() == null ? 1 : 0;
          }
        }
        long merged = primary.save(changes(100)).seq();
        replica.follow(primary);
        for (String search : SEARCHES) {
          assertThat(answer(replica, merged, search)).isEqualTo(answer(primary, merged, search));
          assertThat(answer(replica, seq, search)).isEqualTo(answer(primary, seq, search));
        }
      }
      assertThat(warmings > 0).isNotEqualTo(isHurried);
    }
  }

  private String changes(int count) {
    return Stream.generate(this::change).limit(count).collect(joining()).replace('\'', '"');
  }

  private String change() {
    String id = "k" + random.nextInt(6_000);
    String numbers = "'stock':%d,'price':%d".formatted(random.nextInt(4), random.nextInt(500));
    return switch (random.nextInt(8)) {
      case 0 -> Rig.delete(id);
      case 1, 2, 3 -> "{'patch':{'id':'%s',%s}}\n".formatted(id, numbers);
      default ->
          "{'put':{'id':'%s','title':'kettle w%d','category':'c%d',%s}}\n"
              .formatted(id, random.nextInt(900), random.nextInt(2), numbers);
    };
  }

  private String answer(Rig rig, long seq, String search) {
    try (Snapshot snapshot = rig.store.snapshots().at(seq)) {
      JsonNode members = Json.read(search.replace('\'', '"').getBytes(UTF_8));
      SearchRequest request = SearchRequest.parse(members, Rig.SCHEMA);
      RecentSearches.of(snapshot.index()).note(request, members);
      BytesRefBuilder json = new BytesRefBuilder();
      var _ = searcher.search(snapshot.index(), request, null, SearchContext.UNLIMITED, json);
      return json.get().utf8ToString();
    }
  }
}

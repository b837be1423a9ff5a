package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Json;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.Headlines;
import tessera.index.segment.Segment;
import tessera.store.config.Formats;
import tessera.store.read.Snapshot;

/** A store whose segments are of the format before the column of headlines. */
class OlderSegmentsTest {
  private static final int LISTINGS = Headlines.PIECE_DOCS + 1_000;
  private static final String SEARCH = "{\"q\":\"kettle v3\",\"sort\":\"relevance\"}";

  @TempDir Path path;

  @Test
  void theyDeriveTheirHeadlinesWithinTheBudgetOnceTheyAreLoaded() {
    try (Rig rig = new Rig(path)) {
      rig.formats = new Formats(Formats.WIRE, Formats.LOG, 5, Rig.SCHEMA.analysis().version());
      rig.lead();
      for (int first = 0; first < LISTINGS; first += LISTINGS / 4) {
        rig.save(Rig.puts(first, LISTINGS / 4, 3));
      }
      rig.rest();
      rig.restart();
      rig.lead();
      assertThat(only(rig).bytes().version()).isEqualTo(5);
      assertThat(only(rig).headlines().has(0)).isFalse();
      String expected = answer(rig);
      long tablesBefore = rig.store.storage().memory().tables();

      rig.loop.pass(Duration.ofSeconds(3));

      assertThat(only(rig).headlines().has(LISTINGS - 1)).isTrue();
      assertThat(rig.store.storage().memory().tables() - tablesBefore)
          .isBetween(20L * LISTINGS, 25L * LISTINGS);
      assertThat(answer(rig)).isEqualTo(expected);
      assertThat(rig.damage).isEmpty();
    }
  }

  private static Segment only(Rig rig) {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      assertThat(newest.index().segments()).hasSize(1);
      return newest.index().segments().getFirst().segment();
    }
  }

  private static String answer(Rig rig) {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      SearchRequest request = SearchRequest.parse(Json.read(SEARCH.getBytes(UTF_8)), Rig.SCHEMA);
      BytesRefBuilder json = new BytesRefBuilder();
      var _ = new Searcher().search(newest.index(), request, null, () -> {}, json);
      return json.get().utf8ToString();
    }
  }
}

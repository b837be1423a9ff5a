package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Filter;
import tessera.client.Listing;
import tessera.client.Page;
import tessera.client.Query;
import tessera.client.Tessera;

/** Scopes, phrases, places and the rest, as the Java client and the commands use them. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RefinedSearchesIT extends InBothLayouts {
  private static final String TABLE =
      """
      id,title,seller,category,price,created,popularity,place
      berlin,Oak table lamp,a,Home/Light,20,2026-01-01T00:00:00Z,3,"52.52, 13.40"
      potsdam,Leather lamp table,a,Home/Tables,90,2026-01-02T00:00:00Z,2,"[52.39,13.06]"
      lima,Steel table lamp,b,Office/Light,35,2026-02-01T00:00:00Z,1,"-12.05,-77.04"
      nowhere,Candle,b,Home/Light,2,2026-01-01T00:00:00Z,0,
      """;

  /** LightGBM's, for one tree that favours what costs over 30. */
  private static final String MODEL =
      """
      tree
      version=v4
      num_tree_per_iteration=1
      max_feature_idx=0
      Tree=0
      split_feature=0
      threshold=30
      decision_type=2
      left_child=-1
      right_child=-2
      leaf_value=0 1
      end of trees
      """;

  private static final String STORED =
      """
      {"presets": {"b": {"score": "models.dear(price)"}},
       "rules": {"gift": {"q": "Lamps", "pinned": ["nowhere"]}}}
      """;

  @Test
  void aShopSaysItsSearches(@TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    try (Tessera tessera = Tessera.connect(bed.addresses())) {
      String to = "--to=" + bed.addresses()[0];
      Launcher.tessera(0, "schema", "add", "place", "--type", "point", to);
      Launcher.tessera(0, "import", Files.writeString(directory.resolve("in.csv"), TABLE), to);
      Launcher.tessera(0, "export", directory.resolve("out.csv"), to);
      Launcher.tessera(0, "import", directory.resolve("out.csv"), to);
      assertThat(tessera.getFresh("berlin").orElseThrow().toString()).contains("[52.52,13.40]");

      Query lamps = Query.of("lamp").fresh();
      assertThat(ids(tessera, lamps.where(Filter.near("place", 52.4, 13, 50)).ascending("place")))
          .containsExactly("potsdam", "berlin");
      assertThat(
              ids(
                  tessera,
                  lamps
                      .within(Filter.where("seller", "a"))
                      .where(Filter.phrase("title", "table lamp"))))
          .containsExactly("berlin");
      assertThat(ids(tessera, lamps.where(Filter.words("title", "steel")))).containsExactly("lima");
      assertThat(ids(tessera, Query.of("lamp -leather -oak").shopper().fresh()))
          .containsExactly("lima");
      Instant now = Instant.parse("2026-02-01T00:00:00Z");
      Query ranked =
          lamps
              .byRelevance()
              .window(1)
              .ramp("created", now.minusSeconds(86_400), now, 100)
              .candidates("created:desc", 1)
              .also(Map.of("nowhere", 900));
      assertThat(ids(tessera, ranked)).containsExactly("nowhere", "lima", "berlin", "potsdam");

      Page sidebar =
          tessera.search(
              lamps
                  .distinct("seller")
                  .histogram("price", 4)
                  .prefixFacet("category", "Office/", 5)
                  .distinctFacet("seller"));
      assertThat(sidebar.facet("price"))
          .extracting(Page.Bucket::count)
          .containsExactly(2L, 0L, 0L, 1L);
      assertThat(sidebar.facet("category")).containsExactly(new Page.Bucket("Office/Light", 1));
      assertThat(sidebar.facet("seller")).extracting(Page.Bucket::count).containsExactly(1L, 1L);
      Page swatches = tessera.search(lamps.descending("price").distinct("seller").members(2));
      assertThat(swatches.members(0)).extracting(Listing::id).containsExactly("potsdam", "berlin");
      assertThat(swatches.members(1)).extracting(Listing::id).containsExactly("lima");
      Page typing = tessera.search(Query.of("lether la").typos().prefix().suggest(3).fresh());
      assertThat(typing.corrected()).contains("leather la");
      assertThat(typing.suggestions()).containsExactly("leather lamp");

      Page profiled = tessera.search(lamps.byRelevance().facets("seller").with("profile", true));
      assertThat(profiled.json().at("/profile/counts/faceted").intValue()).isEqualTo(3);
      assertThat(profiled.json().at("/profile/micros/wait").longValue() > 0)
          .isEqualTo(partitions > 1);

      rankItsOwnWay(tessera, lamps, directory, to);
    }
  }

  private static void rankItsOwnWay(Tessera tessera, Query lamps, Path directory, String to)
      throws Exception {
    Query dear = lamps.score("params.k * price").param("k", 2).withScores();
    assertThat(tessera.search(dear).scores().getFirst()).containsEntry("score", 180.0);
    assertThat(ids(tessera, lamps.byRelevance().window(1).boost("seller", Map.of("b", 500), 5)))
        .containsExactly("lima", "berlin", "potsdam");
    assertThat(ids(tessera, lamps.spread("seller", 1).pinAt("nowhere", 4)))
        .containsExactly("berlin", "potsdam", "lima", "nowhere");
    assertThat(ids(tessera, lamps.spread("seller", 1)))
        .containsExactly("berlin", "lima", "potsdam");
    assertThat(ids(tessera, dear.promote(Filter.where("seller", "a"), "price:asc", List.of(2))))
        .containsExactly("potsdam", "berlin", "lima");

    Launcher.tessera(
        0, "ranking", "model", "dear", Files.writeString(directory.resolve("model"), MODEL), to);
    Launcher.tessera(0, "ranking", "set", Files.writeString(directory.resolve("set"), STORED), to);
    assertThat(ids(tessera, lamps.preset("b")))
        .containsExactly("nowhere", "potsdam", "lima", "berlin");
    assertThat(ids(tessera, lamps.preset("b").withoutRules())).startsWith("potsdam");
    assertThat(Launcher.tessera(0, "ranking", "show", to)).contains("models.dear(price)");
  }

  private static List<String> ids(Tessera tessera, Query query) {
    return tessera.search(query).hits().stream().map(Listing::id).toList();
  }
}

package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;

/** A page gets what it needs from however far down, when one product or seller has the top. */
class ReadingOnTest extends ShopFixture {
  private static final String SHIRTS = "'q':'shirt','sort':'relevance','limit':4,";

  @ParameterizedTest
  @ValueSource(strings = {"brand", "tags"})
  void variantsUseUpNoList(String product) {
    putMany(150, "plain", "'title':'shirt','popularity':9");
    for (int bid = 1; bid <= 3; bid++) {
      putMany(
          60,
          "p" + bid + "-",
          "'title':'shirt','stock':%1$d,'brand':'p%1$d','tags':['p%1$d','z%1$d']".formatted(bid));
    }
    String search = SHIRTS + "'distinct':'%s',".formatted(product);
    String bidders = "'filter':{'stock':{'gt':0}}";
    String slots = "'candidates':[{%s,'sort':'stock:desc','positions':[2,4]}]".formatted(bidders);
    assertThat(ids(search + slots)).containsExactly("plain0", "p3-0", "plain1", "p2-0");
    assertThat(ids(search + slots + ",'pinned':['p3-7']"))
        .containsExactly("p3-7", "p2-0", "plain0", "p1-0");
    assertThat(ids(search + "'boosts':[{%s,'points':99,'candidates':2}]".formatted(bidders)))
        .containsExactly("p1-0", "p2-0", "plain0", "plain1");
  }

  @Test
  void pinsUseUpNoList() {
    putMany(9, "ad", "'title':'shirt','tags':'ad'");
    putMany(9, "plain", "'title':'shirt','popularity':9");
    String slot = "'candidates':[{'filter':{'tags':'ad'},'positions':[1]}]";
    assertThat(ids(SHIRTS + slot + ",'pinned':['ad0','ad1','ad2','ad3']")).startsWith("ad4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"seller", "tags", "stock"})
  void aCapHoldsWhileOthersMatch(String field) {
    String of =
        "'title':'shirt','seller':'s%1$d','tags':['s%1$d','s9'],'stock':%1$d,'popularity':%1$d";
    putMany(600, "top", of.formatted(9));
    putMany(300, "next", of.formatted(8));
    putMany(2, "last", of.formatted(1));
    for (String sort : List.of("'relevance'", "'best_match'", "['popularity:desc','price:asc']")) {
      String search =
          "'q':'shirt','sort':%s,'spread':{'field':'%s','max':2},'limit':7".formatted(sort, field);
      assertThat(ids(search))
          .containsExactly("top0", "top1", "next0", "next1", "last0", "last1", "top10");
    }
  }

  /** The small seller's first offer is of a product that the large one stands for. */
  @Test
  void aCapBringsUpNoProductTwice() {
    for (int i = 0; i < 90; i++) {
      put("big" + i, "'seller':'big','brand':'p%d','popularity':%d".formatted(i, 100 - i));
    }
    put("copy", "'seller':'small','brand':'p80','popularity':2");
    put("own", "'seller':'small','brand':'new','popularity':1");
    String search = "'distinct':'brand','spread':{'field':'seller','max':2,'depth':8},'limit':4";
    assertThat(ids(search)).containsExactly("big0", "big1", "own", "big2");
  }

  @Test
  void pagesOfAnySizeShowEachHitFromFarDownOnce() {
    putMany(40, "big", "'seller':'big','popularity':9");
    putMany(5, "mid", "'seller':'mid','popularity':5");
    putMany(5, "low", "'seller':'low','popularity':1");
    String search = "'spread':{'field':'seller','max':2,'per':7,'depth':17},'limit':";
    List<String> whole = ids(search + 60);
    assertThat(whole)
        .hasSize(50)
        .startsWith("big0", "big1", "mid0", "mid1", "low0", "low1", "big10");
    Snapshot snapshot = catalogue.snapshot();
    for (int limit = 1; limit < 9; limit++) {
      List<String> shown = new ArrayList<>();
      byte[] after = null;
      do {
        Reader.Page page = new Reader().search(snapshot, json(search + limit), after);
        shown.addAll(Json.parse(page.json()).path("hits").findValuesAsString("id"));
        after = page.next();
      } while (after != null);
      assertThat(shown).isEqualTo(whole);
      assertThat(ids(search + limit + ",'offset':9")).isEqualTo(whole.subList(9, 9 + limit));
    }
  }
}

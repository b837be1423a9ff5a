package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal;
import tessera.index.ranking.EntryKind;
import tessera.index.schema.Schema;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Formulas, presets, rules and composed pages, on listings few enough to work out the answers. */
class OwnRankingTest extends ShopFixture {
  private static final String CHAIRS = "'q':'chair','limit':6,";
  private static final String CHEAP_MODEL =
      "'models':{'cheap':{'features':1,'base':1,'trees':[[[0,20,false],5,0]]}}";

  @Override
  Schema schema() {
    return Schema.listings()
        .with(json("'place':{'type':'point'},'specs':{'type':'attributes'}").toString());
  }

  @BeforeEach
  void fill() {
    putMany(120, "big", "'title':'oak chair','seller':'big','popularity':9,'price':50");
    put("a", "'title':'oak chair','seller':'a','popularity':3,'price':10.5,'place':[0,1]");
    put("b", "'title':'oak chair','seller':'b','popularity':2,'specs':{'size':['S','M']}");
    put("c", "'title':'oak chair','seller':'c','popularity':1,'price':20,'tags':'ad'");
    put("lamp", "'title':'lamp','seller':'c'");
  }

  @Test
  void aFormulaOrdersTheWindow() {
    JsonNode answer =
        answer(
            CHAIRS
                + "'window':200,'scores':true,'params':{'k':2},"
                + "'score':'if(exists(price), params.k * 100 / price, -1) - 3 * -2'");
    assertThat(answer.path("hits").findValuesAsString("id")).startsWith("a", "c", "big0");
    assertThat(answer.at("/scores/1/score").doubleValue()).isEqualTo(16);
    assertThat(answer.at("/scores/1/relevance").doubleValue()).isEqualTo(160);
  }

  @Test
  void aPointIsItsDistanceAndWhatIsNoNumberComesLast() {
    JsonNode answer =
        answer(
            "'q':'chair','filter':{'place':{'near':[0,0]}},'score':'floor(place)','scores':true");
    assertThat(answer.at("/scores/0/score").doubleValue()).isEqualTo(111);
    assertThat(ids("'filter':{'id':['a','b','c']},'score':'sqrt(price - 15) - 1e308'"))
        .containsExactly("c", "a", "b");
  }

  @Test
  void anAbsentRankIsMissing() {
    put("zero", "'title':'lamp','popularity':0");
    put("later", "'title':'lamp'");
    put("cleared", "'title':'lamp','popularity':0");
    put("later", "'title':'lamp','popularity':0");
    put("cleared", "'title':'lamp'");
    catalogue.setRanking(json(CHEAP_MODEL));
    for (String formula : List.of("models.cheap(popularity)", "exists(popularity)")) {
      assertThat(ids("'q':'lamp','score':'%s'".formatted(formula)))
          .containsExactly("later", "zero", "cleared", "lamp");
    }
  }

  @Test
  void aBoostOfValuesBringsItsOwnCandidates() {
    String boost = CHAIRS + "'sort':'relevance','scores':true,'boosts':[{'field':'specs.size',";
    assertThat(ids(boost + "'values':{'M':900}}]")).doesNotContain("b");
    JsonNode answer = answer(boost + "'values':{'S':100,'M':900},'candidates':5}]");
    assertThat(answer.at("/hits/0/id").stringValue()).isEqualTo("b");
    assertThat(answer.at("/scores/0/boosts").intValue()).isEqualTo(900);
  }

  /** The window holds big0, big1, big10, big100 and big101. */
  @Test
  void aListIsTheSameHoweverMuchOfItTheWindowHolds() {
    String search = CHAIRS + "'sort':'relevance','window':5,";
    String some = "'filter':{'id':['big1','big101','big7','c']}";
    String boost = search + "'boosts':[{" + some + ",'points':500,'candidates':%d}]";
    assertThat(ids(boost.formatted(2))).startsWith("big1", "big101", "big0");
    assertThat(ids(boost.formatted(3))).startsWith("big1", "big101", "big7", "big0");
    String slots = search + "'candidates':[{" + some + ",'positions':[2,3]}]";
    assertThat(ids(slots)).startsWith("big0", "big1", "big101");
    assertThat(ids(slots + ",'pinned':['big1']")).startsWith("big1", "big101", "big7");
  }

  @Test
  void spreadCapsASellerWhileThereAreOthers() {
    assertThat(ids(CHAIRS + "'spread':{'field':'seller','max':2}"))
        .containsExactly("big0", "big1", "a", "b", "c", "big10");
    assertThat(ids("'q':'chair','limit':3,'offset':3,'spread':{'field':'seller','max':2}"))
        .containsExactly("big10", "big100", "b");
  }

  @Test
  void pinsAndCandidatesTakePositions() {
    assertThat(
            ids(
                CHAIRS
                    + "'sort':'relevance','pinned':[{'id':'lamp','position':3},'b'],"
                    + "'candidates':[{'filter':{'tags':'ad'},'positions':[5,6]}]"))
        .containsExactly("b", "big0", "lamp", "big1", "c", "big10");
  }

  /** Between any two pages, a hit that was shown is deleted, or some listings come before all. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'spread':{'field':'seller','max':2}",
        "'spread':{'field':'seller','max':2,'per':5,'depth':24}",
        "'spread':{'field':'seller','max':1,'depth':30},'sort':'price:asc','distinct':'brand'",
        "'pinned':[{'id':'lamp','position':20},{'id':'b','position':2}]",
        "'preset':'shopper','window':9,'candidates':[{'sort':'price:asc','positions':[1,11,21]}]"
      })
  void composedPagesInNewerSnapshotsShowEachUnchangedListingOnce(String composing) {
    List<String> unchanged = new ArrayList<>(ids("'q':'chair','limit':200," + composing));
    ObjectNode search = json("'q':'chair','limit':8," + composing);
    List<Snapshot> snapshots = new ArrayList<>();
    List<String> shown = new ArrayList<>();
    byte[] after = null;
    do {
      snapshots.add(catalogue.snapshot());
      Reader.Page page = new Reader().search(snapshots.getLast(), search, after);
      List<String> ids = idsOf(page);
      shown.addAll(ids);
      after = page.next();
      if (snapshots.size() % 3 == 0) {
        putMany(3, snapshots.size() + "new", "'title':'chair','popularity':10,'price':1");
      } else if (after != null) {
        unchanged.remove(ids.getFirst());
        catalogue.apply(
            Stream.of(RandomChanges.operation("delete", json("").put("id", ids.getFirst()))));
      }
    } while (after != null);

    assertThat(shown).doesNotHaveDuplicates().containsAll(unchanged);
    Comparison comparison = new Comparison(catalogue.oracle).alsoInPartitions(3);
    comparison.search(search, snapshots.size(), snapshots.iterator()::next);
    comparison.check();
  }

  /** The first page passes all the positions. Then one slot's holder goes, or both are outbid. */
  @ParameterizedTest
  @CsvSource({"false,''", "true,''", "false,brand", "true,brand"})
  void aSlotThatChangesHandsBehindTheCursorRepeatsAndSkipsNothing(
      boolean isOutbid, String distinct) {
    put("last", "'title':'oak chair','brand':'own','price':30");
    ObjectNode search =
        json(
            "'q':'chair','limit':200,'sort':'relevance','window':9,"
                + "'candidates':[{'sort':'price:asc','positions':[1,3]}]");
    if (!distinct.isEmpty()) {
      search.put("distinct", distinct).put("count_distinct", true);
    }
    Snapshot before = catalogue.snapshot();
    List<String> all = idsOf(new Reader().search(before, search, null));
    Reader.Page page = new Reader().search(before, search.put("limit", 50), null);
    List<String> shown = new ArrayList<>(idsOf(page));
    if (isOutbid) {
      putMany(2, "new", "'title':'oak chair','price':1");
    } else {
      catalogue.apply(Stream.of(RandomChanges.operation("delete", json("'id':'a'"))));
    }
    Snapshot newer = catalogue.snapshot();
    while (page.next() != null) {
      page = new Reader().search(newer, search, page.next());
      shown.addAll(idsOf(page));
    }

    assertThat(shown).doesNotHaveDuplicates().containsAll(all);
    Comparison comparison = new Comparison(catalogue.oracle).alsoInPartitions(3);
    comparison.search(search, 3, List.of(before, newer, newer).iterator()::next);
    comparison.check();
  }

  /** Each partition offers its own first candidates, so together they offer more than one index. */
  @Test
  void anOutbidHolderFaresAlikeInEveryLayout() {
    put("big20", "'title':'oak chair','popularity':9,'price':2");
    ObjectNode search =
        json(
            "'q':'chair','limit':20,'sort':'relevance','window':9,"
                + "'candidates':[{'sort':'price:asc','positions':[1]}]");
    Snapshot held = catalogue.snapshot();
    put("new", "'title':'oak chair','price':1");
    Snapshot outbid = catalogue.snapshot();
    put("big20", "'description':'chair','price':2");
    Snapshot fallen = catalogue.snapshot();

    for (int partitions = 2; partitions <= 3; partitions++) {
      Comparison comparison = new Comparison(catalogue.oracle).alsoInPartitions(partitions);
      Stream<Snapshot> each =
          Stream.concat(Stream.of(held, outbid, outbid), Stream.generate(() -> fallen));
      comparison.search(search, 20, each.iterator()::next);
      comparison.check();
    }
  }

  private static List<String> idsOf(Reader.Page page) {
    return Json.parse(page.json()).path("hits").findValuesAsString("id");
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 30, 200})
  void composedPagesOfAnySizeMakeTheOneOrder(int depth) {
    for (String seller : List.of("d", "e", "f")) {
      putMany(9, seller, "'title':'stool','popularity':4,'seller':'%s'".formatted(seller));
    }
    String pins =
        "{'id':'a','position':%d},{'id':'b','position':%d},{'id':'d5','position':%2$d},'c'"
            .formatted(depth + 1, depth);
    String search =
        "'q':'stool','spread':{'field':'seller','max':2,'per':7,'depth':%d},'pinned':[%s],'limit':"
            .formatted(depth, pins);
    Snapshot snapshot = catalogue.snapshot();
    for (int limit = 1; limit < 9; limit++) {
      List<String> shown = new ArrayList<>();
      byte[] after = null;
      do {
        Reader.Page page = new Reader().search(snapshot, json(search + limit), after);
        shown.addAll(idsOf(page));
        after = page.next();
      } while (after != null);
      assertThat(shown).hasSize(30).isEqualTo(ids(search + 50));
    }
  }

  @Test
  void aRuleLeavesTheShopperTheirCentre() {
    put("far", "'title':'chair','place':[0,3]");
    put("gone", "'title':'chair','place':[0,4]");
    catalogue.setRanking(
        json(
            "'rules':{'local':{'q':'chair','filter':{'place':{'near':[0,0],'km':400}},"
                + "'boosts':[{'field':'place','from':400,'to':0,'points':900}]},"
                + "'other':{'q':'chair','filter':{'place':{'near':[0,9]}}}}"));
    String nearFar = "{'place':{'near':[0,4]}}";
    for (String sort : List.of("'sort':'place:asc','explain':['gone'],", "'sort':'relevance',")) {
      assertThat(ids(CHAIRS + sort + "'filter':" + nearFar)).containsExactly("far", "a");
      assertThat(ids(CHAIRS + sort + "'scope':" + nearFar)).containsExactly("far", "a");
      assertThat(ids(CHAIRS + sort + "'rules':true")).containsExactly("a", "far");
    }
    String twoCentres = "'filter':{'$and':[%s,{'place':{'near':[0,5]}}]}".formatted(nearFar);
    assertThat(ids(CHAIRS + "'sort':'relevance'," + twoCentres)).containsExactly("a", "far");
  }

  @Test
  void eachRulesFilterHasTheLimitsToItself() {
    String most = "{'$and':[{'seller':['a','b']}%s]}".formatted(",{'$not':{'id':1}}".repeat(499));
    String deepest = "{'$not':".repeat(16) + "{'seller':['b','c']}" + "}".repeat(16);
    catalogue.setRanking(
        json(
            "'rules':{'most':{'q':'chair','filter':%s},'deep':{'q':'chair','filter':%s}}"
                .formatted(most, deepest)));
    assertThat(ids(CHAIRS + "'filter':" + most)).containsExactly("b");
    for (String sent : List.of("[{}]", "{}", "'false'", "0")) {
      assertThatThrownBy(
              () -> Reader.parse(json(CHAIRS + "'rules':" + sent), catalogue.snapshot().index()))
          .hasMessage("rules: must be true or false");
    }
  }

  @Test
  void aPresetAndARuleChangeTheSameRequest() {
    String search = CHAIRS + "'preset':'arm','params':{'unused':1}";
    catalogue.setRanking(json("'presets':{'arm':{'preset':'shopper'}}"));
    assertThat(ids(search)).startsWith("big0");
    catalogue.setRanking(
        json(
            CHEAP_MODEL
                + ",'presets':{'arm':{'window':200,'score':'models.cheap(price)'}},"
                + "'rules':{'sale':{'contains':'Chairs','pinned':['lamp'],"
                + "'filter':{'$not':{'seller':'a'}}}}"));
    assertThat(ids(search)).startsWith("lamp", "c", "big0");
    assertThat(ids(search + ",'rules':false")).startsWith("a", "c", "big0");
    assertThat(ids(search + ",'sort':'price:desc'")).startsWith("lamp", "big0");
    assertThat(ids("'q':'oak -chair','preset':'shopper'")).isEmpty();
  }

  @Test
  void rulesThatAreTooMuchTogetherAddWhatFits() {
    String sixty = "'a'" + ",'gone'".repeat(59);
    String boosts = ",{'filter':{'tags':'ad'},'points':1}".repeat(20).substring(1);
    String rule = "'pinned':[%s],'boosts':[%s],'candidates':[{'limit':600},{},{},{'limit':1}]";
    catalogue.setRanking(
        json(
            "'rules':{'one':{'contains':'oak',%s},'two':{'contains':'chair',%s}}"
                .formatted(
                    rule.formatted(sixty, boosts),
                    rule.formatted("'b'," + sixty + ",'lamp'", boosts))));
    String search = "'q':'oak chair','preset':'shopper','scores':true,'limit':200";
    assertThat(ids(search)).startsWith("a", "b").doesNotContain("lamp");
    assertThat(answer(search).path("scores").findValuesAsString("boosts")).contains("32");
    assertThat(ids(search + ",'candidates':[{'positions':[1]}" + ",{'limit':1}".repeat(6) + "]"))
        .containsSequence("a", "b");
  }

  @Test
  void nothingIsStoredThatWouldGetSearchesRefused() {
    Config empty = new Config(schema().toJson(), Limits.DEFAULT);
    Config stored =
        change(CHEAP_MODEL + ",'presets':{'p':{'score':'models.cheap(price) - place'}}")
            .applyTo(empty, 7);
    assertThat(stored.takesSeqAfter(empty)).isTrue();
    assertThat(change(CHEAP_MODEL).applyTo(stored, 8)).isSameAs(stored);
    assertThat(change("'presets':{'p':null}").applyTo(stored, 8).storedRanking().entries())
        .containsOnlyKeys("models.cheap");
    assertNotStored("'models':{'cheap':null}", stored, "presets.p: score: no model \"cheap\"");
    assertNotStored("'presets':{'q':{'score':'sold'}}", stored, "presets.q: score: field \"sold\"");
    assertNotStored("'presets':{'q':{'preset':'p'}}", stored, "presets.q: preset: may only be");
    assertNotStored("'presets':{'q':{'rules':[{}]}}", stored, "presets.q: rules: must be true");
    assertNotStored("'presets':{'shopper':{}}", stored, "presets: the name \"shopper\" must be");
    assertNotStored("'rules':{'r':{'pinned':['a']}}", stored, "rules.r: needs q or contains");
    assertNotStored("'rules':{'r':{'q':'a','boosts':[1]}}", stored, "rules.r: boosts: boost 1");
    assertNotStored(
        "'rules':{'r':{'q':'a','boosts':[{'field':'place','from':9,'to':0,'points':5}]}}",
        stored,
        "rules.r: boosts: boost 1: field \"place\": needs a centre");
    assertNotStored(
        CHEAP_MODEL, empty.withFormats(Formats.OF_FIFTH_RELEASE), "a stored preset, model");
    var toKeyword =
        new ConfigChange.Reindex(json("'fields':{'price':{'type':'keyword'}}").toString());
    assertThatThrownBy(() -> toKeyword.applyTo(stored, 8)).hasMessageStartingWith("presets.p:");
  }

  @Test
  void refusalsSayWhereAndWhy() {
    assertRefused("'score':'price +'", "score: expected a number, a name or \"(\" at character 8");
    assertRefused("'score':'price 2'", "score: expected an operator at character 7");
    assertRefused("'score':'pow(2)'", "score: pow takes 2 arguments");
    assertRefused("'score':'now(1)'", "score: unknown function \"now\"");
    assertRefused("'score':'params.k'", "score: params has no \"k\"");
    assertRefused("'score':'1','sort':'price:asc'", "score: needs \"sort\": \"relevance\"");
    assertRefused(
        "'score':'brand'", "score: field \"brand\": is not a number or a time; give it a boost");
    for (String tooLong : List.of("(".repeat(40), "-".repeat(40), "1+".repeat(300))) {
      assertRefused(
          "'score':'" + tooLong + "1'", "score: may have up to 256 operands, nested 32 deep");
    }
    assertRefused("'spread':{'field':'seller'}", "spread: must be an object with field and max");
  }

  @Test
  void aCursorIsOfOneRanking() {
    String formula = "'score':'params.k * price','params':{'k':%s}";
    assertCursorIsNotShared(formula.formatted(1), formula.formatted(2));
    assertCursorIsNotShared("'score':'price'", "'score':'-price'");
    String values = "'sort':'relevance','boosts':[{'field':'seller','values':{'a':%d,'b':%d}}]";
    assertCursorIsNotShared(values.formatted(1, 2), values.formatted(2, 1));
    String spread = "'spread':{'field':'seller','max':2},'limit':";
    assertCursorIsNotShared(spread + 5, spread + 6);
    assertCursorIsNotShared("'pinned':[{'id':1,'position':2}]", "'pinned':[{'id':1,'position':3}]");
  }

  private static ConfigChange change(String members) {
    return new ConfigChange.SetRanking(EntryKind.takeChanges(json(members)), null);
  }

  private static void assertNotStored(String members, Config config, String message) {
    assertThatThrownBy(() -> change(members).applyTo(config, 9))
        .isInstanceOf(Refusal.class)
        .hasMessageStartingWith(message);
  }
}

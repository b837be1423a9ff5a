package tessera.verify.search;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomLeniency;
import tessera.verify.random.RandomOrders;
import tools.jackson.databind.node.ObjectNode;

/**
 * Listings and queries that spell the same things differently. Catalogues are so small that deletes
 * often take away a word's last listing, or a query's tenth match.
 */
class SpellingCataloguesTest {
  private static final List<String> PHRASES =
      List.of(
          """
          car,pet,carpet,car pet,air fryer,airfryer,wi-fi,WiFi,fi wi,wood,wooden,table,tablet,tables,lamp,\
          lamb,iPhone13,iphone 13,iphone13,55in,55 inch,1/2",2",H&M,h & m,C++,c,for,the,de,sofa,couch,\
          couches,t shirt,tshirt,tee,Lederjacke,Jacken,Stühle,stuhl,d'olive,olive,无线蓝牙耳机,无线耳机,\
          革財布,革の財布,마우스,망,30x40,30 * 40,2.50,2.5,<b>pet</b>,sku-1,SKU-2,headphones,headband,\
          slip on,loafer,sportscar,sports car,hoodies,la,3/16",3/1,wi-f,men's,mice,toybox,toy box,\
          box,without,out,slipon,Handy,Mobiltelefone,rote Jacken,roter Anorak,Kopfhoerer,Kopfhörer,1 litre,\
          1l,1000 ml,スマホケース,携帯ケース,携帯カバー,手机壳,电话套,电话,红色鞋,红色靴,ノイズキャンセリング,\
          ノイズ キャンセリング,anc,무선이어폰,Gartenstühle,Garten Stuhl,Kuehl Schrank,Kühlschrank,\
          0 123 456 789,0123456789,100µF,100uf,الهاتف,هاتف,لهاتف,30х40\
          """
              .split(",", -1));

  private static final String SYNONYMS =
      """
      [{"words": ["sofa", "couch"]}, {"words": ["t-shirt", "tee"]},
       {"words": ["slip on", "loafer"]}, {"words": ["sports car", "carpet", "hoodie"]},
       {"words": ["handy", "mobiltelefon", "スマホ", "携帯"]}, {"words": ["ケース", "カバー"]},
       {"words": ["rote Jacke", "roter Anorak", "toybox"]}, {"words": ["1l", "1000ml"]},
       {"words": ["Kopfhörer", "headphones", "무선 이어폰"]}, {"words": ["手机", "电话"]},
       {"words": ["壳", "套"]}, {"from": "鞋", "to": "靴"}, {"words": ["ノイズキャンセリング", "anc"]},
       {"from": "wooden table", "to": ["car pet", "lamp"]}]
      """;

  private static final String SYNONYMS_WITH_LANGUAGES =
      """
      [{"words": ["Stuhl", "sofa", "Tisch für Garten"], "language": "de"},
       {"words": ["lamp", "box"], "language": "en"}, {"words": ["pet", "tee"], "language": "fr"},
      """
          + SYNONYMS.substring(1);

  private static final int KINDS_OF_SCHEMA = 6;

  private SplittableRandom random = new SplittableRandom();

  /** The first are drawn most often. */
  private List<String> phrases = PHRASES;

  /** What a search's {@code in} may be. */
  private List<String> chosenFields = List.of();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersAsTheOracleDoes(long seed, @TempDir Path directory) {
    random = new SplittableRandom(seed);
    phrases = seed / 24 % 2 == 0 ? PHRASES : PHRASES.reversed();
    Schema schema = schema((int) (seed % KINDS_OF_SCHEMA));
    chosenFields =
        schema.isIndexedByField()
            ? List.of("title", "description", "title brand", "brand description", "brand")
            : List.of("title brand");
    int idCount = 6 << (seed % 7);
    try (Catalogue catalogue = new Catalogue(directory, schema, schema, Long.MAX_VALUE)) {
      List<Snapshot> history = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        if (i == 8) {
          catalogue.setSynonyms(
              Json.parse(schema.isIndexedByField() ? SYNONYMS_WITH_LANGUAGES : SYNONYMS));
        } else if (random.nextInt(5) == 0) {
          catalogue.mergeOnce();
        } else {
          catalogue.apply(Stream.generate(() -> operation(idCount)).limit(idCount / 2));
        }
        history.add(catalogue.snapshot());
      }

      Comparison comparison =
          new Comparison(catalogue.oracle).alsoInPartitions(seed % 5 == 0 ? 16 : 3);
      for (int i = 0; i < 400; i++) {
        Snapshot snapshot = history.get(random.nextInt(history.size()));
        comparison.search(search(), 3, () -> snapshot);
        comparison.export(query(), 2, 7, () -> snapshot);
      }
      RandomOrders orders =
          new RandomOrders(
              random,
              schema,
              new RandomOrders.Pool(
                  () -> "SKU-" + random.nextInt(idCount),
                  () -> query().withObjectProperty("filter")));
      for (int i = 0; i < 300; i++) {
        Snapshot snapshot = history.get(random.nextInt(history.size()));
        comparison.search(orders.vary(search()), 3, () -> snapshot);
      }
      for (int i = 0; i < 150; i++) {
        Snapshot snapshot = history.get(random.nextInt(history.size()));
        ObjectNode search = search().put("q", halfTyped()).put("prefix", random.nextInt(4) > 0);
        comparison.search(i % 2 == 0 ? search : orders.vary(search), 3, () -> snapshot);
      }
      comparison.check();
    }
  }

  /** Phrases that are run together or cut in two, and then cut short. */
  private String halfTyped() {
    String q = phrases(2);
    int cut = random.nextInt(q.length());
    q = random.nextBoolean() ? q.replace(" ", "") : q.substring(0, cut) + " " + q.substring(cut);
    return q.substring(0, Math.max(1, q.length() - random.nextInt(4)));
  }

  /**
   * The first analysis, the second, and the second, third and newest with two languages. In the
   * last schema both text fields are in the headline.
   */
  private static Schema schema(int kind) {
    ObjectNode file = (ObjectNode) Json.parse(Schema.listings().toJson());
    if (kind >= 2) {
      file.withObject("/fields/title").put("language", "de");
      file.withObject("/fields/description").put("language", "en");
    }
    file.withObject("/fields/description").put("headline", kind == 5);
    return Schema.parse(
        file.put("analysis", kind < 2 ? kind + 1 : kind < 4 ? kind : Analysis.VERSION).toString());
  }

  private ObjectNode operation(int idCount) {
    ObjectNode line = Json.object();
    boolean deletes = random.nextInt(3) == 0;
    ObjectNode listing = line.putObject(deletes ? "delete" : "put");
    listing.put("id", "SKU-" + random.nextInt(idCount));
    if (!deletes) {
      listing.put("title", phrases(3)).put("description", phrases(3));
      listing.put("category", "c" + random.nextInt(3)).put("stock", random.nextInt(5));
      listing.put("brand", random.nextInt(4) == 0 ? phrases(1) : null);
      listing.put("popularity", random.nextInt(9));
    }
    return line;
  }

  private ObjectNode query() {
    ObjectNode request = Json.object().put("q", phrases(3));
    if (random.nextBoolean()) {
      request.put("typos", true).put("prefix", random.nextBoolean());
      String q = new RandomLeniency(random).misspell(request.path("q").stringValue());
      request.put("q", q.substring(0, Math.max(1, q.length() - random.nextInt(3))));
    }
    if (random.nextInt(4) == 0) {
      request.put("prefix", true);
    }
    if (random.nextInt(4) == 0) {
      request.put("match", "most");
    }
    if (random.nextInt(chosenFields.size() == 1 ? 6 : 2) == 0) {
      String names = chosenFields.get(random.nextInt(chosenFields.size()));
      Stream.of(names.split(" ", -1)).forEach(request.putArray("in")::add);
    }
    if (random.nextInt(3) == 0) {
      request.putObject("filter").put("category", "c" + random.nextInt(3));
    }
    return request;
  }

  private ObjectNode search() {
    ObjectNode request = query().put("limit", 1 + random.nextInt(12));
    if (request.path("limit").intValue() % 6 == 0) {
      request.put("preset", "shopper");
    }
    if (random.nextInt(4) == 0) {
      request.put("sort", "stock:asc");
    }
    if (random.nextInt(3) == 0) {
      ObjectNode facet = request.putArray("facets").addObject();
      facet.put("field", "category").put("ignore_own_filter", random.nextBoolean());
    }
    return request;
  }

  private String phrases(int most) {
    return Stream.generate(() -> phrases.get(random.nextInt(1 + random.nextInt(phrases.size()))))
        .limit(1 + random.nextInt(most))
        .collect(joining(" "));
  }
}

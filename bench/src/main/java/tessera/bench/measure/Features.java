package tessera.bench.measure;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import tessera.bench.workload.Typist;

/**
 * Every use of the API that is timed by itself. To add one, add a line here, and teach {@code
 * OpenSearchQuery} any member that is new to it. In these bodies, ' stands for ".
 */
final class Features {
  static final String SYNONYMS = "synonyms";

  private static final int IN_FLIGHT = 64;
  private static final String SHOWN = "'fields':['id','title','price','stock']";

  private Features() {}

  /** Those whose whole name matches. */
  static List<Feature> matching(Pattern names, Scenario scenario) {
    if (names.pattern().isEmpty()) {
      return List.of();
    }
    return all(scenario).stream()
        .filter(feature -> names.matcher(feature.name()).matches())
        .toList();
  }

  private static List<Feature> all(Scenario scenario) {
    List<Feature> all = new ArrayList<>();
    scenario.classes().forEach(name -> all.add(new Feature.OfMix(name)));
    all.addAll(words());
    all.addAll(filters());
    all.addAll(nestedFilters());
    if (scenario.draw(0).listing().line().contains("\"free_shipping\":")) {
      all.addAll(specs());
    }
    all.addAll(sorts());
    all.addAll(pagesAndCounts());
    all.addAll(resultsPages());
    all.addAll(rankings());
    Typist.searches().forEach((name, members) -> all.add(typed(name, members)));
    all.add(new Feature.Export("export", "{}"));
    String filtered = q(scenario.commonWords().get(3)) + ",'filter':{'stock':{'gt':0}}";
    all.add(new Feature.Export("export-filtered", json(filtered)));
    // The rules stay once they are set, so this comes last.
    all.add(typed(SYNONYMS, Typist::withSynonyms));
    return all;
  }

  private static List<Feature> words() {
    return List.of(
        page("rare-word", d -> q(d.modelNumber())),
        page("common-word", d -> q(d.commonWords(1)) + "," + anyPrice(d)),
        page("common-words", d -> q(d.commonWords(4)) + "," + anyPrice(d)),
        page("ten-words", d -> q(d.words(10, "title", "description"))));
  }

  private static List<Feature> filters() {
    return List.of(
        page("seller", d -> "'filter':{'seller':'" + d.text("seller") + "'}"),
        page("100-sellers", d -> "'filter':{'seller':" + d.numbered("seller", 100, 20_000) + "}"),
        page(
            "50-categories",
            d -> aWord(d) + ",'filter':{'category':" + d.numbered("category", 50, 2_000) + "}"),
        page("10-ids", d -> "'filter':{'id':" + d.values("id", 10) + "}"),
        page("price-range", d -> filter(tenCents(d))),
        page("created-range", Features::anHour),
        page("exclude", d -> aWord(d) + ",'exclude':{'condition':'new','stock':{'lt':3}}"),
        page(
            "exclude-50",
            d -> aWord(d) + ",'exclude':{'seller':" + d.numbered("seller", 50, 500) + "}"));
  }

  private static List<Feature> nestedFilters() {
    return List.of(
        page(
            "or", d -> filter("'$or':[{" + same(d, "seller") + "},{" + same(d, "category") + "}]")),
        page("word-or-range", d -> aWord(d) + "," + filter(offers(d))),
        page("or-range", d -> filter(offers(d))),
        page(
            "or-of-rare-range",
            d -> filter("'$or':[{" + same(d, "id") + "},{" + tenCents(d) + "}]")),
        page("or-count-all", d -> filter(offers(d)) + ",'count_up_to':'all'").heavy(),
        page(
            "not-both",
            d -> aWord(d) + "," + filter("'$not':{'condition':'new','stock':{'lt':3}}")),
        page("all-tags", d -> filter("'tags':{'all':" + someTags(d) + "}")),
        page("exists", d -> aWord(d) + "," + filter("'brand':{'exists':true}")),
        page("lacks", d -> filter(same(d, "category") + ",'brand':{'exists':false}")));
  }

  /** For the {@code specs} variant. */
  private static List<Feature> specs() {
    String free = "'free_shipping':true";
    return List.of(
        page("boolean", d -> aWord(d) + "," + filter(free)),
        page("boolean-count-all", d -> filter(free + "," + colour(d)) + ",'count_up_to':'all'")
            .heavy(),
        page("attribute", d -> filter(same(d, "category") + "," + colour(d))),
        page("attribute-exists", d -> filter("'" + ownAttribute(d) + "':{'exists':true}")),
        page(
            "attribute-facets",
            d -> aisle(d) + ",'facets':['specs.colour','specs.size','" + ownAttribute(d) + "']"));
  }

  private static List<Feature> sorts() {
    List<Feature> sorts = new ArrayList<>();
    for (String field : List.of("price", "stock", "created", "popularity")) {
      for (String order : List.of(field + ":asc", field + ":desc")) {
        sorts.add(page("word-by-" + order, d -> aWord(d) + ",'sort':'" + order + "'"));
        Feature.Search all = page("all-by-" + order, d -> anyPrice(d) + ",'sort':'" + order + "'");
        // Against its index's own order, OpenSearch reads every listing.
        sorts.add(order.equals("popularity:asc") ? all.heavy() : all);
      }
    }
    return sorts;
  }

  private static List<Feature> pagesAndCounts() {
    String facets = ",'facets':['brand','category','seller']";
    return List.of(
        search("whole-listings", Features::aWord),
        page("50-pages", Features::anyPrice).pages(50),
        page("50-pages-by-price", d -> aisle(d) + ",'sort':'price:asc'").pages(50),
        search("1000-hits", d -> aWord(d) + ",'limit':1000").heavy(),
        page("100-facet-values", d -> aWord(d) + facets + ",'facet_limit':100"),
        page("count-all", d -> aWord(d) + "," + anyPrice(d) + ",'count_up_to':'all'").heavy(),
        page("facets-of-all", d -> aWord(d) + facets + ",'count_up_to':'all'").heavy());
  }

  /** The fields {@code condition} and {@code stock} have few values, so their ties are huge. */
  private static List<Feature> resultsPages() {
    String byRank = ",'sort':'popularity:desc'";
    String byPrice = ",'sort':'price:asc'";
    String bySeller = ",'distinct':'seller'";
    String byStock = ",'sort':['stock:asc','price:asc']";
    return List.of(
        page("distinct", d -> aWord(d) + byRank + bySeller),
        page("distinct-by-price", d -> aisle(d) + byPrice + bySeller),
        page("distinct-of-all", d -> anyPrice(d) + byPrice + bySeller).heavy(),
        page("distinct-few-values", d -> aWord(d) + byRank + ",'distinct':'condition'"),
        page("distinct-tenth-page", d -> aWord(d) + byRank + bySeller + ",'offset':180"),
        page("word-by-keys", d -> aWord(d) + byStock),
        page("all-by-keys", d -> anyPrice(d) + byStock).heavy(),
        page("offset-1000", d -> aWord(d) + byRank + ",'offset':1000"),
        page("offset-9980", d -> anyPrice(d) + byPrice + ",'offset':9980").heavy(),
        search("50-gets", d -> "'ids':" + d.values("id", 50)));
  }

  /** OpenSearch scores by BM25. */
  private static List<Feature> rankings() {
    Function<Draw, String> scored = d -> q(d.words(2, "title")) + ",'sort':'relevance'";
    Function<Draw, String> ranked = d -> q(d.words(2, "title")) + ",'sort':'popularity:desc'";
    String boosts =
        ",'boosts':[{'filter':{'condition':'new'},'points':10},"
            + "{'filter':{'stock':{'gt':0}},'points':50}]";
    return List.of(
        page("relevance", scored).uncompared(),
        page("relevance-boosts", d -> scored.apply(d) + boosts).uncompared(),
        page("relevance-pinned", d -> scored.apply(d) + ",'pinned':" + d.values("id", 1))
            .uncompared(),
        page("relevance-most", d -> q(d.words(6, "title")) + ",'sort':'relevance','match':'most'")
            .uncompared(),
        page("highlight", d -> ranked.apply(d) + ",'highlight':['description']"),
        page("explain", d -> ranked.apply(d) + ",'explain':" + d.values("id", 1)));
  }

  /**
   * OpenSearch has its own order for near matches, and counts other matches for a facet. Answers
   * are compared before there are synonyms.
   */
  private static Feature typed(String name, Function<Typist, String> members) {
    Feature.Search search =
        page(
            name,
            d ->
                members.apply(
                    new Typist(d.text("title"), d.another().get().text("title"), d.random())));
    return name.matches(".*(typos|most|sidebar|synonyms).*") ? search.uncompared() : search;
  }

  /** A search that returns what a page of results shows. */
  private static Feature.Search page(String name, Function<Draw, String> members) {
    return search(name, draw -> members.apply(draw) + "," + SHOWN);
  }

  private static Feature.Search search(String name, Function<Draw, String> members) {
    return new Feature.Search(name, draw -> json(members.apply(draw)), IN_FLIGHT, 1, true);
  }

  private static String json(String members) {
    return "{" + members.replace('\'', '"') + "}";
  }

  private static String q(String words) {
    return "'q':'" + words + "'";
  }

  private static String aWord(Draw draw) {
    return q(draw.words(1, "title"));
  }

  private static String filter(String entries) {
    return "'filter':{" + entries + "}";
  }

  /** The entry for the drawn listing's value. */
  private static String same(Draw draw, String field) {
    return "'" + field + "':'" + draw.text(field) + "'";
  }

  /** A seller's listings, and the cheap used ones of all others. */
  private static String offers(Draw draw) {
    return "'$or':[{%s},{'condition':'used','price':{'lt':%d.%d}}]"
        .formatted(same(draw, "seller"), draw.random().nextInt(5, 50), draw.random().nextInt(100));
  }

  private static String someTags(Draw draw) {
    return "['t%d','t%d']".formatted(draw.random().nextInt(10), draw.random().nextInt(200));
  }

  private static String colour(Draw draw) {
    return "'specs.colour':'v" + draw.random().nextInt(40) + "'";
  }

  /** One that half the listings of the drawn category have. */
  private static String ownAttribute(Draw draw) {
    return "specs.a" + draw.text("category").substring(1);
  }

  private static String aisle(Draw draw) {
    return "'filter':{'category':'" + draw.text("category") + "'}";
  }

  private static String anyPrice(Draw draw) {
    return "'filter':{'price':{'gt':" + draw.lowPrice() + "}}";
  }

  private static String tenCents(Draw draw) {
    String whole = Integer.toString(draw.random().nextInt(1, 500));
    return "'price':{'gte':" + whole + ",'lt':" + whole + ".10}";
  }

  private static String anHour(Draw draw) {
    Instant from = Instant.parse(draw.text("created"));
    return "'filter':{'created':{'gte':'" + from + "','lt':'" + from.plusSeconds(3_600) + "'}}";
  }
}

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
    return all(scenario).stream()
        .filter(feature -> names.matcher(feature.name()).matches())
        .toList();
  }

  private static List<Feature> all(Scenario scenario) {
    List<Feature> all = new ArrayList<>();
    scenario.classes().forEach(name -> all.add(new Feature.OfMix(name)));
    all.addAll(words());
    all.addAll(filters());
    all.addAll(sorts());
    all.addAll(pagesAndCounts());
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
        page("price-range", Features::tenCents),
        page("created-range", Features::anHour),
        page("exclude", d -> aWord(d) + ",'exclude':{'condition':'new','stock':{'lt':3}}"),
        page(
            "exclude-50",
            d -> aWord(d) + ",'exclude':{'seller':" + d.numbered("seller", 50, 500) + "}"));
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

  private static String aisle(Draw draw) {
    return "'filter':{'category':'" + draw.text("category") + "'}";
  }

  private static String anyPrice(Draw draw) {
    return "'filter':{'price':{'gt':" + draw.lowPrice() + "}}";
  }

  private static String tenCents(Draw draw) {
    String whole = Integer.toString(draw.random().nextInt(1, 500));
    return "'filter':{'price':{'gte':" + whole + ",'lt':" + whole + ".10}}";
  }

  private static String anHour(Draw draw) {
    Instant from = Instant.parse(draw.text("created"));
    return "'filter':{'created':{'gte':'" + from + "','lt':'" + from.plusSeconds(3_600) + "'}}";
  }
}

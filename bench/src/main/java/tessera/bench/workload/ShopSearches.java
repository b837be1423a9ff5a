package tessera.bench.workload;

import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.oneOf;
import static tessera.bench.workload.Chance.zipf;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import tessera.bench.workload.Market.Search;
import tessera.bench.workload.ShopQueries.Intent;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The requests behind a shop's pages. Each member is drawn by itself, so that no one shape of
 * request can be tuned for. They spell out every member, so that earlier releases take them too.
 */
final class ShopSearches implements Searches {
  private enum Kind {
    PAGE(27),
    REFINED(14),
    SORTED(7),
    DISTINCT(5),
    HIGHLIGHT(5),
    BOOSTED(5),
    PAGED(8),
    NUMBERED(3),
    TYPING(19),
    BROWSE(7);

    final int usualPercent;

    Kind(int usualPercent) {
      this.usualPercent = usualPercent;
    }
  }

  private static final List<String> CLASSES =
      Stream.of(Kind.values()).map(kind -> kind.name().toLowerCase(Locale.ROOT)).toList();
  private static final List<String> WEIGHTS =
      List.of("words", "headline", "whole_word", "exact_form", "adjacent", "title_share", "rank");
  private static final List<JsonNode> SORTS =
      choices(
          "'price:asc', 'price:asc', 'price:asc', 'price:desc', 'created:desc', 'popularity:desc',"
              + "'best_match', ['stock:desc', 'price:asc'], ['price:asc', 'best_match']");
  private static final List<JsonNode> CARDS =
      choices(
          "['title', 'price', 'stock'], ['title', 'brand', 'price', 'stock', 'seller'],"
              + "['title', 'price', 'condition', 'updated_at'], ['title'], ['id']");
  private static final List<JsonNode> HIGHLIGHTS =
      choices("['title'], ['title'], ['title', 'brand'], ['title', 'description']");
  private static final List<JsonNode> COUNT_BOUNDS = choices("100, 500, 2000, 10000, 'all'");

  private final Chance chance;
  private final Vocabulary vocabulary;
  private final MarketListings listings;
  private final ShopQueries queries;
  private final boolean hasSpecs;
  private final List<String> facetFields;

  /** Of each kind. The seed moves them by up to a tenth. */
  private final double[] shares;

  ShopSearches(
      Chance chance,
      Vocabulary vocabulary,
      MarketListings listings,
      ShopQueries queries,
      boolean hasSpecs) {
    this.chance = chance;
    this.vocabulary = vocabulary;
    this.listings = listings;
    this.queries = queries;
    this.hasSpecs = hasSpecs;
    facetFields =
        Stream.concat(
                Stream.of("brand", "category", "price", "condition", "tags", "seller"),
                Stream.of("specs.colour", "free_shipping", "specs").filter(_ -> hasSpecs))
            .toList();
    SplittableRandom r = chance.of(41, 0, 0);
    shares =
        Stream.of(Kind.values())
            .mapToDouble(kind -> kind.usualPercent * r.nextDouble(0.9, 1.1))
            .toArray();
  }

  @Override
  public List<String> classes() {
    return CLASSES;
  }

  @Override
  public Search search(long n) {
    SplittableRandom r = chance.of(42, n, 0);
    double draw = r.nextDouble(DoubleStream.of(shares).sum());
    int kind = 0;
    while (kind < shares.length - 1 && draw >= shares[kind]) {
      draw -= shares[kind++];
    }
    return search(kind, r);
  }

  @Override
  public Search search(long n, String kind) {
    return search(CLASSES.indexOf(kind), chance.of(43, n, kind.hashCode()));
  }

  @Override
  public Search searchFor(long product, long n, String kind) {
    SplittableRandom r = chance.of(44, n, kind.hashCode());
    return search(CLASSES.indexOf(kind), queries.ofWatchedWords(listings.product(product), r), r);
  }

  private Search search(int kind, SplittableRandom r) {
    return search(kind, queries.draw(r), r);
  }

  private Search search(int kind, Intent intent, SplittableRandom r) {
    return new Search(CLASSES.get(kind), new Request(intent, r).of(Kind.values()[kind]).toString());
  }

  static List<JsonNode> choices(String singlyQuoted) {
    return Json.values(Json.parse('[' + singlyQuoted.replace('\'', '"') + ']'));
  }

  private final class Request {
    private final SplittableRandom r;
    private final Intent intent;
    private final Product wanted;
    private final ObjectNode body = Json.object();

    Request(Intent intent, SplittableRandom r) {
      this.r = r;
      this.intent = intent;
      wanted = intent.wanted();
    }

    ObjectNode of(Kind kind) {
      body.put("q", intent.text()).put("match", "most").put("typos", true).put("sort", "relevance");
      if (happens(r, 0.7)) {
        filter().putObject("stock").put("gt", 0);
      }
      if (happens(r, 0.9)) {
        body.set("fields", oneOf(r, CARDS));
      }
      if (happens(r, 0.06)) {
        body.remove(r.nextBoolean() ? "match" : "typos");
      }
      if (kind != Kind.TYPING) {
        addPage();
      }
      switch (kind) {
        case PAGE -> {}
        case REFINED -> refine();
        case SORTED -> body.set("sort", oneOf(r, SORTS));
        case DISTINCT -> addDistinct();
        case HIGHLIGHT -> addHighlight();
        case BOOSTED -> boost();
        case PAGED -> sometimes(0.3, this::refine);
        case NUMBERED -> body.put("offset", body.path("limit").asInt() * (1 + zipf(r, 9, 1.0)));
        case TYPING -> type();
        case BROWSE -> browse();
      }
      return body;
    }

    /** Any page may have a little of what marks the other classes. */
    private void addPage() {
      body.put("limit", oneOf(r, List.of(10, 12, 20, 24, 24, 24, 24, 36, 48, 60)));
      addFacets();
      sometimes(0.15, () -> body.put("facet_limit", oneOf(r, List.of(5, 20, 50))));
      sometimes(0.1, () -> body.set("count_up_to", oneOf(r, COUNT_BOUNDS)));
      sometimes(0.05, this::refine);
      sometimes(0.03, this::addDistinct);
      sometimes(0.03, this::addHighlight);
      sometimes(0.02, () -> addHotIds("pinned"));
      sometimes(0.005, () -> addHotIds("explain"));
      sometimes(0.02, () -> body.put("synonyms", false));
    }

    private void addFacets() {
      ArrayNode facets = body.putArray("facets");
      boolean sidebar = r.nextBoolean();
      List<String> rest = new ArrayList<>(facetFields);
      for (int count = oneOf(r, List.of(1, 2, 2, 3, 3, 3, 4, 5)); count > 0; count--) {
        String field = rest.remove((int) zipf(r, rest.size(), 1.0));
        if (!sidebar && !field.equals("price")) {
          facets.add(field);
          continue;
        }
        ObjectNode facet = facets.addObject().put("field", field).put("ignore_own_filter", sidebar);
        if (field.equals("price")) {
          addPriceRanges(facet.putArray("ranges"));
        }
      }
    }

    private void addPriceRanges(ArrayNode ranges) {
      int bound = oneOf(r, List.of(5, 10, 25));
      ranges.addObject().put("lt", bound);
      for (int more = r.nextInt(1, 6); more > 0; more--, bound *= 2) {
        ranges.addObject().put("gte", bound).put("lt", 2 * bound);
      }
      ranges.addObject().put("gte", bound);
    }

    /** A shopper ticks only what the sidebar offers, so a brand or category fits the words. */
    private void refine() {
      do {
        switch (r.nextInt(intent.describesWanted() ? 10 : 6)) {
          case 0, 1 -> filter().set("price", priceRange());
          case 2 -> filter().put("condition", wanted.condition());
          case 3 -> addExclusion();
          case 4 -> addNestedFilter();
          case 5 -> addDetail();
          case 6, 7 -> addBrands();
          default -> filter().put("category", "c" + wanted.category());
        }
      } while (happens(r, 0.35));
    }

    private ObjectNode priceRange() {
      double usual = (double) wanted.usualCents() / 100;
      ObjectNode range = Json.object().put("lte", (long) Math.ceil(usual * r.nextDouble(1.1, 2)));
      return happens(r, 0.3) ? range : range.put("gte", (long) (usual * r.nextDouble(0.4, 0.9)));
    }

    private void addBrands() {
      ArrayNode brands = filter().putArray("brand");
      if (!wanted.brand().isEmpty()) {
        brands.add(wanted.brand());
      }
      while (brands.isEmpty() || happens(r, 0.4)) {
        brands.add(vocabulary.brand(r, wanted.category()));
      }
    }

    private void addDetail() {
      if (hasSpecs) {
        filter().put("specs.colour", "v" + zipf(r, 10, 1.0));
        sometimes(0.3, () -> filter().put("free_shipping", true));
      } else {
        filter().putArray("tags").add(commonTag()).add(commonTag());
      }
    }

    private void addExclusion() {
      ObjectNode exclude = body.withObjectProperty("exclude");
      switch (r.nextInt(3)) {
        case 0 -> exclude.put("condition", "used");
        case 1 -> exclude.put("tags", commonTag());
        default -> exclude.putArray("seller").add(anySeller()).add(anySeller());
      }
    }

    private void addNestedFilter() {
      switch (r.nextInt(4)) {
        case 0 -> {
          ArrayNode either = filter().putArray("$or");
          either.addObject().put("condition", "refurbished");
          either.addObject().set("price", priceRange());
        }
        case 1 -> filter().putObject("$not").put("condition", "used").put("tags", commonTag());
        case 2 -> filter().putObject("tags").putArray("all").add(commonTag());
        default -> filter().putObject("brand").put("exists", true);
      }
    }

    private void addDistinct() {
      body.put("distinct", oneOf(r, List.of("seller", "seller", "brand", "category")));
      sometimes(0.2, () -> body.put("count_distinct", true));
    }

    private void addHighlight() {
      body.set("highlight", oneOf(r, HIGHLIGHTS));
    }

    private void boost() {
      ArrayNode boosts = body.putArray("boosts");
      do {
        ObjectNode filter =
            boosts.addObject().put("points", r.nextInt(-60, 60)).putObject("filter");
        switch (r.nextInt(4)) {
          case 0 -> filter.putObject("stock").put("lt", 3);
          case 1 -> filter.put("condition", wanted.condition());
          case 2 -> filter.put("tags", commonTag());
          default -> filter.set("price", priceRange());
        }
      } while (boosts.size() < 8 && r.nextBoolean());
      sometimes(0.5, () -> body.putObject("weights").put(oneOf(r, WEIGHTS), r.nextInt(100)));
      sometimes(0.4, () -> body.put("window", oneOf(r, List.of(30, 50, 150, 200, 400))));
      sometimes(0.3, () -> body.put("scores", true));
      sometimes(0.3, () -> addHotIds("pinned"));
    }

    private void addHotIds(String member) {
      ArrayNode ids = body.putArray(member);
      r.longs(1 + r.nextInt(3), 0, listings.hotCount)
          .distinct()
          .forEach(number -> ids.add(listings.id(listings.product(number), 0)));
    }

    private void type() {
      body.put("q", ShopQueries.unfinished(intent.text(), r)).put("prefix", true);
      body.put("limit", oneOf(r, List.of(5, 8, 8, 10)));
      sometimes(0.5, () -> body.remove(List.of("match", "sort")));
      sometimes(0.6, () -> body.put("count_up_to", 0));
      sometimes(0.2, () -> body.putArray("highlight").add("title"));
    }

    private void browse() {
      body.remove(List.of("q", "match", "typos", "highlight"));
      if (happens(r, 0.75)) {
        filter().put("category", "c" + wanted.category());
      } else {
        filter().put("seller", "s" + wanted.seller());
      }
      switch (r.nextInt(5)) {
        case 0 -> boost();
        case 1, 2 -> body.set("sort", oneOf(r, SORTS));
        default -> body.remove("sort");
      }
    }

    private ObjectNode filter() {
      return body.withObjectProperty("filter");
    }

    private String commonTag() {
      return "t" + zipf(r, 20, 1.0);
    }

    private String anySeller() {
      return "s" + listings.anySeller(r);
    }

    private void sometimes(double probability, Runnable change) {
      if (happens(r, probability)) {
        change.run();
      }
    }
  }
}

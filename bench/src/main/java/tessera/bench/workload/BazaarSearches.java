package tessera.bench.workload;

import static tessera.bench.workload.BazaarText.usual;
import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.oneOf;
import static tessera.bench.workload.Chance.zipf;
import static tessera.bench.workload.ShopSearches.choices;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.bench.workload.BazaarQueries.Intent;
import tessera.bench.workload.Market.Search;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The requests behind the bazaar's pages. They use only what 0.5.0 answers, and are frozen. */
final class BazaarSearches implements Searches {
  private enum Page {
    PAGE(23),
    REFINED(15),
    SORTED(7),
    DISTINCT(9),
    HIGHLIGHT(4),
    BOOSTED(8),
    PAGED(6),
    NUMBERED(3),
    LARGE(2),
    TYPING(17),
    BROWSE(6);

    final int percent;

    Page(int percent) {
      this.percent = percent;
    }

    String className() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static final List<String> CLASSES =
      Stream.of(Page.values()).map(Page::className).toList();
  private static final List<Page> BY_PERCENT =
      Stream.of(Page.values())
          .flatMap(page -> Collections.nCopies(page.percent, page).stream())
          .toList();

  private static final List<JsonNode> SORTS =
      choices(
          "'price:asc', 'price:asc', 'price:asc', 'price:desc', 'created:desc', 'popularity:desc',"
              + "'best_match', ['rating:desc', 'price:asc']");
  private static final List<JsonNode> CARDS =
      choices(
          "['title', 'brand', 'price', 'rating', 'image', 'stock'], ['title', 'price', 'image'],"
              + "['title', 'brand', 'price', 'image', 'product', 'specs', 'free_shipping']");
  private static final List<JsonNode> FACETS =
      choices(
          """
          {'field': 'brand'}, {'field': 'category'},
          {'field': 'price', 'ranges': [{'lt': 10}, {'gte': 10, 'lt': 25}, {'gte': 25, 'lt': 50},
                                        {'gte': 50, 'lt': 100}, {'gte': 100}]},
          {'field': 'specs.colour'}, {'field': 'rating', 'ranges': [{'gte': 4}, {'gte': 3}]},
          {'field': 'specs.size'}, {'field': 'type'}, {'field': 'free_shipping'},
          {'field': 'condition'}, {'field': 'specs'}, {'field': 'seller'}
          """);
  private static final Set<String> COUNTED_BY_PRODUCT =
      Set.of("brand", "category", "specs.colour", "specs.size");
  private static final List<JsonNode> BOOSTS =
      choices(
          """
          {'filter': {'stock': 0}, 'points': -60},
          {'filter': {'free_shipping': true}, 'points': 8},
          {'field': 'rating', 'from': 3, 'to': 5, 'points': 20},
          {'filter': {'tags': ['sale', 'bestseller']}, 'points': 12},
          {'field': 'created', 'from': '2025-07-01T00:00:00Z', 'to': '2026-01-01T00:00:00Z',
           'points': 15},
          {'filter': {'condition': ['used', 'open box']}, 'points': -25}
          """);

  private final Chance chance;
  private final Assortment assortment;
  private final BazaarText text;
  private final BazaarListings listings;
  private final BazaarQueries queries;

  BazaarSearches(Chance chance, Assortment assortment, BazaarText text, BazaarListings listings) {
    this.chance = chance;
    this.assortment = assortment;
    this.text = text;
    this.listings = listings;
    queries = new BazaarQueries(chance, assortment, listings);
  }

  @Override
  public List<String> classes() {
    return CLASSES;
  }

  @Override
  public Search search(long n) {
    SplittableRandom r = chance.of(81, n, 0);
    return search(oneOf(r, BY_PERCENT), r);
  }

  @Override
  public Search search(long n, String kind) {
    return search(Page.values()[CLASSES.indexOf(kind)], chance.of(82, n, kind.hashCode()));
  }

  /** The page of its seller, since no word is the watched listings' own. */
  @Override
  public Search searchFor(long product, long n, String kind) {
    Product wanted = listings.product(product);
    var request = new Request(new Intent("", listings.kind(wanted), wanted), chance.of(83, n, 0));
    request.addPage();
    request.browse(false);
    return new Search(Page.BROWSE.className(), request.body.toString());
  }

  private Search search(Page page, SplittableRandom r) {
    return new Search(page.className(), new Request(queries.draw(r), r).of(page).toString());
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

    ObjectNode of(Page page) {
      body.put("q", intent.text()).put("preset", "shopper");
      sometimes(0.6, () -> filter().putObject("stock").put("gt", 0));
      sometimes(0.1, () -> scope().put("markets", usual(r, BazaarListings.MARKETS)));
      if (page != Page.TYPING) {
        addPage();
      }
      switch (page) {
        case PAGE -> sometimes(0.02, this::addOperator);
        case REFINED -> refine();
        case SORTED -> body.set("sort", oneOf(r, SORTS));
        case DISTINCT -> group();
        case HIGHLIGHT -> highlight();
        case BOOSTED -> boost();
        case PAGED -> sometimes(0.3, this::skipPages);
        case NUMBERED -> skipPages();
        case LARGE -> body.put("limit", oneOf(r, List.of(96, 100, 120, 200)));
        case TYPING -> type();
        case BROWSE -> browse(happens(r, 0.8));
      }
      if (page != Page.TYPING && page != Page.BOOSTED && body.has("q") && !body.has("sort")) {
        sometimes(0.15, () -> body.putArray("boosts").addAll(BOOSTS.subList(0, 3)));
      }
      return body;
    }

    /** Any page may have a little of what marks the other classes. */
    private void addPage() {
      body.put("limit", oneOf(r, List.of(16, 20, 24, 24, 24, 36, 48, 48, 60)));
      sometimes(0.95, () -> body.set("fields", oneOf(r, CARDS)));
      sometimes(0.15, () -> body.put("distinct", "product"));
      sometimes(0.9, this::addSidebar);
      sometimes(0.05, this::refine);
      sometimes(0.05, () -> body.putArray("highlight").add("title"));
      sometimes(0.04, () -> body.put("count_up_to", r.nextBoolean() ? 5_000 : 10_000));
      sometimes(0.03, this::pin);
    }

    private void addSidebar() {
      ArrayNode facets = body.putArray("facets");
      List<JsonNode> rest = new ArrayList<>(FACETS);
      for (int count = oneOf(r, List.of(2, 3, 3, 4, 4, 5, 6)); count > 0; count--) {
        ObjectNode facet = rest.remove((int) zipf(r, rest.size(), 1.0)).deepCopy().asObject();
        facets.add(facet.put("ignore_own_filter", true));
        switch (facet.path("field").asString()) {
          case "brand" -> sometimes(0.3, () -> facet.put("limit", 30));
          case "category" -> sometimes(0.3, () -> facet.put("prefix", category(1) + "/"));
          case "price" -> sometimes(0.25, () -> facet.put("buckets", 8).remove("ranges"));
          default -> {}
        }
      }
    }

    /** A shopper ticks only what the sidebar offers, so most values fit the words. */
    private void refine() {
      do {
        switch (r.nextInt(12)) {
          case 0, 1, 2 -> addPriceRange();
          case 3, 4 -> filter().putArray("category").add(category(r.nextInt(1, 4)));
          case 5, 6 -> tick("brand", brand(), () -> text.brand(intent.kind(), r));
          case 7 ->
              tick("specs.colour", listings.colour(wanted), () -> usual(r, BazaarText.COLOURS));
          case 8 -> filter().putObject("rating").put("gte", 4);
          case 9 -> filter().put("free_shipping", true);
          case 10 -> body.withObjectProperty("exclude").put("condition", "used");
          default -> {
            ArrayNode either = filter().putArray("$or");
            either.addObject().put("tags", usual(r, BazaarListings.TAGS));
            either.addObject().putObject("price").put("lt", 15);
          }
        }
      } while (happens(r, 0.35));
    }

    private void tick(String field, String first, Supplier<String> another) {
      ArrayNode values = filter().putArray(field).add(first);
      while (happens(r, 0.4)) {
        values.add(another.get());
      }
    }

    private String brand() {
      return intent.describesWanted() && !wanted.brand().isEmpty()
          ? wanted.brand()
          : text.leadingBrand(intent.kind(), r);
    }

    private String category(int depth) {
      return assortment.category(intent.kind(), depth);
    }

    private void addPriceRange() {
      double usual = (double) wanted.usualCents() / 100;
      ObjectNode range = filter().putObject("price");
      sometimes(0.6, () -> range.put("gte", (long) (usual * r.nextDouble(0.3, 0.9))));
      range.put("lte", (long) Math.ceil(usual * r.nextDouble(1.2, 3)));
    }

    private void addOperator() {
      String without = " -" + usual(r, BazaarText.MATERIALS).replaceFirst(".* ", "");
      body.put("q", r.nextBoolean() ? intent.text() + without : '"' + intent.text() + '"');
    }

    private void group() {
      body.put("distinct", happens(r, 0.85) ? "product" : "seller");
      sometimes(0.15, () -> body.put("count_distinct", true));
      sometimes(0.2, () -> body.set("sort", SORTS.getFirst()));
      if (happens(r, 0.2)) {
        body.path("facets")
            .valueStream()
            .filter(facet -> COUNTED_BY_PRODUCT.contains(facet.path("field").asString()))
            .forEach(facet -> facet.asObject().put("distinct", true));
      }
    }

    private void highlight() {
      ArrayNode fields = body.putArray("highlight").add("title");
      sometimes(0.4, () -> fields.add("description"));
    }

    private void boost() {
      ArrayNode boosts = body.putArray("boosts");
      BOOSTS.stream().filter(_ -> r.nextBoolean()).forEach(boosts::add);
      ObjectNode ofShopper = boosts.addObject().put("points", r.nextInt(5, 40)).putObject("filter");
      if (r.nextBoolean()) {
        ofShopper.put("brand", brand());
      } else {
        ofShopper.put("category", category(2));
      }
      sometimes(0.3, () -> body.putObject("weights").put("rank", r.nextInt(20, 80)));
      sometimes(0.2, () -> body.put("window", oneOf(r, List.of(150, 200, 300))));
      sometimes(0.1, () -> body.put("scores", true));
      sometimes(
          0.1,
          () ->
              body.putArray("candidates").addObject().put("sort", "created:desc").put("limit", 30));
    }

    private void pin() {
      ArrayNode ids = body.putArray("pinned");
      r.longs(1 + r.nextInt(3), 0, listings.hotCount)
          .distinct()
          .forEach(number -> ids.add(listings.id(listings.product(number), 0)));
    }

    /** Mostly it is a broad query that has later pages. */
    private void skipPages() {
      if (body.has("q") && happens(r, 0.85)) {
        body.put("q", intent.broadened(r.nextInt(1, 3)));
      }
      body.put("offset", body.path("limit").asInt() * (1 + zipf(r, 12, 1.0)));
    }

    private void type() {
      body.put("q", ShopQueries.unfinished(intent.text(), r)).put("prefix", true);
      body.put("limit", oneOf(r, List.of(6, 8, 10))).put("count_up_to", 0);
      body.putArray("fields").add("title").add("image");
      sometimes(0.4, () -> body.put("sort", "best_match"));
      sometimes(0.4, () -> body.put("distinct", "product"));
      sometimes(0.25, () -> body.put("suggest", 5));
      sometimes(0.25, () -> body.putArray("highlight").add("title"));
    }

    private void browse(boolean byCategory) {
      body.remove(List.of("q", "preset", "highlight"));
      if (byCategory) {
        filter().putArray("category").add(category(r.nextInt(2, 4)));
      } else {
        filter().put("seller", "s" + wanted.seller());
      }
      sometimes(0.4, () -> body.set("sort", oneOf(r, SORTS)));
      sometimes(0.2, this::skipPages);
    }

    private ObjectNode filter() {
      return body.withObjectProperty("filter");
    }

    private ObjectNode scope() {
      return body.withObjectProperty("scope");
    }

    private void sometimes(double probability, Runnable change) {
      if (happens(r, probability)) {
        change.run();
      }
    }
  }
}

package tessera.bench.workload;

import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.oneOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import tessera.bench.workload.Market.Search;

/** The market's searches. Each is made by a shopper who is after one product of the catalogue. */
final class MarketSearches implements Searches {
  /**
   * Of 10,000 queries in Amazon's Shopping Queries data set (ESCI), how many have one word, two,
   * and so on. The last stands for all the longer ones too.
   */
  private static final int[] QUERIES_BY_WORDS = {528, 2130, 2870, 2238, 1230, 628, 216, 92, 34, 34};

  private static final List<String> FACETS = List.of("brand", "category", "condition", "tags");
  private static final String SHOWN = "\"fields\":[\"id\",\"title\",\"price\",\"stock\"]";

  private enum Page {
    RESULTS,
    TYPING,
    CATEGORY,
    SHOP
  }

  /** What a search asks for, which is quick to draw and settles its class. */
  private record Shape(
      Page page,
      boolean counted,
      boolean paged,
      boolean sorted,
      boolean faceted,
      boolean inStock,
      boolean priced,
      boolean excluding,
      boolean severalValues) {
    String kind() {
      if (counted || paged) {
        return counted ? "count" : Market.PAGED;
      }
      return switch (page) {
        case TYPING -> "typing";
        case CATEGORY -> "category";
        case SHOP -> "shop";
        case RESULTS ->
            faceted ? "faceted" : sorted ? "sorted" : filtered() ? "filtered" : "keywords";
      };
    }

    boolean filtered() {
      return inStock || priced || excluding || severalValues;
    }
  }

  private final Chance chance;
  private final Traits traits;
  private final Vocabulary vocabulary;
  private final MarketListings listings;
  private final List<String> sorts;
  private final boolean plain;

  MarketSearches(
      Chance chance,
      Traits traits,
      Vocabulary vocabulary,
      MarketListings listings,
      Set<Variant> variants) {
    this.chance = chance;
    this.traits = traits;
    this.vocabulary = vocabulary;
    this.listings = listings;
    plain = variants.contains(Variant.PLAIN);
    String latest = variants.contains(Variant.INDEXED) ? "updated_at:desc" : "created:desc";
    sorts =
        variants.contains(Variant.TINY)
            ? List.of("price:asc", "price:asc", "price:asc", "price:desc")
            : List.of("price:asc", "price:asc", "price:asc", "price:desc", "created:desc", latest);
  }

  @Override
  public List<String> classes() {
    return Market.CLASSES;
  }

  @Override
  public Search search(long n) {
    SplittableRandom r = chance.of(30, n, 0);
    return make(shape(r), r.nextLong(listings.count), r);
  }

  @Override
  public Search search(long n, String kind) {
    return search(n, kind, r -> r.nextLong(listings.count));
  }

  @Override
  public Search searchFor(long product, long n, String kind) {
    return search(n, kind, _ -> product);
  }

  private Search search(long n, String kind, ToLongFunction<SplittableRandom> product) {
    if (!Market.CLASSES.contains(kind)) {
      throw new IllegalArgumentException("no search is of class " + kind);
    }
    SplittableRandom r = chance.of(31, n, kind.hashCode());
    Shape shape = shape(r);
    while (!shape.kind().equals(kind)) {
      shape = shape(r);
    }
    return make(shape, product.applyAsLong(r), r);
  }

  /** The traits are shares of all searches, but a search box has no sidebar and no second page. */
  private Shape shape(SplittableRandom r) {
    boolean inStock = happens(r, traits.stockFilters);
    if (happens(r, traits.typing)) {
      return new Shape(Page.TYPING, false, false, false, false, inStock, false, false, false);
    }
    double rest = 1 - traits.typing;
    double draw = r.nextDouble(rest);
    Page page =
        draw < traits.categoryPages
            ? Page.CATEGORY
            : draw < traits.categoryPages + traits.shopPages ? Page.SHOP : Page.RESULTS;
    boolean counted = happens(r, traits.exactCounts / rest);
    return new Shape(
        page,
        counted,
        !counted && happens(r, traits.paged / rest),
        happens(r, page == Page.RESULTS ? traits.sorted : 0.5),
        happens(r, traits.facets / rest),
        inStock,
        happens(r, traits.priceRanges / rest),
        happens(r, traits.exclusions / rest),
        happens(r, traits.severalValues / rest));
  }

  private Search make(Shape shape, long product, SplittableRandom r) {
    Product wanted = listings.product(product);
    StringBuilder body = new StringBuilder(256).append('{');
    switch (shape.page) {
      case RESULTS ->
          body.append("\"q\":\"").append(String.join(" ", words(shape, wanted, r))).append("\",");
      case TYPING -> {
        List<String> words = words(shape, wanted, r);
        body.append("\"q\":\"").append(plain ? String.join(" ", words) : typed(words, r));
        body.append(plain ? "\"," : "\",\"prefix\":true,\"typos\":true,").append("\"limit\":10,");
      }
      case CATEGORY -> body.append("\"limit\":48,");
      case SHOP -> body.append("\"limit\":24,");
    }
    List<String> filter = filter(shape, wanted, r);
    if (!filter.isEmpty()) {
      body.append("\"filter\":{").append(String.join(",", filter)).append("},");
    }
    if (shape.excluding) {
      body.append("\"exclude\":{").append(exclusion(r)).append("},");
    }
    if (shape.sorted) {
      body.append("\"sort\":\"").append(oneOf(r, sorts)).append("\",");
    }
    int facet = r.nextInt(FACETS.size());
    if (shape.counted) {
      body.append("\"count_up_to\":\"all\",\"facets\":[\"")
          .append(FACETS.get(facet))
          .append("\"],");
    } else if (shape.faceted) {
      body.append("\"facets\":[\"brand\",\"").append(FACETS.get(Math.max(1, facet))).append("\"],");
    }
    if (body.charAt(body.length() - 1) == ',' && happens(r, traits.wholeListings)) {
      body.setLength(body.length() - 1);
    } else {
      body.append(SHOWN);
    }
    return new Search(shape.kind(), body.append('}').toString());
  }

  /** Only a shopper with many results turns the page, so such searches have few words. */
  private List<String> words(Shape shape, Product wanted, SplittableRandom r) {
    List<String> pool = listings.title(wanted, 0);
    if (!wanted.brand().isEmpty()) {
      pool.add(wanted.brand());
    }
    int count = Math.min(wordCount(r), shape.paged ? 2 : pool.size());
    List<String> words = new ArrayList<>(count);
    while (words.size() < count) {
      words.add(pool.remove(r.nextInt(pool.size())));
    }
    if (happens(r, traits.strayWords)) {
      words.set(r.nextInt(count), vocabulary.anyShared(r));
    }
    return words;
  }

  static int wordCount(SplittableRandom r) {
    int count = 0;
    for (int draw = r.nextInt(10_000); draw >= 0; count++) {
      draw -= QUERIES_BY_WORDS[count];
    }
    return count;
  }

  /** The words as they stand after some keystroke, from the second on, perhaps with a slip. */
  private String typed(List<String> words, SplittableRandom r) {
    int[] letters = Corpus.unescaped(String.join(" ", words)).codePoints().toArray();
    int length = r.nextInt(Math.min(2, letters.length), letters.length + 1);
    int slip = r.nextInt(length);
    if (happens(r, traits.misspelt) && letters[slip] != ' ') {
      letters[slip] = r.nextInt('a', 'z' + 1);
    }
    return Corpus.escaped(new String(letters, 0, length));
  }

  /** A single category or seller comes first, where {@link Watchlist#confines} looks for it. */
  private List<String> filter(Shape shape, Product wanted, SplittableRandom r) {
    List<String> entries = new ArrayList<>(4);
    if (shape.page == Page.CATEGORY) {
      entries.add("\"category\":\"c" + wanted.category() + '"');
    } else if (shape.page == Page.SHOP) {
      entries.add("\"seller\":\"s" + wanted.seller() + '"');
    }
    if (shape.severalValues) {
      entries.add(severalValues(shape, wanted, r));
    }
    if (shape.inStock) {
      entries.add("\"stock\":{\"gt\":0}");
    }
    if (shape.priced) {
      double usual = (double) wanted.usualCents() / 100;
      String upper = "\"lte\":" + (long) Math.ceil(usual * r.nextDouble(1.1, 2));
      String lower = "\"gte\":" + (long) (usual * r.nextDouble(0.4, 0.9));
      entries.add("\"price\":{" + (happens(r, 0.3) ? upper : lower + "," + upper) + "}");
    }
    return entries;
  }

  private String severalValues(Shape shape, Product wanted, SplittableRandom r) {
    if (shape.page != Page.CATEGORY && r.nextBoolean()) {
      return "\"category\":"
          + list("c" + wanted.category(), () -> "c" + listings.anyCategory(r), r);
    }
    return wanted.brand().isEmpty()
        ? "\"condition\":[\"new\",\"refurbished\"]"
        : "\"brand\":" + list(wanted.brand(), () -> vocabulary.brand(r, wanted.category()), r);
  }

  private String exclusion(SplittableRandom r) {
    Supplier<String> seller = () -> "s" + listings.anySeller(r);
    return switch (r.nextInt(3)) {
      case 0 -> "\"condition\":\"used\"";
      case 1 -> "\"tags\":" + listings.tags(r);
      default -> "\"seller\":" + list(seller.get(), seller, r);
    };
  }

  /** Two to five values. */
  private static String list(String first, Supplier<String> others, SplittableRandom r) {
    StringBuilder list = new StringBuilder("[\"").append(first);
    for (int more = 1 + r.nextInt(4); more > 0; more--) {
      list.append("\",\"").append(others.get());
    }
    return list.append("\"]").toString();
  }
}

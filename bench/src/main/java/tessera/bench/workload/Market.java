package tessera.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/**
 * The {@code market} workload: a marketplace's catalogue, updates and searches, with the untidiness
 * of real ones. Every line is a pure function of the seed and its number, so it holds nothing for a
 * listing, and any thread may use it.
 */
public final class Market implements Searches {
  /** The class whose searches are followed to their second page. */
  public static final String PAGED = "paged";

  /** The classes of search in the mix. */
  public static final List<String> CLASSES =
      List.of(
          "keywords",
          "filtered",
          "sorted",
          "faceted",
          "typing",
          "category",
          "shop",
          PAGED,
          "count");

  /** The members of a listing that no update changes. */
  public static final Set<String> LASTING =
      Set.of(
          "id",
          "brand",
          "category",
          "seller",
          "condition",
          "created",
          "free_shipping",
          "specs",
          "product",
          "type",
          "markets",
          "rating",
          "image");

  public static final int MIN_LISTINGS = 2;

  private static final int COMMON_WORDS = 100;
  private static final int MAX_BATCH_SIZE = 1_000;
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  /** A body for {@code POST /v1/search}, and which of the {@link #CLASSES} it is in. */
  public record Search(String kind, String body) {}

  /** What shoppers send, and the shop's rules for synonyms. */
  private record Shoppers(
      Searches plain, Searches pages, List<String> commonWords, JsonNode synonyms) {}

  private final Traits traits;
  private final Listings listings;
  private final MarketWrites writes;
  private final Shoppers shoppers;

  /** An ordinary day. */
  public Market(long seed, long size) {
    this(seed, size, Set.of());
  }

  public Market(long seed, long size, Set<Variant> variants) {
    this(seed, size, variants, Corpus.NONE);
  }

  public Market(long seed, long size, Set<Variant> variants, Corpus corpus) {
    var chance = new Chance(seed);
    traits = new Traits(chance, Traits.Writes.MARKET);
    var vocabulary = new Vocabulary(chance, traits);
    var own =
        new MarketListings(chance, traits, vocabulary, size, Set.copyOf(variants), corpus.rows());
    var queries = new ShopQueries(chance, own, corpus.queries());
    listings = own;
    writes = new MarketWrites(listings, variants);
    shoppers =
        new Shoppers(
            new MarketSearches(chance, traits, vocabulary, own, variants),
            new ShopSearches(chance, vocabulary, own, queries, variants.contains(Variant.SPECS)),
            IntStream.range(0, COMMON_WORDS).mapToObj(vocabulary::shared).toList(),
            Json.object().arrayNode());
  }

  private Market(Listings listings, MarketWrites writes, Shoppers shoppers) {
    this.listings = listings;
    this.writes = writes;
    this.shoppers = shoppers;
    traits = listings.traits;
  }

  /**
   * The {@code bazaar} workload: real text, products with variants, and only full results pages.
   * See journal/bazaar-workload.md.
   */
  public static Market bazaar(long seed, long size, PublicText source) {
    var chance = new Chance(seed);
    var lexicon = new Lexicon(chance, source);
    var assortment = new Assortment(chance, source, lexicon);
    var text = new BazaarText(chance, source, lexicon, assortment);
    var listings = new BazaarListings(chance, size, assortment, text);
    var searches = new BazaarSearches(chance, assortment, text, listings);
    return new Market(
        listings,
        new MarketWrites(listings, Set.of()),
        new Shoppers(searches, searches, List.of(), BazaarSynonyms.of(source.categories())));
  }

  /** The same, but other members may be left out of listings and updates, to save time. */
  public Market withOnly(Predicate<String> members) {
    Listings fewer = listings.withOnly(members);
    return new Market(fewer, writes.of(fewer), shoppers);
  }

  /** How many products there are. Each has one listing at a time. */
  public long size() {
    return listings.count;
  }

  /** The number of the product that has or had this id, or a negative one if none can. */
  public long productOf(String id) {
    long serial = listings.serial(id);
    return serial < 0 ? serial : serial % listings.count;
  }

  /** That of the listing which the n-th update writes. */
  public long productOfWrite(long n) {
    return writes.product(n);
  }

  /** Whether a product's id is the one that it has in the first load. */
  public boolean wasLoaded(String id) {
    return listings.serial(id) < listings.count;
  }

  /** As the first load has it. Of a later listing, only the {@link #LASTING} members are right. */
  public String firstListing(String id) {
    long serial = listings.serial(id);
    Product product = listings.product(serial % listings.count);
    return listings.json(product, serial / listings.count, 0, product.usualCents(), 0);
  }

  /** The n-th listing of the first load, as JSON. */
  public String listing(long n) {
    Product product = loaded(n);
    return listings.json(product, 0, 0, product.usualCents(), 0);
  }

  /** The id of {@link #listing}. */
  public String id(long n) {
    return listings.id(loaded(n), 0);
  }

  /** The id that a product has in the first load. */
  public String firstId(long product) {
    return listings.id(listings.product(product), 0);
  }

  /** The n-th update, as a line of a batch. */
  public String write(long n) {
    return writes.write(n);
  }

  /**
   * How many updates the n-th batch holds: 1 to 1,000, and mostly few. The sizes are spread evenly
   * over their distribution, so that even a short run has the mean.
   */
  public int batchSize(long n) {
    return 1
        + (int)
            new PowerLaw(MAX_BATCH_SIZE, traits.batchSkew).rankAt((double) n * GOLDEN_RATIO % 1);
  }

  /** Gives one batch after another as NDJSON, from the first update on. For one thread. */
  public Supplier<byte[]> batches() {
    return new Supplier<>() {
      private long number;
      private long end;

      @Override
      public byte[] get() {
        long from = end;
        end += batchSize(number++);
        return LongStream.range(from, end)
            .mapToObj(writes::write)
            .collect(joining("\n"))
            .getBytes(UTF_8);
      }
    };
  }

  /** A shop's full results pages, in place of this class's plain searches. */
  public Searches shopSearches() {
    return shoppers.pages;
  }

  /** The rules that are in force from the first load on. */
  public JsonNode synonyms() {
    return shoppers.synonyms.deepCopy();
  }

  @Override
  public List<String> classes() {
    return shoppers.plain.classes();
  }

  @Override
  public Search search(long n) {
    return shoppers.plain.search(n);
  }

  @Override
  public Search search(long n, String kind) {
    return shoppers.plain.search(n, kind);
  }

  @Override
  public Search searchFor(long product, long n, String kind) {
    return shoppers.plain.searchFor(product, n, kind);
  }

  /** A search's body with the cursor that its first page gave. */
  public static String nextPage(String body, String cursorJson) {
    return body.substring(0, body.length() - 1) + ",\"after\":" + cursorJson + "}";
  }

  /** The rate of updates so long after the start, as a multiple of the usual rate. */
  public double swell(double seconds) {
    return 1 + traits.swell * Math.sin(2 * Math.PI * seconds / traits.swellPeriodSeconds);
  }

  /** The same for searches, which also have a rush now and then. */
  public double swellOrRush(double seconds) {
    double intoPeriod = (seconds + traits.rushPeriodSeconds / 3) % traits.rushPeriodSeconds;
    return intoPeriod < traits.rushSeconds ? traits.rush : swell(seconds);
  }

  /** So many of the made-up words that most listings have, up to a hundred. */
  public List<String> commonWords(int count) {
    return shoppers.commonWords.stream().limit(count).toList();
  }

  public Watchlist watchlist() {
    return listings.watchlist;
  }

  /** Listings are not loaded in the order that they are deleted in, nor the hot ones together. */
  private Product loaded(long n) {
    return listings.product(Chance.scatter(n % listings.count, listings.count));
  }
}

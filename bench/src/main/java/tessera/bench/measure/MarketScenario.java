package tessera.bench.measure;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;
import tessera.bench.workload.Market;
import tessera.bench.workload.Searches;
import tessera.bench.workload.Variant;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** The {@link Market}, with its own searches or a shop's. Gets can be timed as a class. */
final class MarketScenario extends Scenario {
  private static final String GET = "get";
  private static final int COMMON_WORDS = 8;
  private static final int TRIES_FOR_A_CHECKABLE = 100;

  private final long seed;
  private final long listings;
  private final Market market;
  private final boolean isShop;
  private final boolean repeats;
  private final Searches searches;

  MarketScenario(long seed, Catalogue catalogue) {
    this.seed = seed;
    listings = catalogue.listings();
    market =
        catalogue.mix() == Mix.BAZAAR
            ? Market.bazaar(seed, listings, catalogue.publicText().orElseThrow())
            : new Market(seed, listings, catalogue.variants(), catalogue.corpus());
    isShop = catalogue.mix().hasPages();
    repeats = !catalogue.variants().contains(Variant.UNIQUE);
    searches = isShop ? market.shopSearches() : market;
  }

  @Override
  public Update load(long n) {
    return Update.put(market.listing(n));
  }

  @Override
  boolean holdsLoaded(long n) {
    return market.watchlist().hasId(market.id(n));
  }

  @Override
  public Update update(long n) {
    return new Update(market.write(n));
  }

  @Override
  public Query query(long n) {
    return query(searches.search(n));
  }

  @Override
  public Query query(long n, String kind) {
    return kind.equals(GET)
        ? Query.get(market.id(random(n).nextLong(listings)))
        : query(searches.search(n, kind));
  }

  @Override
  public List<String> classes() {
    return Stream.concat(searches.classes().stream(), Stream.of(GET)).toList();
  }

  @Override
  public boolean repeats() {
    return repeats;
  }

  @Override
  public JsonNode synonyms() {
    return market.synonyms();
  }

  @Override
  public boolean holds(String json) {
    return market.watchlist().hasId(new Update(json).id());
  }

  @Override
  public boolean confines(String search) {
    // Which words a shop's search gives up depends on every listing.
    return !isShop && market.watchlist().confines(search, new Update(search).text("q"));
  }

  @Override
  public boolean isolates(JsonNode search) {
    return isShop && market.watchlist().isolates(search);
  }

  @Override
  Optional<Market> market() {
    return Optional.of(market);
  }

  @Override
  Optional<Query> checkable(long n, List<String> watchedIds) {
    String kind = searches.classes().get((int) (n % searches.classes().size()));
    SplittableRandom random = random(~n);
    return Stream.generate(() -> watchedIds.get(random.nextInt(watchedIds.size())))
        .limit(watchedIds.isEmpty() ? 0 : TRIES_FOR_A_CHECKABLE)
        .map(id -> query(searches.searchFor(market.productOf(id), random.nextLong(), kind)))
        .filter(query -> confines(query.argument()) || isolates(Json.parse(query.argument())))
        .findFirst();
  }

  @Override
  int batchSize(long n, boolean flatOut) {
    return market.batchSize(n);
  }

  @Override
  boolean arrivesAtRandom() {
    return true;
  }

  @Override
  DoubleUnaryOperator updateSwell() {
    return market::swell;
  }

  @Override
  DoubleUnaryOperator searchSwell() {
    return market::swellOrRush;
  }

  @Override
  List<String> alsoWatched() {
    return List.of();
  }

  @Override
  List<String> commonWords() {
    return market.commonWords(COMMON_WORDS);
  }

  @Override
  Draw draw(long n) {
    SplittableRandom random = random(n);
    Supplier<Update> listing =
        () ->
            Stream.generate(() -> load(random.nextLong(listings)))
                .filter(put -> !put.text("category").isEmpty())
                .findFirst()
                .orElseThrow();
    return new Draw(listing.get(), random, listing, commonWords());
  }

  private SplittableRandom random(long n) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + n).split();
  }

  private static Query query(Market.Search search) {
    return new Query(search.kind(), search.body());
  }
}

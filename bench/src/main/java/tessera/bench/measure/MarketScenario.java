package tessera.bench.measure;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;
import tessera.bench.workload.Market;
import tessera.bench.workload.Variant;

/** The {@link Market}. Its mix has no gets, but they can be timed as a class. */
final class MarketScenario extends Scenario {
  private static final String GET = "get";
  private static final int COMMON_WORDS = 8;

  private final long seed;
  private final long listings;
  private final Market market;

  MarketScenario(long seed, long listings, Set<Variant> variants) {
    this.seed = seed;
    this.listings = listings;
    market = new Market(seed, listings, variants);
  }

  @Override
  public Update load(long n) {
    return Update.put(market.listing(n));
  }

  @Override
  public Update update(long n) {
    return new Update(market.write(n));
  }

  @Override
  public Query query(long n) {
    return query(market.search(n));
  }

  @Override
  public Query query(long n, String kind) {
    return kind.equals(GET)
        ? Query.get(market.id(random(n).nextLong(listings)))
        : query(market.search(n, kind));
  }

  @Override
  public List<String> classes() {
    return Stream.concat(Market.CLASSES.stream(), Stream.of(GET)).toList();
  }

  @Override
  public boolean holds(String json) {
    return market.watchlist().hasId(new Update(json).id());
  }

  @Override
  public boolean confines(String search) {
    return market.watchlist().confines(search, new Update(search).text("q"));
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

package tessera.bench.measure;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;
import tessera.bench.workload.Workload;

/** The reference {@link Workload}, and the mixes that differ from it in their updates. */
final class ReferenceScenario extends Scenario {
  private static final int PACED_BATCH_SIZE = 100;
  private static final int FLAT_OUT_BATCH_SIZE = 1_000;
  private static final List<String> COMMON_WORDS =
      List.of("bada", "dada", "fada", "gada", "hada", "jada", "kada", "lada");
  private static final int REFERENCE_ONE_IN = 10;
  private static final int SALE_LISTINGS = 20;

  /** Far above the numbers that the reference mix gives to its own new listings. */
  private static final long FIRST_NEW_LISTING = 1L << 50;

  private static final int PROSE_LISTINGS = 100_000;
  private static final int MAX_DESCRIPTION_BYTES = 20_000;
  private static final String AFTER_DESCRIPTION = "\",\"category\"";

  private final Mix mix;
  private final long seed;
  private final long listings;
  private final Workload workload;
  private final List<String> saleIds;

  /** About 14 MB of descriptions, less the words that belong to one category. */
  private final String prose;

  ReferenceScenario(Mix mix, long seed, long listings) {
    this.mix = mix;
    this.seed = seed;
    this.listings = listings;
    workload = new Workload(seed, listings);
    saleIds = LongStream.range(0, SALE_LISTINGS).mapToObj(n -> plain(n).id()).toList();
    prose =
        LongStream.range(0, mix == Mix.LONG ? PROSE_LISTINGS : 0)
            .mapToObj(n -> plain(n).text("description").split(" ", -1))
            .flatMap(Arrays::stream)
            .filter(word -> Aisles.categoryOf(word).isEmpty())
            .collect(joining(" "));
  }

  /** A listing that a flash sale writes to all the time. */
  @Override
  List<String> alsoWatched() {
    return List.of(saleIds.getLast());
  }

  @Override
  public Update load(long n) {
    return switch (mix) {
      case MARKET, SHOP, BAZAAR, REFERENCE, CHURN, FLASH -> plain(n);
      case LONG -> lengthened(plain(n), random(~n));
      case VERSIONED -> new Update(Workload.withVersion(plain(n).line(), Workload.FIRST_VERSION));
    };
  }

  @Override
  public Update update(long n) {
    boolean background = n % REFERENCE_ONE_IN == 0;
    return switch (mix) {
      case MARKET, SHOP, BAZAAR, REFERENCE -> reference(n);
      case CHURN -> background ? reference(n) : churn(n - n / REFERENCE_ONE_IN - 1);
      case FLASH -> background ? reference(n) : sale(random(n));
      case LONG -> lengthened(reference(n), random(n));
      case VERSIONED -> new Update(workload.versionedWrite(n));
    };
  }

  @Override
  public Query query(long n) {
    return Query.of(workload.query(n));
  }

  @Override
  public Query query(long n, String kind) {
    return Query.of(workload.query(n, kind));
  }

  @Override
  Draw draw(long n) {
    SplittableRandom random = random(n).split();
    Supplier<Update> listing = () -> plain(random.nextLong(listings));
    return new Draw(listing.get(), random, listing, COMMON_WORDS);
  }

  @Override
  public List<String> classes() {
    return Workload.CLASSES;
  }

  @Override
  public boolean holds(String json) {
    return Aisles.holds(json);
  }

  @Override
  public boolean confines(String search) {
    return Aisles.confines(search);
  }

  @Override
  public boolean mayBeAWord(String word) {
    return Aisles.isWord(word);
  }

  @Override
  int batchSize(long n, boolean flatOut) {
    return flatOut ? FLAT_OUT_BATCH_SIZE : PACED_BATCH_SIZE;
  }

  @Override
  boolean arrivesAtRandom() {
    return false;
  }

  @Override
  DoubleUnaryOperator updateSwell() {
    return _ -> 1;
  }

  @Override
  DoubleUnaryOperator searchSwell() {
    return _ -> 1;
  }

  @Override
  List<String> commonWords() {
    return COMMON_WORDS;
  }

  private Update plain(long n) {
    return Update.put(workload.listing(n));
  }

  private Update reference(long n) {
    return new Update(workload.write(n));
  }

  /** Each new listing is followed by the delete of the oldest, so the catalogue keeps its size. */
  private Update churn(long n) {
    long turn = n / 2;
    if (n % 2 == 0) {
      return plain(FIRST_NEW_LISTING + turn);
    }
    return Update.delete(plain(turn < listings ? turn : FIRST_NEW_LISTING + turn - listings).id());
  }

  private Update sale(SplittableRandom random) {
    String change =
        random.nextInt(10) == 0
            ? "\"price\":" + random.nextInt(5, 500) + ".99"
            : "\"stock\":" + random.nextInt(10_000);
    String id = saleIds.get(random.nextInt(SALE_LISTINGS));
    return new Update("{\"patch\":{\"id\":\"" + id + "\"," + change + "}}");
  }

  /** Adds a log-normal length of prose to a description: 1 KB in all at the median. */
  private Update lengthened(Update update, SplittableRandom random) {
    String line = update.line();
    int end = line.indexOf(AFTER_DESCRIPTION);
    if (end < 0) {
      return update;
    }
    int room = MAX_DESCRIPTION_BYTES - update.text("description").length();
    int length = (int) Math.min(room, 800 * Math.exp(0.9 * random.nextGaussian()));
    int from = prose.indexOf(' ', random.nextInt(prose.length() - 2 * MAX_DESCRIPTION_BYTES));
    String more = prose.substring(from, prose.lastIndexOf(' ', from + length));
    return new Update(line.substring(0, end) + more + line.substring(end));
  }

  private SplittableRandom random(long n) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + n).split();
  }
}

package tessera.bench.workload;

import static tessera.bench.workload.Chance.scatter;
import static tessera.bench.workload.Chance.zipf;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;

/** The reference marketplace workload. Every line is a pure function of the seed and its number. */
public final class Workload {
  /** The classes of query in the mix. */
  public static final List<String> CLASSES =
      List.of("keywords", "filtered", "sorted", "faceted", "browse", "get");

  /** Below that of any {@linkplain #versionedWrite write}. */
  public static final long FIRST_VERSION = 1_800_000_000_000_000L;

  private static final int CATEGORIES = 2_000;
  private static final int CATEGORIES_PER_DEPARTMENT = 50;
  private static final int COMMON_WORDS = 200_000;
  private static final int DEPARTMENT_WORDS = 5_000;
  private static final int CATEGORY_WORDS = 500;
  private static final int BRANDS_PER_DEPARTMENT = 2_500;
  private static final int REPEATED_QUERIES = 10_000_000;
  private static final String[] CONDITIONS = {
    "new", "new", "new", "new", "used", "used", "refurbished"
  };
  private static final String[] SORTS = {"price:asc", "price:asc", "price:desc", "created:desc"};
  private static final String FIELDS = "\"fields\":[\"id\",\"title\",\"price\",\"stock\"]";

  private record Listing(
      String id,
      List<String> title,
      String brand,
      List<String> description,
      int category,
      long seller,
      String condition,
      long cents,
      int stock,
      long created,
      int popularity) {}

  private final Chance chance;
  private final long catalog;

  public Workload(long seed, long catalog) {
    this.chance = new Chance(seed);
    this.catalog = catalog;
  }

  /** The n-th listing of the catalogue, before any write. */
  public String listing(long n) {
    return json(listing(n, 0));
  }

  /**
   * Revisions of one listing keep its category, brand, seller and age; text, price and rank move.
   */
  private Listing listing(long n, long revision) {
    SplittableRandom fixed = chance.of(1, n, 0);
    int category = (int) scatter(zipf(fixed, CATEGORIES, 0.8), CATEGORIES);
    long brand =
        (long) department(category) * BRANDS_PER_DEPARTMENT
            + zipf(fixed, BRANDS_PER_DEPARTMENT, 1.0);
    long seller = zipf(fixed, Math.max(100, catalog / 200), 0.8);
    String condition = CONDITIONS[fixed.nextInt(CONDITIONS.length)];
    long created = 1_700_000_000L + fixed.nextLong(90_000_000L);
    double usualCents = usualCents(category) * Math.exp(0.7 * fixed.nextGaussian());
    double usualPopularity = Math.exp(6 + 2 * fixed.nextGaussian());

    SplittableRandom r = chance.of(2, n, revision);
    List<String> title = words(r, category, 6 + r.nextInt(9), 0.40);
    if (r.nextInt(10) < 3) {
      title.add("m" + Long.toString(r.nextLong(2_000_000_000L), 36) + "0");
    }
    List<String> description = words(r, category, 10 + r.nextInt(41), 0.75);
    long cents = Math.max(49, Math.round(usualCents * (0.95 + 0.1 * r.nextDouble())));
    int popularity = (int) Math.min(16_000_000, usualPopularity * (0.8 + 0.4 * r.nextDouble()));
    return new Listing(
        id(n),
        title,
        "x" + word(brand),
        description,
        category,
        seller,
        condition,
        cents,
        stock(r),
        created,
        popularity);
  }

  /**
   * 70% price or stock patches, 20% edits, 5% new listings, 5% deletes. Half go to hot listings.
   */
  public String write(long n) {
    SplittableRandom r = chance.of(3, n, 0);
    int kind = r.nextInt(100);
    long target = pick(r);
    if (kind < 40) {
      double move = r.nextInt(10) == 0 ? 0.5 + r.nextDouble() : 0.95 + 0.1 * r.nextDouble();
      long cents = Math.max(49, Math.round(listing(target, 0).cents() * move));
      return "{\"patch\":{\"id\":\"" + id(target) + "\",\"price\":" + money(cents) + "}}";
    }
    if (kind < 70) {
      return "{\"patch\":{\"id\":\"" + id(target) + "\",\"stock\":" + stock(r) + "}}";
    }
    if (kind < 90) {
      return "{\"put\":" + json(listing(target, n + 1)) + "}";
    }
    if (kind < 95) {
      return "{\"put\":" + json(listing(catalog + n, 0)) + "}";
    }
    return "{\"delete\":{\"id\":\"" + id(target) + "\"}}";
  }

  /**
   * The n-th write with a version, like a time in microseconds. Writes up to 50,000 apart may be in
   * the wrong order.
   */
  public String versionedWrite(long n) {
    return withVersion(write(n), FIRST_VERSION + 16 * (n + chance.of(7, n, 0).nextInt(50_000)) + 1);
  }

  public static String withVersion(String line, long version) {
    return line.substring(0, line.length() - 1) + ",\"version\":" + version + "}";
  }

  /** One request with its class. 70% of searches repeat with Zipf skew; 30% are drawn afresh. */
  public String query(long n) {
    SplittableRandom draw = chance.of(4, n, 0);
    return draw.nextInt(10) == 0 ? get(draw) : search(draw, Workload::classInMix);
  }

  /** A request of one of the {@link #CLASSES}, drawn as the mix's are. */
  public String query(long n, String kind) {
    SplittableRandom draw = chance.of(4, n, 0);
    return kind.equals("get") ? get(draw) : search(draw, _ -> kind);
  }

  /** Rules of three words each. Every word of four letters is in one, with two rarer words. */
  public static List<List<String>> synonyms() {
    return LongStream.iterate(0, n -> n + 1)
        .mapToObj(Workload::word)
        .takeWhile(word -> word.length() == 4)
        .map(word -> List.of(word, word + "da", word + "fa"))
        .toList();
  }

  private String get(SplittableRandom draw) {
    return "{\"class\":\"get\",\"id\":\"" + id(pick(draw)) + "\"}";
  }

  private String search(SplittableRandom draw, Function<SplittableRandom, String> kindOf) {
    SplittableRandom r =
        draw.nextInt(10) < 7 ? chance.of(5, zipf(draw, REPEATED_QUERIES, 0.9), 0) : draw;
    Listing wanted = listing(r.nextLong(catalog), 0);
    String q = "\"q\":\"" + keywords(r, wanted) + "\",";
    String kind = kindOf.apply(r);
    String members =
        switch (kind) {
          case "keywords" -> q;
          case "filtered" -> q + filter(r, wanted);
          case "sorted" -> q + sort(r);
          case "faceted" -> q + "\"facets\":[\"brand\",\"category\",\"condition\"],";
          case "browse" -> aisle(wanted) + (r.nextBoolean() ? sort(r) : "");
          default -> throw new IllegalArgumentException("no query is of class " + kind);
        };
    return "{\"class\":\"" + kind + "\",\"search\":{" + members + FIELDS + "}}";
  }

  private static String classInMix(SplittableRandom r) {
    int share = r.nextInt(90);
    if (share < 65) {
      return share < 40 ? "keywords" : "filtered";
    }
    return share < 77 ? "sorted" : share < 85 ? "faceted" : "browse";
  }

  private static String aisle(Listing wanted) {
    return "\"filter\":{\"category\":\"c" + wanted.category() + "\",\"stock\":{\"gt\":0}},";
  }

  private static String sort(SplittableRandom r) {
    return "\"sort\":\"" + SORTS[r.nextInt(SORTS.length)] + "\",";
  }

  /** One to five words of a real title. One search in ten adds a word from elsewhere. */
  private String keywords(SplittableRandom r, Listing wanted) {
    int[] lengths = {1, 1, 2, 2, 2, 2, 3, 3, 3, 4};
    List<String> pool = new ArrayList<>(wanted.title());
    pool.add(wanted.brand());
    List<String> chosen = new ArrayList<>();
    for (int i = lengths[r.nextInt(lengths.length)]; i > 0; i--) {
      chosen.add(pool.remove(r.nextInt(pool.size())));
    }
    if (r.nextInt(10) == 0) {
      chosen.add(listing(r.nextLong(catalog), 0).title().getFirst());
    }
    return String.join(" ", chosen);
  }

  private static String filter(SplittableRandom r, Listing wanted) {
    String more =
        switch (r.nextInt(4)) {
          case 0 -> ",\"category\":\"c" + wanted.category() + "\"";
          case 1 ->
              ",\"price\":{\"gte\":"
                  + money(wanted.cents() / 2)
                  + ",\"lte\":"
                  + money(wanted.cents() * 3 / 2)
                  + "}";
          case 2 -> ",\"condition\":\"" + wanted.condition() + "\"";
          default -> "";
        };
    return "\"filter\":{\"stock\":{\"gt\":0}" + more + "},";
  }

  private static String json(Listing l) {
    return "{\"id\":\""
        + l.id()
        + "\",\"title\":\""
        + String.join(" ", l.title())
        + "\",\"brand\":\""
        + l.brand()
        + "\",\"description\":\""
        + String.join(" ", l.description())
        + "\",\"category\":\"c"
        + l.category()
        + "\",\"seller\":\"s"
        + l.seller()
        + "\",\"condition\":\""
        + l.condition()
        + "\",\"price\":"
        + money(l.cents())
        + ",\"stock\":"
        + l.stock()
        + ",\"created\":\""
        + Instant.ofEpochSecond(l.created())
        + "\",\"popularity\":"
        + l.popularity()
        + "}";
  }

  /**
   * Words come from a shared, a department and a category vocabulary, so they correlate with price.
   */
  private static List<String> words(
      SplittableRandom r, int category, int count, double commonShare) {
    long departmentBase = COMMON_WORDS + (long) department(category) * DEPARTMENT_WORDS;
    long categoryBase =
        COMMON_WORDS
            + (long) department(CATEGORIES) * DEPARTMENT_WORDS
            + (long) category * CATEGORY_WORDS;
    List<String> words = new ArrayList<>(count + 1);
    for (int i = 0; i < count; i++) {
      if (r.nextDouble() < commonShare) {
        words.add(word(zipf(r, COMMON_WORDS, 1.0)));
      } else if (r.nextBoolean()) {
        words.add(word(departmentBase + zipf(r, DEPARTMENT_WORDS, 1.0)));
      } else {
        words.add(word(categoryBase + zipf(r, CATEGORY_WORDS, 1.1)));
      }
    }
    return words;
  }

  /** A pronounceable word that no case, accent or plural folding changes. */
  private static String word(long n) {
    StringBuilder word = new StringBuilder();
    for (long rest = n + 75; rest > 0; rest /= 75) {
      word.append("bdfghjklmnprtvz".charAt((int) (rest % 15)))
          .append("aeiou".charAt((int) (rest % 75 / 15)));
    }
    return word.toString();
  }

  private long pick(SplittableRandom r) {
    return r.nextBoolean() ? r.nextLong(catalog) : scatter(zipf(r, catalog, 0.99), catalog);
  }

  private double usualCents(int category) {
    return Math.exp(7.8 + 1.1 * chance.of(6, category, 0).nextGaussian());
  }

  private static int department(int category) {
    return category / CATEGORIES_PER_DEPARTMENT;
  }

  private static int stock(SplittableRandom r) {
    return r.nextInt(100) < 15 ? 0 : 1 + (int) zipf(r, 500, 1.0);
  }

  private static String id(long n) {
    return "L" + Long.toUnsignedString(n * 0x9E3779B97F4A7C15L, 36);
  }

  static String money(long cents) {
    return cents / 100 + (cents % 100 < 10 ? ".0" : ".") + cents % 100;
  }
}

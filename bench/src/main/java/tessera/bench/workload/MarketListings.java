package tessera.bench.workload;

import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.oneOf;
import static tessera.bench.workload.Chance.zipf;
import static tessera.bench.workload.Workload.money;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * The market's catalogue. It has a fixed number of products, and one listing of each at a time.
 * When that is deleted the product's next generation is listed, under a new id, so the catalogue
 * keeps its size and the searches keep finding things however long the writes go on.
 */
final class MarketListings {
  static final int CATEGORIES = 2_000;
  static final List<String> CONDITIONS =
      List.of("new", "new", "new", "new", "used", "used", "refurbished");

  /** Under {@link Variant#RELIST}, seller 0 has every product whose number this divides. */
  static final int LARGE_SELLER_ONE_IN = 10;

  private static final long OPENING_SECONDS =
      Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();
  private static final long UPDATES_PER_MILLISECOND = 60;

  /** Six characters, which last 400M products for five generations. */
  private static final long TINY_ID_MASK = (1L << 31) - 1;

  private static final long SCRAMBLER = 0x9E3779B97F4A7C15L;
  private static final long UNSCRAMBLER =
      BigInteger.valueOf(SCRAMBLER).modInverse(BigInteger.ONE.shiftLeft(Long.SIZE)).longValue();

  private static final double TINY_NO_BRAND = 0.75;
  private static final long MAX_GENERATIONS = 100_000_000;
  private static final int TAGS = 2_000;
  private static final int ATTRIBUTES = 2_000;

  /**
   * What all the listings of a product have in common.
   *
   * @param secondCategory -1 for none
   * @param brand empty for none
   * @param priced false if it is listed without a price
   */
  record Product(
      long number,
      int category,
      int secondCategory,
      long seller,
      String brand,
      String condition,
      boolean priced,
      long usualCents,
      double usualPopularity,
      boolean watched) {}

  final long count;

  /** The products numbered below this are the hot ones. They are popular, and never deleted. */
  final long hotCount;

  private final Chance chance;
  private final Traits traits;
  private final Vocabulary vocabulary;
  private final Watchlist watchlist;
  private final Set<Variant> variants;
  private final boolean tiny;
  private final boolean brief;
  private final Predicate<String> isWanted;
  private final ListingText text;

  MarketListings(
      Chance chance,
      Traits traits,
      Vocabulary vocabulary,
      Watchlist watchlist,
      long count,
      Set<Variant> variants,
      List<Corpus.Row> rows) {
    this.chance = chance;
    this.traits = traits;
    this.vocabulary = vocabulary;
    this.watchlist = watchlist;
    this.count = count;
    this.variants = variants;
    isWanted = _ -> true;
    tiny = variants.contains(Variant.TINY);
    brief = tiny || variants.contains(Variant.SHORT);
    text =
        rows.isEmpty() ? new InventedText(traits, vocabulary, tiny, brief) : new CorpusText(rows);
    hotCount = Math.max(1, (long) ((double) count * traits.hotListings));
  }

  private MarketListings(MarketListings other, Predicate<String> isWanted) {
    this.isWanted = isWanted;
    count = other.count;
    hotCount = other.hotCount;
    chance = other.chance;
    traits = other.traits;
    vocabulary = other.vocabulary;
    watchlist = other.watchlist;
    variants = other.variants;
    tiny = other.tiny;
    brief = other.brief;
    text = other.text;
  }

  MarketListings withOnly(Predicate<String> members) {
    return new MarketListings(this, members);
  }

  Product product(long number) {
    SplittableRandom r = chance.of(10, number, 0);
    int category = text.category(number, anyCategory(r));
    int second =
        happens(r, traits.twoCategories) ? (category + 1 + r.nextInt(20)) % CATEGORIES : -1;
    long seller = anySeller(r);
    if (variants.contains(Variant.RELIST) && number % LARGE_SELLER_ONE_IN == 0) {
      seller = 0;
    }
    double categoryCents = Math.exp(7.8 + 1.1 * chance.of(11, category, 0).nextGaussian());
    double logPopularity = (number < hotCount ? 6 : 2) + traits.popularitySpread * r.nextGaussian();
    return new Product(
        number,
        category,
        second,
        seller,
        happens(r, tiny ? TINY_NO_BRAND : traits.noBrand) ? "" : vocabulary.brand(r, category),
        oneOf(r, CONDITIONS),
        !happens(r, traits.noPrice),
        Math.round(categoryCents * Math.exp(0.7 * r.nextGaussian())),
        Math.exp(logPopularity),
        watchlist.has(category) || watchlist.has(seller) || (second >= 0 && watchlist.has(second)));
  }

  int anyCategory(SplittableRandom r) {
    return (int) zipf(r, CATEGORIES, traits.categorySkew);
  }

  long anySeller(SplittableRandom r) {
    return 1 + zipf(r, Math.max(100, count / 200), traits.sellerSkew);
  }

  String id(Product product, long generation) {
    long scrambled = (generation * count + product.number + 1) * SCRAMBLER;
    // The multiplier is odd, so the low bits alone are distinct too.
    String id =
        tiny
            ? Long.toString(scrambled & TINY_ID_MASK, 36)
            : "L" + Long.toUnsignedString(scrambled, 36);
    return product.watched ? id + Watchlist.ID_MARK : id;
  }

  /** Undoes {@link #id}: the generation times the count, plus the product. Negative for no id. */
  long serial(String id) {
    int end = id.length() - (watchlist.hasId(id) ? Watchlist.ID_MARK.length() : 0);
    try {
      long plain = Long.parseUnsignedLong(id, Math.min(tiny ? 0 : 1, end), end, 36) * UNSCRAMBLER;
      long serial = (tiny ? plain & TINY_ID_MASK : plain) - 1;
      return serial / count > MAX_GENERATIONS ? -1 : serial;
    } catch (NumberFormatException notOne) {
      return -1;
    }
  }

  String anyWatchedWord(SplittableRandom r) {
    return vocabulary.anyWatched(r);
  }

  /**
   * A whole listing.
   *
   * @param revision of its text; 0 is the product's own
   * @param now the number of the update that writes it
   */
  String json(Product product, long generation, long revision, long cents, long now) {
    StringBuilder json = new StringBuilder(has("description") ? 640 : 256);
    json.append("{\"id\":\"").append(id(product, generation)).append('"');
    if (has("title")) {
      json.append(",\"title\":\"").append(String.join(" ", title(product, revision))).append('"');
    }
    if (!product.brand.isEmpty() && has("brand")) {
      json.append(",\"brand\":\"").append(product.brand).append('"');
    }
    if (!brief && has("description")) {
      appendDescription(json.append(",\"description\":\""), product, revision);
      json.append('"');
    }
    if (has("category")) {
      appendCategories(json, product);
    }
    if (has("seller")) {
      json.append(",\"seller\":\"s").append(product.seller).append('"');
    }
    if (!tiny && has("condition")) {
      json.append(",\"condition\":\"").append(product.condition).append('"');
    }
    if (!brief && has("tags")) {
      json.append(",\"tags\":").append(tags(chance.of(13, product.number, revision)));
    }
    if (variants.contains(Variant.SPECS)) {
      appendSpecs(json, product);
    }
    if (product.priced) {
      json.append(",\"price\":").append(price(cents));
    }
    json.append(",\"stock\":").append(stock(chance.of(12, product.number, now)));
    if (!tiny && has("created")) {
      json.append(",\"created\":\"").append(created(product, generation)).append('"');
    }
    json.append(",\"popularity\":").append((long) product.usualPopularity);
    return json.append(updatedAt(now)).append('}').toString();
  }

  private static void appendCategories(StringBuilder json, Product product) {
    json.append(",\"category\":");
    if (product.secondCategory < 0) {
      json.append("\"c").append(product.category).append('"');
    } else {
      json.append("[\"c").append(product.category);
      json.append("\",\"c").append(product.secondCategory).append("\"]");
    }
  }

  private boolean has(String member) {
    return isWanted.test(member);
  }

  /** A revision changes one word and adds another. */
  List<String> title(Product product, long revision) {
    SplittableRandom r = chance.of(14, product.number, 0);
    List<String> words = text.title(product, r);
    if (revision > 0) {
      SplittableRandom edit = chance.of(14, product.number, revision);
      words.set(edit.nextInt(words.size()), text.titleWord(product, edit));
      words.add(text.titleWord(product, edit));
    }
    if (!tiny && happens(r, 0.3)) {
      words.add("m" + Integer.toHexString(r.nextInt()) + "0");
    }
    return words;
  }

  String tags(SplittableRandom r) {
    StringBuilder tags = new StringBuilder("[\"t").append(zipf(r, TAGS, 1.0));
    for (int more = r.nextInt(3); more > 0; more--) {
      tags.append("\",\"t").append(zipf(r, TAGS, 1.0));
    }
    return tags.append("\"]").toString();
  }

  int stock(SplittableRandom r) {
    return happens(r, traits.outOfStock) ? 0 : 1 + (int) zipf(r, 500, 1.0);
  }

  String price(long cents) {
    return tiny ? Long.toString(Math.ceilDiv(cents, 100)) : money(Math.max(49, cents));
  }

  /** The member that every write ends with, after its comma. */
  String updatedAt(long now) {
    if (tiny || !has("updated_at")) {
      return "";
    }
    return ",\"updated_at\":\""
        + Instant.ofEpochMilli(OPENING_SECONDS * 1_000 + now / UPDATES_PER_MILLISECOND)
        + '"';
  }

  /** Each generation is newer than all of the one before, and in order of listing. */
  private Instant created(Product product, long generation) {
    return Instant.ofEpochSecond(
        generation == 0
            ? OPENING_SECONDS - chance.of(15, product.number, 0).nextLong(90_000_000)
            : OPENING_SECONDS + ((generation - 1) * count + product.number) / 3_000);
  }

  /** Two attributes are common to all categories, and each has six others that it favours. */
  private void appendSpecs(StringBuilder json, Product product) {
    SplittableRandom r = chance.of(19, product.number, 0);
    json.append(",\"free_shipping\":").append(happens(r, 0.3));
    if (happens(r, 0.8)) {
      json.append(",\"specs\":{\"colour\":\"v").append(zipf(r, 40, 1.0));
      json.append("\",\"size\":\"v").append(zipf(r, 200, 1.0)).append('"');
      for (int i = 0; i < 6; i++) {
        if (happens(r, 0.5)) {
          json.append(",\"a").append((product.category + 331 * i) % ATTRIBUTES);
          json.append("\":\"v").append(zipf(r, 30, 1.0)).append('"');
        }
      }
      json.append('}');
    }
  }

  private void appendDescription(StringBuilder json, Product product, long revision) {
    SplittableRandom r = chance.of(16, product.number, revision);
    double mean =
        variants.contains(Variant.LONG) ? traits.longDescriptionWords : traits.descriptionWords;
    // This log-normal has a mean of one.
    double length = mean * Math.min(10, Math.exp(0.6 * r.nextGaussian() - 0.18));
    json.append(text.description(product, (int) Math.ceil(length), r));
  }
}

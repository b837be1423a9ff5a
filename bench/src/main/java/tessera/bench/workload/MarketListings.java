package tessera.bench.workload;

import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.oneOf;
import static tessera.bench.workload.Chance.zipf;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** The market's catalogue, in which every product stands alone. */
final class MarketListings extends Listings {
  static final int CATEGORIES = 2_000;
  static final List<String> CONDITIONS =
      List.of("new", "new", "new", "new", "used", "used", "refurbished");

  /** Under {@link Variant#RELIST}, seller 0 has every product whose number this divides. */
  static final int LARGE_SELLER_ONE_IN = 10;

  private static final double TINY_NO_BRAND = 0.75;
  private static final int TAGS = 2_000;
  private static final int ATTRIBUTES = 2_000;

  private final Vocabulary vocabulary;
  private final Set<Variant> variants;
  private final boolean brief;
  private final ListingText text;

  MarketListings(
      Chance chance,
      Traits traits,
      Vocabulary vocabulary,
      long count,
      Set<Variant> variants,
      List<Corpus.Row> rows) {
    super(chance, traits, count, variants.contains(Variant.TINY));
    this.vocabulary = vocabulary;
    this.variants = variants;
    brief = tiny || variants.contains(Variant.SHORT);
    text =
        rows.isEmpty() ? new InventedText(traits, vocabulary, tiny, brief) : new CorpusText(rows);
  }

  private MarketListings(MarketListings other, Predicate<String> isWanted) {
    super(other, isWanted);
    vocabulary = other.vocabulary;
    variants = other.variants;
    brief = other.brief;
    text = other.text;
  }

  @Override
  MarketListings withOnly(Predicate<String> members) {
    return new MarketListings(this, members);
  }

  @Override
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

  String anyWatchedWord(SplittableRandom r) {
    return vocabulary.anyWatched(r);
  }

  @Override
  String json(Product product, long generation, long revision, long cents, long now) {
    StringBuilder json = new StringBuilder(has("description") ? 640 : 256);
    json.append("{\"id\":\"").append(id(product, generation)).append('"');
    if (has("title")) {
      json.append(",\"title\":\"").append(escapedTitle(product, revision)).append('"');
    }
    if (!product.brand().isEmpty() && has("brand")) {
      json.append(",\"brand\":\"").append(product.brand()).append('"');
    }
    if (!brief && has("description")) {
      appendDescription(json.append(",\"description\":\""), product, revision);
      json.append('"');
    }
    if (has("category")) {
      appendCategories(json, product);
    }
    if (has("seller")) {
      json.append(",\"seller\":\"s").append(product.seller()).append('"');
    }
    if (!tiny && has("condition")) {
      json.append(",\"condition\":\"").append(product.condition()).append('"');
    }
    if (!brief && has("tags")) {
      json.append(",\"tags\":").append(tags(chance.of(13, product.number(), revision)));
    }
    if (variants.contains(Variant.SPECS)) {
      appendSpecs(json, product);
    }
    if (product.priced()) {
      json.append(",\"price\":").append(price(cents));
    }
    json.append(",\"stock\":").append(stock(chance.of(12, product.number(), now)));
    if (!tiny && has("created")) {
      json.append(",\"created\":\"").append(created(product, generation)).append('"');
    }
    json.append(",\"popularity\":").append((long) product.usualPopularity());
    return json.append(updatedAt(now)).append('}').toString();
  }

  private static void appendCategories(StringBuilder json, Product product) {
    json.append(",\"category\":");
    if (product.secondCategory() < 0) {
      json.append("\"c").append(product.category()).append('"');
    } else {
      json.append("[\"c").append(product.category());
      json.append("\",\"c").append(product.secondCategory()).append("\"]");
    }
  }

  @Override
  String escapedTitle(Product product, long revision) {
    return String.join(" ", title(product, revision));
  }

  /** A revision changes one word and adds another. */
  List<String> title(Product product, long revision) {
    SplittableRandom r = chance.of(14, product.number(), 0);
    List<String> words = text.title(product, r);
    if (revision > 0) {
      SplittableRandom edit = chance.of(14, product.number(), revision);
      words.set(edit.nextInt(words.size()), text.titleWord(product, edit));
      words.add(text.titleWord(product, edit));
    }
    if (!tiny && happens(r, 0.3)) {
      words.add("m" + Integer.toHexString(r.nextInt()) + "0");
    }
    return words;
  }

  @Override
  String tags(SplittableRandom r) {
    StringBuilder tags = new StringBuilder("[\"t").append(zipf(r, TAGS, 1.0));
    for (int more = r.nextInt(3); more > 0; more--) {
      tags.append("\",\"t").append(zipf(r, TAGS, 1.0));
    }
    return tags.append("\"]").toString();
  }

  /** Two attributes are common to all categories, and each has six others that it favours. */
  private void appendSpecs(StringBuilder json, Product product) {
    SplittableRandom r = chance.of(19, product.number(), 0);
    json.append(",\"free_shipping\":").append(happens(r, 0.3));
    if (happens(r, 0.8)) {
      json.append(",\"specs\":{\"colour\":\"v").append(zipf(r, 40, 1.0));
      json.append("\",\"size\":\"v").append(zipf(r, 200, 1.0)).append('"');
      for (int i = 0; i < 6; i++) {
        if (happens(r, 0.5)) {
          json.append(",\"a").append((product.category() + 331 * i) % ATTRIBUTES);
          json.append("\":\"v").append(zipf(r, 30, 1.0)).append('"');
        }
      }
      json.append('}');
    }
  }

  private void appendDescription(StringBuilder json, Product product, long revision) {
    SplittableRandom r = chance.of(16, product.number(), revision);
    double mean =
        variants.contains(Variant.LONG) ? traits.longDescriptionWords : traits.descriptionWords;
    // This log-normal has a mean of one.
    double length = mean * Math.min(10, Math.exp(0.6 * r.nextGaussian() - 0.18));
    json.append(text.description(product, (int) Math.ceil(length), r));
  }
}

package tessera.bench.workload;

import static tessera.bench.workload.BazaarText.usual;
import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.oneOf;
import static tessera.bench.workload.Chance.zipf;
import static tessera.bench.workload.Corpus.escaped;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.Predicate;
import tessera.bench.workload.Assortment.Kind;

/**
 * The bazaar's catalogue. Neighbouring numbers make a <em>family</em>: the variants of one product,
 * which share their text and differ in colour and size. A {@link Product#category} is the number of
 * its {@link Kind}.
 */
final class BazaarListings extends Listings {
  static final List<String> MARKETS = List.of("US", "CA", "GB", "AU");
  static final List<String> TAGS =
      List.of("sale", "new", "bestseller", "eco", "gift", "bundle", "clearance", "handmade");

  private static final List<List<String>> SIZE_RANGES =
      List.of(
          List.of("Medium", "Large", "Small", "X-Large", "XX-Large", "X-Small"),
          List.of("1 Pack", "2 Pack", "4 Pack", "6 Pack", "12 Pack", "24 Pack"),
          List.of("8", "9", "10", "7.5", "11", "8.5"),
          List.of("12 inch", "16 inch", "24 inch", "36 inch", "48 inch", "60 inch"));
  private static final List<String> CONDITIONS = List.of("used", "refurbished", "open box");
  private static final List<Integer> FAMILY_SIZES =
      List.of(1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 6, 9, 18);

  /** No family crosses a multiple of this. */
  private static final int BLOCK = 48;

  /** So many updates in a row may be those of one seller's feed. */
  private static final int RUN = 4;

  private record Family(long first, int size) {}

  private final Assortment assortment;
  private final BazaarText text;

  BazaarListings(Chance chance, long count, Assortment assortment, BazaarText text) {
    super(chance, new Traits(chance, Traits.Writes.BAZAAR), count, false);
    this.assortment = assortment;
    this.text = text;
  }

  private BazaarListings(BazaarListings other, Predicate<String> isWanted) {
    super(other, isWanted);
    assortment = other.assortment;
    text = other.text;
  }

  @Override
  BazaarListings withOnly(Predicate<String> members) {
    return new BazaarListings(this, members);
  }

  @Override
  Product product(long number) {
    long first = family(number).first;
    SplittableRandom r = chance.of(60, first, 0);
    SplittableRandom own = chance.of(61, number, 0);
    Kind kind = assortment.anySold(r);
    long seller = anySeller(r);
    double logCents = 7.7 + 0.9 * chance.of(62, kind.number(), 0).nextGaussian();
    double logPopularity = (first < hotCount ? 6 : 2) + traits.popularitySpread * r.nextGaussian();
    return new Product(
        number,
        kind.number(),
        happens(r, 0.3) ? assortment.related(kind, r).number() : -1,
        seller,
        happens(r, traits.noBrand) ? "" : text.brand(kind, r),
        happens(r, 0.88) ? "new" : usual(r, CONDITIONS),
        !happens(own, traits.noPrice),
        Math.round(Math.exp(logCents + 0.6 * r.nextGaussian() + 0.1 * own.nextGaussian())),
        Math.exp(logPopularity + 0.6 * own.nextGaussian()),
        watchlist.has(seller));
  }

  /** Half the updates come in runs to neighbours, as when a product's variants change together. */
  @Override
  long toUpdate(long n, SplittableRandom r) {
    SplittableRandom ofRun = chance.of(63, n / RUN, 0);
    return ofRun.nextBoolean()
        ? super.toUpdate(n, r)
        : Math.min(count - 1, super.toUpdate(n, ofRun) + n % RUN);
  }

  Kind kind(Product product) {
    return assortment.kind(product.category());
  }

  @Override
  String escapedTitle(Product product, long revision) {
    return escaped(title(product, revision));
  }

  /** A revision adds a detail. */
  String title(Product product, long revision) {
    Family family = family(product.number());
    SplittableRandom r = chance.of(64, family.first, 0);
    String title = text.title(kind(product), product.brand(), r);
    if (revision > 0) {
      title += ", " + text.detail(kind(product), chance.of(64, product.number(), revision));
    }
    if (family.size == 1) {
      return happens(r, 0.3) ? title + ", " + colour(product) : title;
    }
    String sku = happens(r, 0.15) ? " " + BazaarText.code(chance.of(65, product.number(), 0)) : "";
    return title + " (" + colour(product) + ", " + size(product) + ")" + sku;
  }

  /** A family comes in up to three sizes of each colour. */
  String colour(Product product) {
    Family family = family(product.number());
    long place = (product.number() - family.first) / (family.size < 6 ? 1 : 3);
    return usual(chance.of(66, family.first, place), BazaarText.COLOURS);
  }

  String size(Product product) {
    Family family = family(product.number());
    List<String> range = SIZE_RANGES.get(product.category() % SIZE_RANGES.size());
    int place = family.size < 6 ? 0 : (int) (product.number() - family.first) % 3;
    return range.get(chance.of(67, family.first, 0).nextInt(range.size() - 2) + place);
  }

  @Override
  String tags(SplittableRandom r) {
    return "[\"" + usual(r, TAGS) + "\",\"campaign-" + zipf(r, 500, 1.0) + "\"]";
  }

  @Override
  String json(Product product, long generation, long revision, long cents, long now) {
    long first = family(product.number()).first;
    String id = id(product, generation);
    var json = new StringBuilder(has("description") ? 1_200 : 400);
    json.append("{\"id\":\"").append(id).append('"');
    json.append(",\"product\":\"P").append(Long.toString(first, 36)).append('"');
    appendText(json, product, first, revision);
    if (has("category")) {
      json.append(",\"category\":").append(categories(product));
    }
    json.append(",\"seller\":\"s").append(product.seller()).append('"');
    json.append(",\"condition\":\"").append(product.condition()).append('"');
    if (has("tags")) {
      json.append(",\"tags\":").append(tags(chance.of(68, first, revision)));
    }
    if (has("specs")) {
      appendSpecs(json, product, chance.of(69, first, 0));
    }
    appendTerms(json, chance.of(70, product.seller(), 0));
    SplittableRandom r = chance.of(71, first, 0);
    if (happens(r, 0.75)) {
      int tenths = 50 - (int) Math.min(40, 7 * r.nextExponential());
      json.append(",\"rating\":").append(tenths / 10).append('.').append(tenths % 10);
    }
    if (product.priced()) {
      json.append(",\"price\":").append(price(cents));
    }
    json.append(",\"stock\":").append(stock(chance.of(12, product.number(), now)));
    if (has("created")) {
      json.append(",\"created\":\"").append(created(product, generation)).append('"');
    }
    json.append(",\"image\":\"/images/").append(id).append("/main.jpg\"");
    json.append(",\"popularity\":").append((long) product.usualPopularity());
    return json.append(updatedAt(now)).append('}').toString();
  }

  private void appendText(StringBuilder json, Product product, long first, long revision) {
    if (has("title")) {
      json.append(",\"title\":\"").append(escapedTitle(product, revision)).append('"');
    }
    if (!product.brand().isEmpty()) {
      json.append(",\"brand\":\"").append(escaped(product.brand())).append('"');
    }
    json.append(",\"type\":\"").append(escaped(assortment.path(kind(product)).getLast()));
    json.append('"');
    if (has("description") && happens(chance.of(72, first, 0), 0.9)) {
      String description = text.description(kind(product), chance.of(73, first, revision));
      json.append(",\"description\":\"").append(escaped(description)).append('"');
    }
  }

  /** The first three levels of its category, and perhaps of another. */
  private String categories(Product product) {
    Set<String> all = new LinkedHashSet<>();
    for (int kind : List.of(product.category(), product.secondCategory())) {
      for (int depth = 1; kind >= 0 && depth <= 3; depth++) {
        all.add(escaped(assortment.category(assortment.kind(kind), depth)));
      }
    }
    return "[\"" + String.join("\",\"", all) + "\"]";
  }

  private void appendSpecs(StringBuilder json, Product product, SplittableRandom r) {
    json.append(",\"specs\":{\"colour\":\"").append(colour(product));
    json.append("\",\"size\":\"").append(size(product)).append('"');
    if (happens(r, 0.6)) {
      json.append(",\"material\":\"").append(usual(r, BazaarText.MATERIALS)).append('"');
    }
    if (happens(r, 0.6)) {
      json.append(",\"").append(escaped(text.attribute(kind(product), r.nextInt(4))));
      json.append("\":\"").append(escaped(BazaarText.measure(r))).append('"');
    }
    json.append('}');
  }

  /** Where a seller delivers, and at what cost. */
  private static void appendTerms(StringBuilder json, SplittableRandom ofSeller) {
    var markets = new StringJoiner("\",\"", ",\"markets\":[\"", "\"]").add(MARKETS.getFirst());
    MARKETS.stream().skip(1).filter(_ -> happens(ofSeller, 0.4)).forEach(markets::add);
    json.append(markets).append(",\"free_shipping\":").append(happens(ofSeller, 0.55));
  }

  private Family family(long number) {
    SplittableRandom r = chance.of(74, number / BLOCK, 0);
    long first = number / BLOCK * BLOCK;
    int size = oneOf(r, FAMILY_SIZES);
    while (first + size <= number) {
      first += size;
      size = oneOf(r, FAMILY_SIZES);
    }
    return new Family(first, size);
  }
}

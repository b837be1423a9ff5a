package tessera.bench.workload;

import java.util.SplittableRandom;

/**
 * The market's figures. They describe one example of real traffic, so the seed moves each of them a
 * little, and an engine cannot be tuned to one value. Shares are fractions of one.
 */
final class Traits {
  private static final double SPREAD = 0.1;

  /** The usual figures of the updates, which the fields of the same names describe. */
  record Writes(
      int turnoverPeriod, int offerPatches, int popularityPatches, int textPatches, int puts) {
    static final Writes MARKET = new Writes(20, 50, 12, 8, 20);
    static final Writes BAZAAR = new Writes(33, 72, 9, 4, 9);
  }

  private final SplittableRandom random;

  // Listings.
  final int words;
  final double wordSkew;
  final double topicalWords;
  final double descriptionWords;
  final double longDescriptionWords;
  final double categorySkew;
  final double sellerSkew;
  final double twoCategories;
  final double noPrice;
  final double noBrand;
  final double outOfStock;
  final double popularitySpread;

  // Writes. One in turnoverPeriod is a new listing, another is a delete, and the rest have weights.
  final int turnoverPeriod;
  final double offerPatches;
  final double popularityPatches;
  final double textPatches;
  final double puts;
  final double largePriceMoves;
  final double putsWithNewText;
  final double hotWrites;
  final double hotListings;
  final double batchSkew;

  // Searches.
  final double typing;
  final double categoryPages;
  final double shopPages;
  final double paged;
  final double exactCounts;
  final double sorted;
  final double stockFilters;
  final double facets;
  final double priceRanges;
  final double exclusions;
  final double severalValues;
  final double wholeListings;
  final double strayWords;
  final double misspelt;

  // Rates.
  final double swell;
  final double swellPeriodSeconds;
  final double rush;
  final double rushSeconds;
  final double rushPeriodSeconds;

  Traits(Chance chance, Writes writes) {
    random = chance.of(0, 0, 0);
    words = (int) about(250_000);
    wordSkew = near(0.95);
    topicalWords = about(0.35);
    descriptionWords = about(32);
    longDescriptionWords = about(315);
    categorySkew = near(0.8);
    sellerSkew = near(0.8);
    twoCategories = about(0.1);
    noPrice = about(0.03);
    noBrand = about(0.12);
    outOfStock = about(0.15);
    popularitySpread = about(2);

    turnoverPeriod = (int) Math.round(about(writes.turnoverPeriod));
    offerPatches = about(writes.offerPatches);
    popularityPatches = about(writes.popularityPatches);
    textPatches = about(writes.textPatches);
    puts = about(writes.puts);
    largePriceMoves = about(1 / 3.0);
    putsWithNewText = about(0.5);
    hotWrites = about(1 / 3.0);
    hotListings = about(0.01);
    batchSkew = near(1.45);

    typing = about(0.15);
    categoryPages = about(0.08);
    shopPages = about(0.04);
    paged = about(0.1);
    exactCounts = about(0.02);
    sorted = about(0.15);
    stockFilters = about(0.5);
    facets = about(1 / 3.0);
    priceRanges = about(0.2);
    exclusions = about(0.08);
    severalValues = about(0.1);
    wholeListings = about(0.1);
    strayWords = about(0.08);
    misspelt = about(0.25);

    swell = about(1 / 3.0);
    swellPeriodSeconds = about(60);
    rush = about(2);
    rushSeconds = about(3);
    rushPeriodSeconds = about(140);
  }

  private double about(double usual) {
    return usual * random.nextDouble(1 - SPREAD, 1 + SPREAD);
  }

  /** For an exponent, of which a small change has a large effect. */
  private double near(double usual) {
    return usual + random.nextDouble(-0.02, 0.02);
  }
}

package tessera.bench.workload;

import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.oneOf;
import static tessera.bench.workload.Chance.zipf;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import tessera.verify.oracle.Json;

/** What shoppers type. A few queries are very popular, and most are rare. */
final class ShopQueries {
  private static final long FROM_TITLES = 2_000_000;
  private static final double SKEW = 0.9;
  private static final double FROM_FILE_SHARE = 0.5;
  private static final int MAX_WORDS = 24;

  /**
   * A query, as plain text.
   *
   * @param wanted a product to take the values of filters from
   * @param describesWanted false if the words have nothing to do with that product
   */
  record Intent(String text, Product wanted, boolean describesWanted) {}

  private final Chance chance;
  private final MarketListings listings;
  private final List<List<String>> given;

  ShopQueries(Chance chance, MarketListings listings, List<List<String>> given) {
    this.chance = chance;
    this.listings = listings;
    this.given = given;
  }

  /** Shoppers share queries, but each makes mistakes of their own. */
  Intent draw(SplittableRandom r) {
    SplittableRandom ofQuery = chance.of(40, zipf(r, FROM_TITLES, SKEW), 0);
    Product wanted = anyProduct(ofQuery);
    boolean fromFile = !given.isEmpty() && happens(r, FROM_FILE_SHARE);
    List<String> words =
        fromFile ? given.get((int) zipf(r, given.size(), SKEW)) : describing(wanted, ofQuery);
    String escaped = String.join(" ", words.subList(0, Math.min(words.size(), MAX_WORDS)));
    return new Intent(asTyped(Json.parse('"' + escaped + '"').asString(), r), wanted, !fromFile);
  }

  /** Words that only watched listings have, if its title has any, and otherwise any words. */
  Intent ofWatchedWords(Product wanted, SplittableRandom r) {
    List<String> words =
        new ArrayList<>(
            listings.title(wanted, 0).stream()
                .filter(Watchlist::isolatesWord)
                .limit(MarketSearches.wordCount(r))
                .toList());
    if (words.isEmpty()) {
      return new Intent(draw(r).text(), wanted, false);
    }
    while (happens(r, 0.25)) {
      words.add(listings.anyWatchedWord(r));
    }
    return new Intent(asTyped(String.join(" ", words), r), wanted, true);
  }

  /** The text as it stands after some keystroke. */
  static String unfinished(String text, SplittableRandom r) {
    int letters = text.codePointCount(0, text.length());
    return text.substring(0, text.offsetByCodePoints(0, 1 + r.nextInt(letters)));
  }

  private List<String> describing(Product wanted, SplittableRandom r) {
    List<String> title = listings.title(wanted, 0);
    if (happens(r, 0.02)) {
      return title;
    }
    int count = Math.min(MarketSearches.wordCount(r), title.size());
    List<String> words = new ArrayList<>();
    if (happens(r, 0.6)) {
      int start = r.nextInt(title.size() - count + 1);
      words.addAll(title.subList(start, start + count));
    }
    while (words.size() < count) {
      words.add(title.remove(r.nextInt(title.size())));
    }
    if (!wanted.brand().isEmpty() && happens(r, 0.12)) {
      words.set(0, wanted.brand());
    }
    if (happens(r, 0.1)) {
      words.set(r.nextInt(count), oneOf(r, listings.title(anyProduct(r), 0)));
    }
    return words;
  }

  private Product anyProduct(SplittableRandom r) {
    return listings.product(r.nextLong(listings.count));
  }

  private static String asTyped(String text, SplittableRandom r) {
    String typed = maySlip(text) && happens(r, 0.1) ? withSlip(text, r) : text;
    if (happens(r, 0.15)) {
      int end = typed.offsetByCodePoints(0, 1);
      typed = typed.substring(0, end).toUpperCase(Locale.ROOT) + typed.substring(end);
    }
    return typed + (!text.endsWith("s") && happens(r, 0.05) ? "s" : "");
  }

  /** A mistake at a space joins two words, and a stray space splits one. Short text has none. */
  static String withSlip(String text, SplittableRandom r) {
    if (!maySlip(text)) {
      return text;
    }
    List<String> letters =
        new ArrayList<>(text.codePoints().mapToObj(Character::toString).toList());
    int at = 1 + r.nextInt(letters.size() - 1);
    String stray = Character.toString(r.nextInt('a', 'z' + 1));
    switch (r.nextInt(6)) {
      case 0 -> letters.set(at, stray);
      case 1 -> letters.add(at, stray);
      case 2 -> letters.add(at - 1, letters.remove(at));
      case 3 -> letters.add(at, " ");
      default -> letters.remove(at);
    }
    return String.join("", letters);
  }

  private static boolean maySlip(String text) {
    return text.codePointCount(0, text.length()) > 3;
  }
}

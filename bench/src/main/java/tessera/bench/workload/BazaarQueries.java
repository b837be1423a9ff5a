package tessera.bench.workload;

import static tessera.bench.workload.BazaarText.usual;
import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.oneOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import tessera.bench.workload.Assortment.Kind;

/** What the bazaar's shoppers type: real queries, categories' names, and words for one product. */
final class BazaarQueries {
  private static final double REAL_SHARE = 0.45;
  private static final double CATEGORY_SHARE = 0.1;
  private static final PowerLaw PRODUCT_RANKS = new PowerLaw(50_000_000, 0.85);
  private static final Pattern OUTER_MARKS = Pattern.compile("^[(|&-]+|[),|:-]+$");
  private static final int MAX_WORDS = 14;

  /**
   * A query, as plain text.
   *
   * @param wanted a product to take the values of filters from
   * @param kind what the words are about
   */
  record Intent(String text, Kind kind, Product wanted) {
    boolean describesWanted() {
      return kind.number() == wanted.category();
    }

    /** The last few words of the thing's name. */
    String broadened(int words) {
      return String.join(" ", last(plainWords(String.join(" ", kind.words())), words));
    }
  }

  private final Chance chance;
  private final Assortment assortment;
  private final BazaarListings listings;

  BazaarQueries(Chance chance, Assortment assortment, BazaarListings listings) {
    this.chance = chance;
    this.assortment = assortment;
    this.listings = listings;
  }

  /** Shoppers share queries, but each makes mistakes of their own. */
  Intent draw(SplittableRandom r) {
    double source = r.nextDouble();
    SplittableRandom ofQuery = chance.of(80, PRODUCT_RANKS.draw(r), 0);
    Product wanted = listings.product(ofQuery.nextLong(listings.count));
    Kind kind;
    String text;
    if (source < REAL_SHARE + CATEGORY_SHARE) {
      kind = source < REAL_SHARE ? assortment.anyAskedFor(r) : assortment.anyCategory(r);
      text = narrowed(String.join(" ", plainWords(kind.source())), r);
    } else {
      kind = listings.kind(wanted);
      text = describing(wanted, ofQuery);
    }
    text = happens(r, 0.07) ? ShopQueries.withSlip(text, r) : text;
    return new Intent(happens(r, 0.2) ? Lexicon.capitalized(text) : text, kind, wanted);
  }

  private static String narrowed(String text, SplittableRandom r) {
    return switch (r.nextInt(24)) {
      case 0 -> lower(usual(r, BazaarText.COLOURS)) + " " + text;
      case 1 -> lower(usual(r, BazaarText.MATERIALS)) + " " + text;
      case 2 -> text + " " + lower(usual(r, BazaarText.USES));
      case 3 -> text + " " + String.join(" ", plainWords(BazaarText.measure(r)));
      default -> text;
    };
  }

  private String describing(Product wanted, SplittableRandom r) {
    List<String> title = plainWords(listings.title(wanted, 0));
    List<String> name = plainWords(String.join(" ", listings.kind(wanted).words()));
    List<String> codes = title.stream().filter(BazaarQueries::isCode).toList();
    List<String> words = new ArrayList<>();
    int percent = r.nextInt(100);
    if (percent < 1) {
      words.addAll(title);
    } else if (percent < 13 && !codes.isEmpty()) {
      String code = oneOf(r, codes);
      words.add(happens(r, 0.3) ? code.replace("-", "") : code);
      words.addAll(last(name, r.nextInt(2)));
    } else if (percent < 35 && !wanted.brand().isEmpty()) {
      words.addAll(plainWords(wanted.brand()));
      words.addAll(last(name, r.nextInt(3)));
    } else if (percent < 75) {
      words.add(happens(r, 0.25) ? lower(listings.colour(wanted)) : oneOf(r, title));
      words.addAll(last(name, r.nextInt(1, 4)));
    } else {
      int count = Math.min(MarketSearches.wordCount(r), title.size());
      int start = r.nextInt(title.size() - count + 1);
      words.addAll(title.subList(start, start + count));
    }
    return String.join(" ", words.stream().distinct().limit(MAX_WORDS).toList());
  }

  private static boolean isCode(String word) {
    return word.length() > 3
        && Character.isLetter(word.charAt(0))
        && word.chars().anyMatch(Character::isDigit);
  }

  private static List<String> last(List<String> words, int most) {
    return words.subList(Math.max(0, words.size() - most), words.size());
  }

  /** Without the marks between them. There is at least one. */
  private static List<String> plainWords(String text) {
    List<String> words =
        Lexicon.wordsOf(lower(text)).stream()
            .map(word -> OUTER_MARKS.matcher(word).replaceAll(""))
            .filter(word -> !word.isEmpty())
            .toList();
    return words.isEmpty() ? List.of(text) : words;
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}

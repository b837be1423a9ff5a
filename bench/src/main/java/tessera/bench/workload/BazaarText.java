package tessera.bench.workload;

import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.oneOf;
import static tessera.bench.workload.Chance.zipf;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import tessera.bench.workload.Assortment.Kind;

/** Writes as sellers do: a title names the thing, and then whatever else shoppers might type. */
final class BazaarText {
  static final List<String> COLOURS =
      listOf(
          """
          Black, White, Blue, Grey, Red, Pink, Green, Silver, Brown, Navy Blue, Purple, Beige, Gold, \
          Clear, Yellow, Orange, Multicolor, Rose Gold, Khaki, Dark Grey, Teal, Ivory, Light Blue, \
          Army Green, Burgundy, Matte Black, Charcoal, Mint, Coral, Camo\
          """);
  static final List<String> MATERIALS =
      listOf(
          """
          Plastic, Cotton, Stainless Steel, Polyester, Metal, Wood, Silicone, Leather, Glass, Nylon, \
          Aluminum, Rubber, Ceramic, Bamboo, Faux Leather, Acrylic, Canvas, Wool, Vinyl, Cast Iron\
          """);
  static final List<String> USES =
      listOf(
          """
          for Women, for Men, for Kids, for Home, for Girls, for Boys, for Outdoor, for Travel, \
          for Office, for Kitchen, for Adults, for Bedroom, for Car, for Baby, for Christmas, \
          for Camping, for Toddlers, for Dogs, for Party, for School\
          """);

  private static final List<String> PRAISE =
      listOf(
          """
          Premium, Portable, Large, Heavy Duty, Waterproof, Adjustable, Mini, Set, Upgraded, Soft, \
          Natural, Lightweight, Professional, Small, Wireless, Non-Slip, Universal, Reusable, \
          Vintage, Durable, Gift, Foldable, Classic, Organic, Rechargeable, Compact, Modern, Cute, \
          Replacement, Washable, Extra Long, Easy to Clean, BPA Free, 2-in-1, Made in USA\
          """);
  private static final List<String> MEASURES =
      listOf(
          """
          # Pack, # Inch, (Pack of #), # oz, #-Piece, #", # Count, #mm, # ft, #Pcs, # x #, #ml, \
          #.5 Fl Oz, # lbs, #W, #V, #GB, #"x#", 1/# in., #00mAh\
          """);
  private static final List<Integer> AMOUNTS =
      List.of(
          2, 4, 3, 6, 12, 10, 8, 5, 1, 16, 20, 24, 100, 50, 30, 18, 32, 15, 36, 48, 60, 64, 500);
  private static final List<String> BREAKS = List.of(",", ",", ",", " -", " with", " |", "", "");

  private static final int FAVOURITES = 40;
  private static final PowerLaw BRAND_RANKS = new PowerLaw(1L << 24, 1.25);

  private final Chance chance;
  private final Lexicon lexicon;
  private final Assortment assortment;
  private final List<String> realBrands = new ArrayList<>();
  private final List<List<String>> titles;
  private final List<List<String>> goodsProse;
  private final List<List<String>> softwareProse;
  private final List<String> attributes;

  BazaarText(Chance chance, PublicText text, Lexicon lexicon, Assortment assortment) {
    this.chance = chance;
    this.lexicon = lexicon;
    this.assortment = assortment;
    realBrands.addAll(text.goods().brands());
    realBrands.addAll(text.software().brands());
    titles = text.goods().titles().stream().map(Lexicon::wordsOf).toList();
    goodsProse = text.goods().sentences().stream().map(Lexicon::wordsOf).toList();
    softwareProse = text.software().sentences().stream().map(Lexicon::wordsOf).toList();
    attributes = text.attributes();
  }

  /** The first are the likeliest. */
  static <T> T usual(SplittableRandom r, List<T> choices) {
    double quantile = r.nextDouble();
    return choices.get((int) (quantile * quantile * choices.size()));
  }

  /** Each department has brands of its own, and so has each kind. */
  String brand(Kind kind, SplittableRandom r) {
    return brand(happens(r, 0.25) ? kind.number() : department(kind), BRAND_RANKS.draw(r));
  }

  /** One that a sidebar is likely to offer. */
  String leadingBrand(Kind kind, SplittableRandom r) {
    return brand(department(kind), r.nextInt(2));
  }

  private int department(Kind kind) {
    List<String> path = assortment.path(kind);
    return path.get(Math.min(1, path.size() - 1)).hashCode();
  }

  private String brand(long owner, long rank) {
    SplittableRandom own = chance.of(52, owner, rank);
    if (rank < 8 && happens(own, 0.2)) {
      return Lexicon.capitalized(oneOf(own, realBrands));
    }
    String name = lexicon.name(own.nextLong());
    return happens(own, 0.3) ? name.toUpperCase(Locale.ROOT) : name;
  }

  /** The name of one of the few properties that things of its category have. */
  String attribute(Kind kind, int which) {
    return oneOf(chance.of(53, kind.category(), which), attributes);
  }

  /** Such as {@code KX-4410B} or {@code WD20EZRX}. */
  static String code(SplittableRandom r) {
    var code = new StringBuilder();
    r.ints(r.nextInt(1, 4), 'A', 'Z' + 1).forEach(code::appendCodePoint);
    code.append(happens(r, 0.35) ? "-" : "").append(10 + zipf(r, 99_990, 0.7));
    r.ints(r.nextInt(3), 'A', 'Z' + 1).forEach(code::appendCodePoint);
    return code.toString();
  }

  /** What all the variants of a product have in their titles. */
  String title(Kind kind, String brand, SplittableRandom r) {
    var title = new Phrase(r);
    if (!brand.isEmpty() && happens(r, 0.8)) {
      title.add(brand);
    }
    if (happens(r, 0.35)) {
      title.add(lexicon.anyName(r));
    }
    while (happens(r, 0.35)) {
      title.add(detail(kind, r));
    }
    title.addMost(kind.words(), 0.9);
    if (happens(r, 0.3)) {
      title.add(code(r));
    }
    int letters = happens(r, 0.2) ? 0 : r.nextInt(50, 170);
    while (title.text.length() < letters) {
      title.text.append(oneOf(r, BREAKS));
      if (happens(r, 0.45)) {
        title.addMost(assortment.related(kind, r).words(), 0.7);
      } else {
        title.add(detail(kind, r));
      }
    }
    return title.text.toString();
  }

  /** Its length is log-normal, with a mean of about 50 words. */
  String description(Kind kind, SplittableRandom r) {
    var prose = new Phrase(r);
    double letters = 250 * Math.min(10, Math.exp(0.7 * r.nextGaussian() - 0.245));
    while (prose.text.length() < letters) {
      switch (r.nextInt(10)) {
        case 0, 1 -> prose.addMost(kind.words(), 0.8);
        case 2, 3 -> prose.addMost(assortment.related(kind, r).words(), 0.8);
        case 4 -> prose.add(attribute(kind, r.nextInt(8)) + ": " + detail(kind, r) + ".");
        case 5 -> prose.add(happens(r, 0.3) ? lexicon.anyName(r) : detail(kind, r));
        default -> {
          SplittableRandom source = favouring(kind, 54, r);
          List<String> sentence = oneOf(source, happens(source, 0.75) ? goodsProse : softwareProse);
          prose.addMost(excerpt(sentence, r.nextInt(5, 18), r), 0.97);
        }
      }
    }
    return prose.text.toString();
  }

  String detail(Kind kind, SplittableRandom r) {
    return switch (r.nextInt(10)) {
      case 0, 1 -> usual(r, PRAISE);
      case 2, 3 -> measure(r);
      case 4 -> usual(r, MATERIALS);
      case 5 -> usual(r, USES);
      default -> {
        SplittableRandom source = favouring(kind, 55, r);
        yield String.join(" ", excerpt(oneOf(source, titles), source.nextInt(1, 4), source));
      }
    };
  }

  static String measure(SplittableRandom r) {
    var text = new StringBuilder(usual(r, MEASURES));
    for (int at = text.indexOf("#"); at >= 0; at = text.indexOf("#")) {
      text.replace(at, at + 1, "" + (happens(r, 0.8) ? usual(r, AMOUNTS) : r.nextInt(1, 200)));
    }
    return text.toString();
  }

  /** Sellers of one kind of thing mostly say the same few things of it. */
  private SplittableRandom favouring(Kind kind, int stream, SplittableRandom r) {
    return happens(r, 0.65) ? chance.of(stream, kind.number(), zipf(r, FAVOURITES, 1.0)) : r;
  }

  private static List<String> excerpt(List<String> words, int most, SplittableRandom r) {
    int length = Math.min(most, words.size());
    int start = r.nextInt(words.size() - length + 1);
    return words.subList(start, start + length);
  }

  private static List<String> listOf(String withCommas) {
    return List.of(withCommas.split(", ", -1));
  }

  private static final class Phrase {
    final StringBuilder text = new StringBuilder(256);
    private final SplittableRandom r;

    Phrase(SplittableRandom r) {
      this.r = r;
    }

    void add(String words) {
      text.append(text.isEmpty() ? "" : " ").append(words);
    }

    /** The last word is always kept. Sellers make typos too, in one word of 500. */
    void addMost(List<String> words, double share) {
      for (int n = 0; n < words.size(); n++) {
        double draw = r.nextDouble();
        if (draw < 0.002) {
          add(ShopQueries.withSlip(words.get(n), r));
        } else if (draw < share || n == words.size() - 1) {
          add(words.get(n));
        }
      }
    }
  }
}

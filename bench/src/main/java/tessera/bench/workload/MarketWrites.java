package tessera.bench.workload;

import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.MarketListings.LARGE_SELLER_ONE_IN;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The market's updates, as lines of a batch. Products that are not hot take turns to be deleted and
 * listed anew, so an update's number says which listings exist, and nearly every patch finds one.
 */
final class MarketWrites {
  /** A bulk job and the ordinary traffic alternate in runs of so many updates. */
  private static final int RUN = 1_000;

  private static final String ID = "\"id\":\"";

  private final Chance chance;
  private final Traits traits;
  private final Listings listings;
  private final List<Variant> jobs;
  private final long coldCount;

  MarketWrites(Listings listings, Set<Variant> variants) {
    chance = listings.chance;
    traits = listings.traits;
    this.listings = listings;
    jobs =
        Stream.of(Variant.RELIST, Variant.SALE, Variant.REFRESH)
            .filter(variants::contains)
            .toList();
    coldCount = listings.count - listings.hotCount;
  }

  /** The same updates, of these listings. */
  MarketWrites of(Listings others) {
    return new MarketWrites(others, Set.copyOf(jobs));
  }

  String write(long n) {
    SplittableRandom r = chance.of(20, n, 0);
    if (jobs.isEmpty()) {
      return new Write(n, n, r).ordinary();
    }
    long round = n / RUN / 2;
    if (n / RUN % 2 == 0) {
      return new Write(n, round * RUN + n % RUN, r).ordinary();
    }
    var write = new Write(n, (round + 1) * RUN, r);
    long step = round / jobs.size() * RUN + n % RUN;
    return switch (jobs.get((int) (round % jobs.size()))) {
      case RELIST -> write.relist(step);
      case SALE -> write.sale(step);
      default -> write.newPopularity(inTurn(step));
    };
  }

  /** The number of the product that it writes. Without bulk jobs the line need not be made. */
  long product(long n) {
    if (jobs.isEmpty()) {
      return new Write(n, n, chance.of(20, n, 0)).ordinaryProduct();
    }
    String line = write(n);
    int start = line.indexOf(ID) + ID.length();
    return listings.serial(line.substring(start, line.indexOf('"', start))) % listings.count;
  }

  /** This is not the order of the first load, nor of ids. */
  private Product inTurn(long step) {
    return listings.product(step % listings.count);
  }

  /** The n-th update, which so many ordinary ones have gone before. */
  private final class Write {
    private final long n;
    private final long ordinaryBefore;
    private final SplittableRandom r;

    Write(long n, long ordinaryBefore, SplittableRandom r) {
      this.n = n;
      this.ordinaryBefore = ordinaryBefore;
      this.r = r;
    }

    long ordinaryProduct() {
      if (isTurnover()) {
        return listings.hotCount + ordinaryBefore / traits.turnoverPeriod % coldCount;
      }
      return listings.toUpdate(n, r);
    }

    private long phase() {
      return ordinaryBefore % traits.turnoverPeriod;
    }

    private boolean isTurnover() {
      return phase() == 0 || phase() == traits.turnoverPeriod / 2;
    }

    String ordinary() {
      Product product = listings.product(ordinaryProduct());
      if (isTurnover()) {
        long generation = ordinaryBefore / traits.turnoverPeriod / coldCount;
        return phase() == 0 ? delete(product, generation) : put(product, generation + 1, 0);
      }
      double patches = traits.offerPatches + traits.popularityPatches + traits.textPatches;
      double kind = r.nextDouble(patches + traits.puts);
      if (kind < traits.offerPatches) {
        return newOffer(product);
      }
      if (kind < traits.offerPatches + traits.popularityPatches) {
        return newPopularity(product);
      }
      if (kind < patches) {
        return newText(product);
      }
      return put(product, generation(product), happens(r, traits.putsWithNewText) ? n + 1 : 0);
    }

    String relist(long step) {
      long owned = Math.ceilDiv(listings.count, LARGE_SELLER_ONE_IN);
      Product product = listings.product(step % owned * LARGE_SELLER_ONE_IN);
      return step / owned % 2 == 0
          ? delete(product, generation(product))
          : put(product, generation(product), 0);
    }

    String sale(long step) {
      Product product = inTurn(step);
      double factor = step / listings.count % 2 == 0 ? r.nextDouble(0.5, 0.8) : 1;
      return patch(product, "\"price\":" + listings.price(cents(product, factor)));
    }

    String newPopularity(Product product) {
      double popularity = product.usualPopularity() * Math.exp(0.5 * r.nextGaussian());
      return patch(product, "\"popularity\":" + (long) popularity);
    }

    /** A listing without a price stays without. */
    private String newOffer(Product product) {
      String stock = "\"stock\":" + listings.stock(r);
      String price = "\"price\":" + listings.price(movedCents(product));
      int kind = product.priced() ? r.nextInt(5) : 0;
      return patch(product, kind < 2 ? stock : kind < 4 ? price : price + "," + stock);
    }

    private String newText(Product product) {
      return patch(
          product,
          r.nextBoolean()
              ? "\"title\":\"" + listings.escapedTitle(product, n + 1) + '"'
              : "\"tags\":" + listings.tags(r));
    }

    /** Moves are from the usual price, so they do not add up over a long run. */
    private long movedCents(Product product) {
      if (!happens(r, traits.largePriceMoves)) {
        return cents(product, r.nextDouble(0.92, 1.08));
      }
      return cents(product, r.nextBoolean() ? r.nextDouble(0.4, 0.7) : r.nextDouble(1.3, 2));
    }

    private static long cents(Product product, double factor) {
      return Math.round((double) product.usualCents() * factor);
    }

    private long generation(Product product) {
      long place = product.number() - listings.hotCount;
      long turnsBegun = Math.ceilDiv(ordinaryBefore, traits.turnoverPeriod);
      return place < 0 ? 0 : Math.ceilDiv(turnsBegun - place, coldCount);
    }

    private String put(Product product, long generation, long revision) {
      return "{\"put\":"
          + listings.json(product, generation, revision, movedCents(product), n)
          + "}";
    }

    private String patch(Product product, String members) {
      return "{\"patch\":{\"id\":\""
          + listings.id(product, generation(product))
          + "\","
          + members
          + listings.updatedAt(n)
          + "}}";
    }

    private String delete(Product product, long generation) {
      return "{\"delete\":{\"id\":\"" + listings.id(product, generation) + "\"}}";
    }
  }
}

package tessera.bench.workload;

import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.zipf;
import static tessera.bench.workload.Workload.money;

import java.math.BigInteger;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * A catalogue. It has a fixed number of products, and one listing of each at a time. When that is
 * deleted the product's next generation is listed, under a new id, so the catalogue keeps its size
 * and the searches keep finding things however long the writes go on.
 */
abstract sealed class Listings permits MarketListings, BazaarListings {
  private static final long OPENING_SECONDS =
      Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();
  private static final long UPDATES_PER_MILLISECOND = 60;

  /** Six characters, which last 400M products for five generations. */
  private static final long TINY_ID_MASK = (1L << 31) - 1;

  private static final long SCRAMBLER = 0x9E3779B97F4A7C15L;
  private static final long UNSCRAMBLER =
      BigInteger.valueOf(SCRAMBLER).modInverse(BigInteger.ONE.shiftLeft(Long.SIZE)).longValue();

  private static final long MAX_GENERATIONS = 100_000_000;

  final long count;

  /** The products numbered below this are the hot ones. They are popular, and never deleted. */
  final long hotCount;

  final Chance chance;
  final Traits traits;
  final Watchlist watchlist;
  final boolean tiny;
  private final Predicate<String> isWanted;

  Listings(Chance chance, Traits traits, long count, boolean tiny) {
    if (count < Market.MIN_LISTINGS) {
      throw new IllegalArgumentException(
          "a market has at least " + Market.MIN_LISTINGS + " listings");
    }
    this.chance = chance;
    this.traits = traits;
    this.count = count;
    this.tiny = tiny;
    watchlist = new Watchlist(count);
    hotCount = Math.max(1, (long) ((double) count * traits.hotListings));
    isWanted = _ -> true;
  }

  Listings(Listings other, Predicate<String> isWanted) {
    this.isWanted = isWanted;
    chance = other.chance;
    traits = other.traits;
    count = other.count;
    tiny = other.tiny;
    watchlist = other.watchlist;
    hotCount = other.hotCount;
  }

  /** The same, but other members may be left out. */
  abstract Listings withOnly(Predicate<String> members);

  abstract Product product(long number);

  /**
   * A whole listing.
   *
   * @param revision of its text; 0 is the product's own
   * @param now the number of the update that writes it
   */
  abstract String json(Product product, long generation, long revision, long cents, long now);

  /** As within a JSON string. */
  abstract String escapedTitle(Product product, long revision);

  /** A JSON list. */
  abstract String tags(SplittableRandom r);

  /** The number of the product that the n-th update changes. */
  long toUpdate(long n, SplittableRandom r) {
    return happens(r, traits.hotWrites)
        ? zipf(r, hotCount, 0.8)
        : hotCount + r.nextLong(count - hotCount);
  }

  long anySeller(SplittableRandom r) {
    return 1 + zipf(r, Math.max(100, count / 200), traits.sellerSkew);
  }

  String id(Product product, long generation) {
    long scrambled = (generation * count + product.number() + 1) * SCRAMBLER;
    // The multiplier is odd, so the low bits alone are distinct too.
    String id =
        tiny
            ? Long.toString(scrambled & TINY_ID_MASK, 36)
            : "L" + Long.toUnsignedString(scrambled, 36);
    return product.watched() ? id + Watchlist.ID_MARK : id;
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

  boolean has(String member) {
    return isWanted.test(member);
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
  Instant created(Product product, long generation) {
    return Instant.ofEpochSecond(
        generation == 0
            ? OPENING_SECONDS - chance.of(15, product.number(), 0).nextLong(90_000_000)
            : OPENING_SECONDS + ((generation - 1) * count + product.number()) / 3_000);
  }
}

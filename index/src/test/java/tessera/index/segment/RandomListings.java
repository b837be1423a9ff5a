package tessera.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;

/** Seeded listings that lean towards the format's edges: ties, gaps, extremes and long keys. */
final class RandomListings {
  static final Schema SCHEMA = Schema.listings();

  private static final long[] EXTREMES = {Long.MIN_VALUE, -1, 0, 1, 1L << 57, Long.MAX_VALUE};

  private final Random random;
  private final int vocabulary;
  private final int rankCount;
  private final int stockStyle;
  private final double[] presence = new double[16];
  private int nextId;

  RandomListings(Random random) {
    this.random = random;
    vocabulary = 1 + random.nextInt(3_000);
    rankCount = 1 << random.nextInt(14);
    stockStyle = random.nextInt(4);
    Arrays.setAll(presence, _ -> new double[] {0, 0.01, 0.5, 0.99, 1, 1, 1}[random.nextInt(7)]);
  }

  /** Listings that have every field. */
  static RandomListings complete(Random random) {
    RandomListings listings = new RandomListings(random);
    Arrays.fill(listings.presence, 1);
    return listings;
  }

  static Listing parse(String json) {
    byte[] line = ("{\"put\":" + json + "}").getBytes(UTF_8);
    return ((Operation.Put) OperationReader.parse(line, SCHEMA).getFirst()).listing();
  }

  static byte[] build(List<Listing> listings) {
    return SegmentBuilder.build(
        listings.stream().map(l -> Document.of(l, SCHEMA)).toList(), SCHEMA, Segment.FORMAT);
  }

  /** Opens a copy off the heap, at an odd address and with nothing readable after it. */
  static Segment open(byte[] bytes, Arena arena) {
    MemorySegment memory = arena.allocate(bytes.length + 1L, 8).asSlice(1);
    return Segment.open("test", memory.copyFrom(MemorySegment.ofArray(bytes)), SCHEMA).load(arena);
  }

  List<Listing> next(int count) {
    return Stream.generate(this::next).limit(count).toList();
  }

  private Listing next() {
    List<String> members = new ArrayList<>();
    members.add("\"title\":\"" + words(random.nextInt(6)) + "\"");
    members.add("\"description\":[\"" + words(random.nextInt(9)) + "\",\"" + words(1) + "\"]");
    members.add("\"brand\":\"" + word() + "\"");
    members.add("\"category\":\"" + keyword() + "\"");
    members.add("\"condition\":\"" + (random.nextInt(9) == 0 ? "used" : "new") + "\"");
    members.add("\"tags\":[" + tags() + "]");
    members.add("\"price\":" + random.nextInt(-3, 5_000) + ".50");
    members.add("\"stock\":" + stock());
    members.add("\"created\":\"" + Instant.ofEpochSecond(random.nextInt()) + "\"");
    members.add("\"popularity\":" + (random.nextInt(rankCount) - 2) / 4.0);
    StringBuilder json = new StringBuilder("{\"id\":\"" + id() + "\"");
    for (int i = 0; i < members.size(); i++) {
      if (random.nextDouble() < presence[i]) {
        json.append(',').append(members.get(i));
      }
    }
    return parse(json + "}");
  }

  private String id() {
    return List.of("", "a", "é", "😀", "\uFFFD", "x".repeat(200)).get(random.nextInt(6)) + nextId++;
  }

  private long stock() {
    return switch (stockStyle) {
      case 0 -> random.nextInt(4);
      case 1 -> random.nextLong();
      case 2 -> random.nextLong() >> 7;
      default -> EXTREMES[random.nextInt(EXTREMES.length)];
    };
  }

  private String tags() {
    return Stream.generate(() -> "\"" + keyword() + "\"")
        .limit(random.nextInt(4))
        .collect(Collectors.joining(","));
  }

  private String keyword() {
    return switch (random.nextInt(12)) {
      case 0 -> "";
      case 1 -> "\\u0000".repeat(random.nextInt(10));
      case 2 -> "k".repeat(random.nextInt(40)) + word();
      case 3 -> "ü".repeat(random.nextInt(20) == 0 ? 2_000 : 3) + word();
      default -> word();
    };
  }

  private String words(int count) {
    return Stream.generate(this::word).limit(count).collect(Collectors.joining(" "));
  }

  /** Skewed, so that lists of every length occur. Many words are prefixes of others. */
  private String word() {
    int number = (int) Math.pow(vocabulary + 1, random.nextDouble());
    return Integer.toString(number, 3).replace('0', 'a').replace('1', 'b').replace('2', 'd');
  }
}

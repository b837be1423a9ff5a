package tessera.index.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.listing.Listing;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.updates.Deletes;
import tessera.index.write.SegmentMerger;

class SegmentTest {
  private static final Schema SCHEMA = RandomListings.SCHEMA;

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFlushAnswersAsTheModelDoes(int seed) {
    Random random = new Random(new Random(seed).nextLong());
    List<Listing> listings = new RandomListings(random).next(someSize(random, 9_000));
    byte[] bytes = RandomListings.build(listings);

    assertThat(RandomListings.build(listings.reversed())).isEqualTo(bytes);
    try (Arena arena = Arena.ofShared()) {
      Segment segment = RandomListings.open(bytes, arena);
      new SegmentModel(listings).check(segment, random);
      segment.verify();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void idsAreFoundTogetherWhereEachIsFoundAlone(int seed) {
    Random random = new Random(new Random(seed).nextLong());
    List<Listing> listings = inRankOrder(new RandomListings(random).next(someSize(random, 2_000)));
    try (Arena arena = Arena.ofConfined()) {
      List<LiveSegment> segments = new ArrayList<>();
      for (int end : new int[] {listings.size(), Math.ceilDiv(listings.size(), 2), 1}) {
        segments.add(withSomeDeleted(listings.subList(0, end), random, arena));
      }
      List<byte[]> ids = listings.stream().map(Listing::id).toList();
      IdFinder found = new IdFinder(segments, ids);
      for (int i = 0; i < ids.size(); i++) {
        byte[] id = ids.get(i);
        OptionalInt first =
            IntStream.range(0, 3).filter(each -> segments.get(each).find(id) >= 0).findFirst();
        assertThat(found.segment(i)).isEqualTo(first.orElse(IdFinder.NOWHERE));
        if (first.isPresent()) {
          assertThat(found.doc(i)).isEqualTo(segments.get(first.getAsInt()).find(id));
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMergeGivesTheBytesOfAFlushOfItsLiveListings(int seed) throws IOException {
    Random random = new Random(new Random(seed).nextLong());
    RandomListings generator = new RandomListings(random);
    List<List<Listing>> contents = new ArrayList<>();
    List<LiveSegment> inputs = new ArrayList<>();
    List<Listing> live = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      for (int left = 1 + random.nextInt(11); left > 0; left--) {
        List<Listing> listings = inRankOrder(generator.next(someSize(random, 3_000)));
        LiveSegment input = withSomeDeleted(listings, random, arena);
        IntStream.range(0, listings.size())
            .filter(input::isLive)
            .forEach(doc -> live.add(listings.get(doc)));
        contents.add(listings);
        inputs.add(input);
      }
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      SegmentMerger.Moves moves = SegmentMerger.merge(inputs, SCHEMA, Segment.FORMAT, out, arena);

      assertThat(moves.size()).isEqualTo(live.size());
      assertThat(out.toByteArray())
          .isEqualTo(live.isEmpty() ? new byte[0] : RandomListings.build(live));
      Map<Listing, Integer> docs = new HashMap<>();
      inRankOrder(live).forEach(listing -> docs.put(listing, docs.size()));
      for (int input = 0; input < inputs.size(); input++) {
        for (int doc = 0; doc < contents.get(input).size(); doc++) {
          assertThat(moves.moved(input, doc))
              .isEqualTo(docs.getOrDefault(contents.get(input).get(doc), -1));
        }
      }
    }
  }

  @Test
  void holdsAListingOfNothingButAnId() {
    List<Listing> bare = List.of(RandomListings.parse("{\"id\":\"a\"}"));
    try (Arena arena = Arena.ofConfined()) {
      new SegmentModel(bare).check(whole(bare, arena).segment(), new Random(1));
    }
  }

  @Test
  void holdsListingsOfTheLargestSize() throws IOException {
    List<Listing> listings = new ArrayList<>();
    for (int n = 0; n < 3; n++) {
      StringBuilder json = new StringBuilder("{\"id\":\"" + n + "\",\"description\":\"");
      for (int word = n;
          json.length() < OperationReader.MAX_LISTING_BYTES - 99;
          word += 1 + word % 3) {
        json.append(Integer.toString(word, 36).repeat(12)).append(' ');
      }
      listings.add(RandomListings.parse(json + "\"}"));
    }
    try (Arena arena = Arena.ofConfined()) {
      List<LiveSegment> inputs = listings.stream().map(l -> whole(List.of(l), arena)).toList();
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      SegmentMerger.merge(inputs, SCHEMA, Segment.FORMAT, out, arena);
      Segment merged = RandomListings.open(out.toByteArray(), arena);
      new SegmentModel(listings).check(merged, new Random(1));
    }
  }

  @Test
  void refusesToHoldAnIdTwice() {
    Listing old = RandomListings.parse("{\"id\":\"a\",\"popularity\":1}");
    Listing other = RandomListings.parse("{\"id\":\"b\",\"popularity\":2}");
    Listing updated = RandomListings.parse("{\"id\":\"a\",\"popularity\":3}");

    assertThatThrownBy(() -> RandomListings.build(List.of(old, other, updated)))
        .hasMessage("two listings have the id a");
    try (Arena arena = Arena.ofConfined()) {
      var inputs = List.of(whole(List.of(old, other), arena), whole(List.of(updated), arena));
      OutputStream out = OutputStream.nullOutputStream();
      assertThatThrownBy(() -> SegmentMerger.merge(inputs, SCHEMA, Segment.FORMAT, out, arena))
          .hasMessage("two listings have the id a");
    }
  }

  @Test
  void refusesToOpenUnderAnotherSchema() {
    byte[] bytes = RandomListings.build(List.of(RandomListings.parse("{\"id\":\"a\"}")));
    Schema other = Schema.parse(SCHEMA.toJson().replace("seller", "vendor"));

    assertThatThrownBy(() -> Segment.open("s", MemorySegment.ofArray(bytes), other))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("schema fingerprint");
  }

  static LiveSegment whole(List<Listing> listings, Arena arena) {
    Segment segment = RandomListings.open(RandomListings.build(listings), arena);
    return new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
  }

  /** Some of the deletes come after the snapshot, which must not see them. */
  private static LiveSegment withSomeDeleted(List<Listing> listings, Random random, Arena arena) {
    LiveSegment whole = whole(listings, arena);
    List<Integer> docs = new ArrayList<>(IntStream.range(0, listings.size()).boxed().toList());
    Collections.shuffle(docs, random);
    docs.forEach(whole.deletes()::add);
    int deleted = random.nextInt(5) == 0 ? listings.size() : random.nextInt(listings.size());
    return new LiveSegment(whole.segment(), whole.deletes(), random.nextInt(4) == 0 ? 0 : deleted);
  }

  private static List<Listing> inRankOrder(List<Listing> listings) {
    return listings.stream().sorted(SegmentModel::compareRankOrder).toList();
  }

  private static int someSize(Random random, int max) {
    return 1 + random.nextInt(new int[] {3, 130, max / 4, max}[random.nextInt(4)]);
  }
}

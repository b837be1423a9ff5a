package tessera.index.search.relevance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.listing.StoredText;
import tessera.index.schema.Schema;
import tessera.index.search.collect.Hit;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.text.Tokens;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tools.jackson.databind.node.ObjectNode;

class PackedTokensTest {
  private static final Schema SCHEMA = Schema.listings();
  private static final List<String> PIECES =
      List.of(
          "a",
          "Z",
          "Oak",
          "cabinets",
          "5",
          "000",
          "1/2",
          "long".repeat(10),
          " ",
          " ",
          ",",
          ".",
          "'",
          "\"",
          "& ",
          "&amp;",
          "<br>",
          "é");

  private final Random random = new Random(1);

  @Test
  void aStoredTitleHasTheTokensOfItsText() {
    for (int round = 0; round < 50_000; round++) {
      String title = title();
      PackedTokens read = new PackedTokens();

      read.read(
          new BytesRef(listing(0, title).stored()),
          List.of(SCHEMA.field("title").orElseThrow()),
          SCHEMA,
          new StoredText());

      assertThat(Arrays.copyOfRange(read.longs, 1, read.length))
          .as(title)
          .isEqualTo(longsOf(packed(SCHEMA.analysis().shown(title))));
    }
  }

  @Test
  void aCacheThatThreadsOverwriteGivesEachListingItsOwnTokensOrNone() {
    List<String> titles = Stream.generate(this::title).limit(300).toList();
    List<Document> documents =
        IntStream.range(0, titles.size())
            .mapToObj(id -> Document.of(listing(id, "x"), SCHEMA))
            .toList();
    Arena arena = Arena.ofAuto();
    MemorySegment bytes =
        arena.allocateFrom(
            ValueLayout.JAVA_BYTE, SegmentBuilder.build(documents, SCHEMA, Segment.FORMAT));
    Segment segment = Segment.open("test", bytes, SCHEMA).load(arena);
    LiveSegment live = new LiveSegment(segment, Deletes.allocate(titles.size(), arena), 0);
    TokenCodes codes = new TokenCodes(1 << 12, arena);
    List<PackedTokens> all = titles.stream().map(title -> coded(packed(title), codes)).toList();
    HeadlineCache cache = new HeadlineCache(8 << 10, arena);
    LongAdder found = new LongAdder();

    random
        .ints(500_000, 0, titles.size())
        .parallel()
        .forEach(
            doc -> {
              Hit hit = new Hit(0, false, live, doc);
              PackedTokens tokens = new PackedTokens();
              byte[] entry = new byte[HeadlineCache.ENTRY_ROOM_BYTES];
              if (cache.get(hit, entry, tokens)) {
                assertThat(longsOf(tokens)).isEqualTo(longsOf(all.get(doc)));
                found.increment();
              } else {
                cache.put(hit, entry, all.get(doc));
              }
            });

    assertThat(found.sum()).isBetween(50_000L, 450_000L);
  }

  @Test
  void aCodedHeadlineScoresAsItsTextDoes() {
    TokenCodes codes = new TokenCodes(1 << 16, Arena.ofAuto());
    Set<List<Integer>> distinct = new HashSet<>();
    for (int round = 0; round < 10_000; round++) {
      String query = title() + " " + title();
      HeadlineMatcher matcher = new HeadlineMatcher(query, round % 2 == 0, SCHEMA);
      assertThat(matcher.learn(codes)).isTrue();
      PackedTokens headline = new PackedTokens();
      String title = title() + " " + query.substring(random.nextInt(query.length())) + title();
      headline.read(
          new BytesRef(listing(0, title).stored()),
          List.of(SCHEMA.field("title").orElseThrow()),
          SCHEMA,
          new StoredText());

      List<Integer> ofText = partsOf(score -> matcher.score(headline, score));
      assertThat(partsOf(score -> matcher.scoreCoded(coded(headline, codes), score)))
          .as("%s in %s", query, title)
          .isEqualTo(ofText);
      distinct.add(ofText);
    }
    assertThat(distinct).hasSizeGreaterThan(100);
  }

  @Test
  void aFullTableCodesJustTheTokensThatItHas() {
    TokenCodes codes = new TokenCodes(8, Arena.ofAuto());
    PackedTokens known = packed("a b c d e f");
    long[] before = longsOf(coded(known, codes));

    assertThat(codes.encode(packed("a g"), new PackedTokens())).isFalse();
    assertThat(new HeadlineMatcher("g", false, SCHEMA).learn(codes)).isFalse();
    assertThat(longsOf(coded(known, codes))).isEqualTo(before).doesNotHaveDuplicates();
  }

  private static List<Integer> partsOf(Consumer<Score> scoring) {
    Score score = new Score();
    scoring.accept(score);
    List<Integer> parts = new ArrayList<>();
    score.encode(parts::add);
    return parts;
  }

  private static PackedTokens coded(PackedTokens text, TokenCodes codes) {
    PackedTokens coded = new PackedTokens();
    assertThat(codes.encode(text, coded)).isTrue();
    return coded;
  }

  private String title() {
    Supplier<String> piece =
        () ->
            random.nextInt(6) == 0
                ? Character.toString(random.nextInt(1, 128))
                : PIECES.get(random.nextInt(PIECES.size()));
    return Stream.generate(piece).limit(random.nextInt(1, 9)).collect(joining());
  }

  private static PackedTokens packed(String text) {
    PackedTokens tokens = new PackedTokens();
    Tokens.of(text).forEach(tokens::add);
    return tokens;
  }

  private static long[] longsOf(PackedTokens tokens) {
    return Arrays.copyOf(tokens.longs, tokens.length);
  }

  private static Listing listing(int id, String title) {
    ObjectNode line = Json.MAPPER.createObjectNode();
    line.putObject("put").put("id", id).put("title", title);
    Operation put = OperationReader.parse(line.toString().getBytes(UTF_8), SCHEMA).getFirst();
    return ((Operation.Put) put).listing();
  }
}

package tessera.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.io.BytesColumn;
import tessera.index.io.CheckedBytes;
import tessera.index.io.CorruptDataException;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.SegmentOutput;
import tessera.index.listing.Listing;
import tessera.index.listing.Overlay;
import tessera.index.schema.Schema;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.index.text.HeadlineTokens;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchSet;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.index.write.SegmentMerger;

class HeadlinesTest {
  private static final Schema SCHEMA = RandomListings.SCHEMA;
  private static final int OLD_FORMAT = Headlines.FIRST_FORMAT - 1;
  private static final List<String> TITLES =
      List.of(
          "\"Oak bed\"",
          "\"Men's oak <b>beds</b>, 1-1/2\\\" thick\"",
          "[\"bed\",\"\",\"oak\\nframe\"]",
          "\"Café 東京 oak &amp; bed\"",
          "\"" + "a very long bed of oak ".repeat(20) + "\"",
          "\"\"");

  private final Arena arena = Arena.ofAuto();

  @Test
  void scoringReadsNoStoredListing() {
    List<Listing> listings = listings(0, 600);
    LiveSegment current = load(build(listings, Segment.FORMAT));
    LiveSegment old = load(build(listings, OLD_FORMAT));
    String expected = answer(old);
    assertThat(answer(current)).isEqualTo(expected);

    int[] unshown = IntStream.range(0, 600).filter(doc -> !shows(expected, old, doc)).toArray();
    for (int doc : unshown) {
      ruinStored(current, doc);
      ruinStored(old, doc);
    }

    assertThat(answer(current)).isEqualTo(expected);
    assertThatThrownBy(() -> answer(old)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void aMergeGivesTheSameBytesWhateverTheFormatsOfItsInputs() throws IOException {
    List<LiveSegment> inputs =
        List.of(
            load(build(listings(0, 50), OLD_FORMAT)),
            load(build(listings(50, 70), Segment.FORMAT)));

    for (int format : List.of(OLD_FORMAT, Segment.FORMAT)) {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      SegmentMerger.merge(inputs, SCHEMA, format, out, arena);
      assertThat(out.toByteArray()).isEqualTo(build(listings(0, 120), format));
    }
  }

  @Test
  void aMergeSharesTheTokensOfPatchedListingsTooWithTheInputsThatHaveThem() throws IOException {
    LiveSegment patched = load(build(listings(0, 40), Segment.FORMAT));
    PatchSet.Builder patches = new PatchSet.Builder();
    patches.add(3, Overlay.setting(SCHEMA.field("stock").orElseThrow(), "7", SCHEMA));
    patched.patches().apply(patches.build());
    patched.deletes().add(5);
    List<LiveSegment> inputs =
        List.of(
            patched.newest(),
            load(build(listings(40, 40), Segment.FORMAT)),
            load(build(listings(80, 40), OLD_FORMAT)));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SegmentMerger.Moves moves = SegmentMerger.merge(inputs, SCHEMA, Segment.FORMAT, out, arena);
    byte[] merged = out.toByteArray();
    LiveSegment output = load(merged);
    BitSet shared = SharedBytes.checked(inputs, output, moves, merged);

    BytesColumn column = output.segment().headlines().written();
    for (int doc = 0; doc < moves.size(); doc++) {
      int from = (int) column.offsetOf(doc);
      int to = (int) column.offsetOf(doc + 1);
      assertThat(shared.get(from, to).cardinality())
          .isEqualTo(moves.inputOf(doc) == 2 ? 0 : to - from);
    }
  }

  @Test
  void anOlderSegmentDerivesThemAPieceAtATimeWhileItHasMemory() {
    List<Listing> listings = listings(0, Headlines.PIECE_DOCS + 100);
    Segment current = load(build(listings, Segment.FORMAT)).segment();
    byte[] bytes = build(listings, OLD_FORMAT);
    LiveSegment old = open(bytes);
    Headlines headlines = old.segment().headlines();
    Headlines.deriveMore(old);
    assertThat(headlines.has(0)).as("before it is loaded").isFalse();
    old.segment().load(arena);
    String expected = answer(old);

    Headlines.deriveMore(old);
    assertThat(headlines.has(Headlines.PIECE_DOCS - 1)).isTrue();
    assertThat(headlines.has(Headlines.PIECE_DOCS)).isFalse();
    assertThat(answer(old)).isEqualTo(expected);
    Headlines.deriveMore(old);

    assertThat(headlines.wantsDeriving()).isFalse();
    assertThat(all(old.segment())).isEqualTo(all(current));
    assertThat(old.segment().reader().headlines().has(0)).as("once it is unloaded").isFalse();

    LiveSegment poor = open(bytes);
    int[] takes = {2};
    poor.segment()
        .bytes()
        .load((sizeBytes, _) -> takes[0]-- > 0 ? arena.allocate(sizeBytes) : null);
    Headlines.deriveMore(poor);
    Headlines.deriveMore(poor);
    assertThat(poor.segment().headlines().wantsDeriving()).isFalse();
    assertThat(poor.segment().headlines().has(Headlines.PIECE_DOCS)).isFalse();
    assertThat(answer(poor)).isEqualTo(expected);

    LiveSegment damaged = load(bytes);
    ruinStored(damaged, 1_000);
    assertThatThrownBy(() -> Headlines.deriveMore(damaged))
        .isInstanceOf(CorruptDataException.class);
    assertThat(damaged.segment().headlines().has(0)).isFalse();
  }

  @Test
  void tokensOfOtherRulesArePassedOver() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    SegmentOutput out = new SegmentOutput(bytes, Segment.FORMAT, arena);
    out.describe(HeadlineTokens.VERSION + 1);
    BytesColumn.write(out, 1, _ -> new BytesRef("other"), OffHeapLongs.allocate(2, arena));
    out.describe(77);
    out.finish();
    var contents =
        new CheckedBytes("other", MemorySegment.ofArray(bytes.toByteArray()), () -> 0).contents();

    assertThat(new Headlines(contents, 1).has(0)).isFalse();
    assertThat(contents.nextInt()).isEqualTo(77);
  }

  private static List<BytesRef> all(Segment segment) {
    List<BytesRef> all = new ArrayList<>();
    BytesRefBuilder tokens = new BytesRefBuilder();
    for (int doc = 0; doc < segment.size(); doc++) {
      segment.headlines().get(doc, tokens);
      all.add(tokens.toBytesRef());
    }
    return all;
  }

  private static boolean shows(String answer, LiveSegment live, int doc) {
    BytesRefBuilder id = new BytesRefBuilder();
    live.segment().id(doc, id);
    return answer.contains('"' + id.get().utf8ToString() + '"');
  }

  private static void ruinStored(LiveSegment live, int doc) {
    Segment segment = live.segment();
    segment.bytes().file().asSlice(segment.listings().offsetOf(doc), 4).fill((byte) 0);
  }

  private static String answer(LiveSegment live) {
    String body = "{\"q\":\"oak bed\",\"sort\":\"relevance\",\"limit\":5}";
    SearchRequest request = SearchRequest.parse(Json.read(body.getBytes(UTF_8)), SCHEMA);
    BytesRefBuilder json = new BytesRefBuilder();
    var _ =
        new Searcher().search(new IndexView(SCHEMA, List.of(live)), request, null, () -> {}, json);
    return json.get().utf8ToString();
  }

  private static List<Listing> listings(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(
            n ->
                RandomListings.parse(
                    "{\"id\":\"k%d\",\"title\":%s,%s\"popularity\":%d}"
                        .formatted(
                            n,
                            TITLES.get(n % TITLES.size()),
                            n % 5 == 0 ? "" : "\"brand\":\"H&M " + n + "\",",
                            new Random(n).nextInt(1_000))))
        .toList();
  }

  private static byte[] build(List<Listing> listings, int format) {
    return SegmentBuilder.build(
        listings.stream().map(listing -> Document.of(listing, SCHEMA)).toList(), SCHEMA, format);
  }

  private LiveSegment open(byte[] bytes) {
    Segment segment =
        Segment.open("test", arena.allocateFrom(ValueLayout.JAVA_BYTE, bytes), SCHEMA);
    return new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
  }

  private LiveSegment load(byte[] bytes) {
    LiveSegment live = open(bytes);
    live.segment().load(arena);
    return live;
  }
}

package tessera.index.vector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SharedBytes;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.index.write.SegmentMerger;

class VectorColumnTest {
  private static final int DIMENSIONS = 100;
  private static final Schema BARE =
      Schema.listings().with("{\"look\": {\"type\": \"vector\", \"dimensions\": 100}}");
  private static final Field LOOK = BARE.vectorFields().getFirst();
  private static final Codebook CODEBOOK = train(30);
  private static final Schema TRAINED = BARE.withCodebook(LOOK, CODEBOOK);

  private final Arena arena = Arena.ofAuto();

  @Test
  void aProductIsExactAtAnyLengthWhateverFollowsTheCode() {
    for (int length : List.of(2, 31, 32, 33, 64, 65, 384, Vectors.MAX_DIMENSIONS)) {
      byte[] highest = new byte[length];
      Arrays.fill(highest, Byte.MAX_VALUE);
      for (byte[] code : List.of(highest, code(1, length), code(2, length))) {
        MemorySegment memory =
            arena.allocate(1 + length + QueryVector.SLACK_BYTES).fill((byte) -128);
        MemorySegment.copy(code, 0, memory, ValueLayout.JAVA_BYTE, 1, length);
        assertThat(new QueryVector(highest).dot(memory, 1))
            .isEqualTo(IntStream.range(0, length).map(i -> 127 * code[i]).sum());
        assertThat(new QueryVector(code).cosine(memory, 1, Vectors.squaresOf(code)))
            .isEqualTo(QueryVector.ONE);
      }
    }
  }

  /** Segments of different releases and processors must agree, so these are part of the format. */
  @Test
  void placesAndEstimatesNeverChange() {
    CRC32C crc = new CRC32C();
    CellOrder order = new CellOrder(CODEBOOK, new QueryVector(code(-1, DIMENSIONS)));
    order.open(CellOrder.LEVELS - 1);
    for (int n = 0; n < 500; n++) {
      int cell = Codebook.cellIn(CODEBOOK.cellsOf(code(n, DIMENSIONS)), n % 2);
      byte[] signs = CODEBOOK.signsOf(code(n, DIMENSIONS), cell);
      long estimate = order.estimate(MemorySegment.ofArray(signs), 0, cell);
      crc.update(signs);
      crc.update((cell + " " + order.levelOf(cell) + " " + estimate).getBytes(UTF_8));
    }
    assertThat(crc.getValue()).isEqualTo(1939659107L);
  }

  @Test
  void aMergeGivesTheBytesOfAFlushWhateverTheCodebooksOfItsInputs() throws IOException {
    List<LiveSegment> inputs =
        List.of(
            open(build(0, 50, TRAINED), TRAINED),
            open(build(50, 70, BARE), BARE),
            open(
                build(70, 99, BARE.withCodebook(LOOK, train(7))),
                BARE.withCodebook(LOOK, train(7))));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SegmentMerger.merge(inputs, TRAINED, Segment.FORMAT, out, arena);
    assertThat(out.toByteArray()).isEqualTo(build(0, 99, TRAINED));
  }

  @Test
  void aMergeSharesEveryCodeWithItsInputs() throws IOException {
    List<LiveSegment> inputs =
        List.of(open(build(0, 90, TRAINED), TRAINED), open(build(90, 200, TRAINED), TRAINED));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SegmentMerger.Moves moves = SegmentMerger.merge(inputs, TRAINED, Segment.FORMAT, out, arena);
    byte[] merged = out.toByteArray();
    LiveSegment output = open(merged, TRAINED);
    BitSet shared = SharedBytes.checked(inputs, output, moves, merged);
    VectorColumn column = output.segment().vectors(LOOK);
    CellLists lists = column.lists();
    assertThat(shared.nextClearBit((int) column.codes().offsetOf(0)))
        .isEqualTo(column.codes().offsetOf(200));
    assertThat(shared.nextClearBit((int) lists.offsetOf(0)))
        .isEqualTo(lists.offsetOf(lists.rowCount()));
  }

  @Test
  void aStoredListingLacksItsVectorWhichKeepsItsPlaceThroughAChangeOfRank() {
    LiveSegment live = open(build(1, 2, TRAINED), TRAINED);
    BytesRefBuilder stored = new BytesRefBuilder();
    live.segment().stored(0, stored);
    assertThat(stored.length()).isLessThan(DIMENSIONS);
    live.stored(0, stored);
    var patch = (Operation.Patch) parse("{\"patch\":{\"id\":1,\"popularity\":9}}", TRAINED);
    StoredVector vector =
        Listing.fromStored(stored.toBytesRef().bytes, TRAINED).patched(patch).vector(LOOK);
    assertThat(vector.code()).isEqualTo(code(1, DIMENSIONS));
    assertThat(vector.placedIn(CODEBOOK)).isSameAs(vector);
    assertThat(vector.placedIn(train(7))).isNotEqualTo(vector);
  }

  @Test
  void aReindexKeepsTheCodebookAndTheVectorsUnlessItChangesTheField() {
    assertThat(Schema.parse(TRAINED.toJson())).isEqualTo(TRAINED);
    assertThat(Schema.withoutCodebooks(TRAINED.toJson())).isEqualTo(BARE.toJson());
    assertThat(TRAINED.changedBy("{}")).isEqualTo(TRAINED);
    Schema shorter =
        TRAINED.changedBy("{\"fields\":{\"look\":{\"type\":\"vector\",\"dimensions\":25}}}");
    assertThat(shorter.codebook(LOOK)).isNull();
    Listing misfit = listing(1, TRAINED).under(shorter);
    assertThat(misfit.vector(LOOK)).isNull();
    assertThat(misfit.toString()).isEqualTo(listing(1, TRAINED).toString());
    assertThat(misfit.under(TRAINED)).isEqualTo(listing(1, TRAINED));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{'type':'point'}|[48.85, 2.35]|2",
        "{'type':'keyword'}|\"AB12CD34\"|6",
        "{'type':'keyword'}|\"AACAPwAAAEA=\"|2"
      },
      quoteCharacter = '`')
  void aReindexToAVectorCanBeUndone(String type, String value, int dimensions) {
    Schema right = Schema.listings().with(("{'own':" + type + "}").replace('\'', '"'));
    Schema wrong =
        right.changedBy(
            "{\"fields\":{\"own\":{\"type\":\"vector\",\"dimensions\":%d}}}".formatted(dimensions));
    String line = "{\"put\":{\"id\":\"a\",\"own\":" + value + "}}";
    Listing before = ((Operation.Put) parse(line, right)).listing();

    assertThat(before.under(wrong)).hasToString(before.toString());
    assertThat(before.under(wrong).under(right)).isEqualTo(before);
    String exported = "{\"put\":" + before + ",\"misfits\":[\"own\"]}";
    assertThat(((Operation.Put) parse(exported, wrong)).listing()).isEqualTo(before.under(wrong));
  }

  @Test
  void vectorsThatAreAllAlikeOrCancelOutStillGetACodebook() {
    for (List<byte[]> sample :
        List.of(
            List.of(new byte[] {127, 0}, new byte[] {127, 0}),
            List.of(new byte[] {127, 0}, new byte[] {-127, 0}))) {
      int cells = KMeans.train(sample, 100).cellsOf(new byte[] {0, 127});
      assertThat(Codebook.cellIn(cells, 0)).isNotEqualTo(Codebook.cellIn(cells, 1));
    }
  }

  private static Codebook train(int cells) {
    return KMeans.train(IntStream.range(0, 300).mapToObj(n -> code(n, DIMENSIONS)).toList(), cells);
  }

  private static byte[] code(int seed, int length) {
    return Vectors.codeOf(new Random(seed * 0x9E3779B9L).doubles(length, -1, 1).toArray());
  }

  /** One in five has no vector. */
  private static Listing listing(int n, Schema schema) {
    String look = n % 5 == 0 ? "null" : Arrays.toString(code(n, DIMENSIONS));
    String line = "{\"put\":{\"id\":%d,\"popularity\":%d,\"look\":%s}}".formatted(n, n % 7, look);
    return ((Operation.Put) parse(line, schema)).listing();
  }

  private static Operation parse(String line, Schema schema) {
    return OperationReader.parse(line.getBytes(UTF_8), schema).getFirst();
  }

  private static byte[] build(int from, int to, Schema schema) {
    return SegmentBuilder.build(
        IntStream.range(from, to).mapToObj(n -> Document.of(listing(n, schema), schema)).toList(),
        schema,
        Segment.FORMAT);
  }

  private LiveSegment open(byte[] bytes, Schema schema) {
    MemorySegment copy = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    Segment segment = Segment.open("test", copy, schema).load(arena);
    return new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
  }
}

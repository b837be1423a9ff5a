package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.SearchContext;
import tessera.index.io.CheckedBytes;
import tessera.index.io.CorruptDataException;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;

/** A byte that goes bad after it was verified, even in the middle of a read, is never served. */
class LateDamageTest {
  private static final Schema SCHEMA = Schema.listings();
  private static final int SIZE = 60;
  private static final String SEARCH =
      """
      {"q": "mug", "filter": {"price": {"gt": 0}}, "sort": "price:desc", "facets": ["brand"]}""";

  private final MemorySegment file = segment(0);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void notByASearch(boolean loaded) {
    IndexView view = view(loaded);
    flipEachByteDuring(
        damage -> {
          BytesRefBuilder json = new BytesRefBuilder();
          var _ = new Searcher().search(view, RequestsTest.search(SEARCH), null, damage, json);
          return json.get().utf8ToString();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void notByAGet(boolean loaded) {
    IndexView view = view(loaded);
    flipEachByteDuring(
        damage -> {
          damage.check();
          BytesRefBuilder json = new BytesRefBuilder();
          var _ = new Searcher().get(view, "14".getBytes(UTF_8), Projection.all(SCHEMA), json);
          return json.get().utf8ToString();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void notByAnExport(boolean loaded) {
    IndexView view = view(loaded);
    flipEachByteDuring(
        damage -> {
          ExportScan export =
              new ExportScan(view, RequestsTest.export("{\"q\":\"mug\"}"), null, () -> {});
          BytesRefBuilder json = new BytesRefBuilder();
          try {
            for (ExportScan.Step step;
                (step = export.advance()) != ExportScan.Step.DONE;
                damage.check()) {
              if (step == ExportScan.Step.LISTING) {
                export.write(json);
              }
            }
          } finally {
            export.confirm();
          }
          return json.get().utf8ToString();
        });
  }

  @Test
  void aLoadedSegmentNeedsOnlyTheStoredListingsOfItsFile() {
    IndexView view = view(true);
    file.fill((byte) -1);
    BytesRefBuilder json = new BytesRefBuilder();
    var count = RequestsTest.search("{\"q\": \"mug\", \"limit\": 0}");
    var _ = new Searcher().search(view, count, null, () -> {}, json);
    assertThat(json.get().utf8ToString()).contains("\"value\":" + 2 * SIZE);
  }

  @Test
  void aReadInPlaceDoesNotOutliveAMending() {
    var mendings = new AtomicInteger();
    Segment segment = Segment.open(new CheckedBytes("segment", file, mendings::get), SCHEMA);
    var live = new LiveSegment(segment, Deletes.allocate(SIZE, Arena.ofAuto()), 0);
    IndexView view = new IndexView(SCHEMA, List.of(live));

    assertThatThrownBy(() -> view.read(_ -> mendings.incrementAndGet()))
        .isInstanceOf(CorruptDataException.class);
    assertThat(view.<Integer>read(_ -> mendings.get())).isOne();
  }

  /** Runs a read once for each byte of the file, with the means to flip that byte. */
  private void flipEachByteDuring(Function<SearchContext, String> read) {
    String sound = read.apply(() -> {});
    assertThat(sound).contains("\"title\":\"mug\"");
    int refused = 0;
    for (long offset = 0; offset < file.byteSize(); offset++) {
      long at = offset;
      byte original = file.get(ValueLayout.JAVA_BYTE, at);
      try {
        assertThat(read.apply(() -> file.set(ValueLayout.JAVA_BYTE, at, (byte) ~original)))
            .as("with byte %d flipped", at)
            .isEqualTo(sound);
      } catch (CorruptDataException found) {
        refused++;
      }
      file.set(ValueLayout.JAVA_BYTE, at, original);
    }
    assertThat(refused).isPositive();
  }

  private IndexView view(boolean loaded) {
    return new IndexView(SCHEMA, List.of(open(file, loaded), open(segment(1), true)));
  }

  /** Every second listing, so that the two segments take turns in rank order. */
  private static MemorySegment segment(int first) {
    String batch =
        IntStream.range(0, SIZE)
            .map(n -> 2 * n + first)
            .mapToObj(
                n ->
                    "{\"put\":{\"id\":%d,\"title\":\"mug\",\"popularity\":%d,\"price\":%d,\"brand\":\"b%d\"}}"
                        .formatted(n, n, n % 7, n % 3))
            .collect(Collectors.joining("\n"));
    List<Document> documents =
        OperationReader.parse(batch.getBytes(UTF_8), SCHEMA).stream()
            .map(put -> Document.of(((Operation.Put) put).listing(), SCHEMA))
            .toList();
    return Arena.ofAuto()
        .allocateFrom(
            ValueLayout.JAVA_BYTE, SegmentBuilder.build(documents, SCHEMA, Segment.FORMAT));
  }

  private static LiveSegment open(MemorySegment bytes, boolean loaded) {
    Arena arena = Arena.ofAuto();
    Segment segment = Segment.open("segment", bytes, SCHEMA);
    return new LiveSegment(
        loaded ? segment.load(arena) : segment, Deletes.allocate(SIZE, arena), 0);
  }
}

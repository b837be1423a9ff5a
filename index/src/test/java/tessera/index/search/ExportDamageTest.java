package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import tessera.index.listing.Operation;
import tessera.index.listing.Operations;
import tessera.index.schema.Schema;
import tessera.index.segment.CorruptDataException;
import tessera.index.segment.Deletes;
import tessera.index.segment.Document;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentBuilder;

class ExportDamageTest {
  private static final Schema SCHEMA = Schema.listings();
  private static final int SIZE = 60;

  @Test
  void aByteThatGoesBadAfterItWasVerifiedIsNeverExported() {
    MemorySegment even = segment(0);
    IndexView view = new IndexView(SCHEMA, List.of(verified(even), verified(segment(1))));
    String sound = export(view);
    assertThat(sound).contains("\"id\":\"0\"", "\"id\":\"1\"");

    int refused = 0;
    for (long offset = 0; offset < even.byteSize(); offset++) {
      byte original = even.get(ValueLayout.JAVA_BYTE, offset);
      even.set(ValueLayout.JAVA_BYTE, offset, (byte) ~original);
      try {
        assertThat(export(view)).as("with byte %d flipped", offset).isEqualTo(sound);
      } catch (CorruptDataException found) {
        refused++;
      }
      even.set(ValueLayout.JAVA_BYTE, offset, original);
    }
    assertThat(refused).isPositive();
  }

  private static String export(IndexView view) {
    Export export = new Export(view, RequestsTest.export("{\"q\":\"mug\"}"), null);
    BytesRefBuilder json = new BytesRefBuilder();
    for (Export.Step step; (step = export.advance()) != Export.Step.DONE; ) {
      if (step == Export.Step.LISTING) {
        export.write(json);
      }
    }
    return json.get().utf8ToString();
  }

  /** Every second listing, so that the two segments take turns in rank order. */
  private static MemorySegment segment(int first) {
    String batch =
        IntStream.range(0, SIZE)
            .map(n -> 2 * n + first)
            .mapToObj(
                n -> "{\"put\":{\"id\":%d,\"title\":\"mug\",\"popularity\":%d}}".formatted(n, n))
            .collect(Collectors.joining("\n"));
    List<Document> documents =
        Operations.parse(batch.getBytes(UTF_8), SCHEMA).stream()
            .map(put -> Document.of(((Operation.Put) put).listing(), SCHEMA))
            .toList();
    return Arena.ofAuto()
        .allocateFrom(ValueLayout.JAVA_BYTE, SegmentBuilder.build(documents, SCHEMA));
  }

  private static LiveSegment verified(MemorySegment bytes) {
    Segment segment = Segment.open("segment", bytes, SCHEMA);
    segment.verify();
    return new LiveSegment(segment, Deletes.allocate(SIZE, Arena.ofAuto()), 0);
  }
}

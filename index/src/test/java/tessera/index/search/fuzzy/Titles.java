package tessera.index.search.fuzzy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;

/** Segments whose docs have given texts: a title, and after a bar perhaps a description. */
final class Titles {
  static final Schema SCHEMA = Schema.listings();

  private Titles() {}

  static LiveSegment loaded(List<String> texts) {
    return loaded(IntStream.range(0, texts.size()).toArray(), texts::get);
  }

  /** The ids ascend. */
  static LiveSegment loaded(int[] ids, IntFunction<String> textOf) {
    LiveSegment live = inPlace(ids, textOf);
    live.segment().load(Arena.ofAuto());
    return live;
  }

  static LiveSegment inPlace(List<String> texts) {
    return inPlace(IntStream.range(0, texts.size()).toArray(), texts::get);
  }

  private static LiveSegment inPlace(int[] ids, IntFunction<String> textOf) {
    List<Document> documents =
        IntStream.of(ids).mapToObj(id -> document(id, textOf.apply(id))).toList();
    byte[] bytes = SegmentBuilder.build(documents, SCHEMA, Segment.FORMAT);
    Arena arena = Arena.ofAuto();
    MemorySegment memory = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    return new LiveSegment(
        Segment.open("test", memory, SCHEMA), Deletes.allocate(ids.length, arena), 0);
  }

  private static Document document(int doc, String text) {
    String line =
        "{\"put\":{\"id\":\"%07d\",\"title\":\"%s\"}}"
            .formatted(doc, text.replace("|", "\",\"description\":\""));
    Operation put = OperationReader.parse(line.getBytes(UTF_8), SCHEMA).getFirst();
    return Document.of(((Operation.Put) put).listing(), SCHEMA);
  }
}

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.Packed;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SharedRanges;
import tessera.index.text.HeadlineTokens;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.index.write.SegmentMerger;

/**
 * The bytes that a listing takes in segments of formats 5 and 6: in a flush, and in a merge of ten
 * segments. It also works out what other layouts of the headlines' tokens would take.
 *
 * <pre>
 * bin/tessera-bench workload schema --workload shop > shop.json
 * bin/tessera-bench workload listings --workload shop --count 300000 > shop.ndjson
 * java @bin/jvm.options --add-modules=jdk.incubator.vector -cp 'bench/target/*:bench/target/lib/*' \
 *     experiments/SegmentSizes.java shop.json shop.ndjson
 * </pre>
 */
final class SegmentSizes {
  private static final int FLUSH = 1_200;
  private static final int MERGE_INPUT = 30_000;

  public static void main(String[] args) throws IOException {
    Schema schema = Schema.parse(Files.readString(Path.of(args[0])));
    Path listings = Path.of(args[1]);
    for (int format = 5; format <= Segment.FORMAT; format++) {
      try (Arena arena = Arena.ofShared()) {
        report("flush", build(listings, FLUSH, 1, schema, format, arena).getFirst().segment(), 0);
        List<LiveSegment> inputs = build(listings, MERGE_INPUT, 10, schema, format, arena);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        SegmentMerger.Moves moves = SegmentMerger.merge(inputs, schema, format, out, arena);
        LiveSegment merged = open(out.toByteArray(), schema, arena);
        long[] shared = {0};
        SharedRanges.forEach(inputs, merged, moves, (_, _, _, length) -> shared[0] += length);
        report("merge", merged.segment(), shared[0]);
      }
    }
  }

  private static List<LiveSegment> build(
      Path listings, int size, int count, Schema schema, int format, Arena arena)
      throws IOException {
    try (var lines = Files.lines(listings)) {
      return lines
          .limit((long) size * count)
          .map(line -> OperationReader.parse(("{\"put\":" + line + "}").getBytes(UTF_8), schema))
          .map(puts -> Document.of(((Operation.Put) puts.getFirst()).listing(), schema))
          .gather(Gatherers.windowFixed(size))
          .map(documents -> open(SegmentBuilder.build(documents, schema, format), schema, arena))
          .toList();
    }
  }

  private static LiveSegment open(byte[] bytes, Schema schema, Arena arena) {
    Segment segment = Segment.open("s", arena.allocateFrom(ValueLayout.JAVA_BYTE, bytes), schema);
    return new LiveSegment(segment.load(arena), Deletes.allocate(segment.size(), arena), 0);
  }

  private static void report(String what, Segment segment, long sharedBytes) {
    double size = segment.size();
    long stored = segment.bytes().storedBytes();
    System.out.printf(
        "format %d, %s of %d: stored %.1f, searched %.1f, shipped %.1f; %.2f terms%n",
        segment.bytes().version(),
        what,
        segment.size(),
        stored / size,
        (segment.sizeBytes() - stored) / size,
        (segment.sizeBytes() - sharedBytes) / size,
        segment.dictionary().blockCount() * 8 / size);
    if (segment.headlines().has(0)) {
      reportTokens(segment);
    }
  }

  private static void reportTokens(Segment segment) {
    BytesRefBuilder headline = new BytesRefBuilder();
    HeadlineTokens token = new HeadlineTokens();
    List<String> all = new ArrayList<>();
    Set<String> distinct = new HashSet<>();
    long asText = 0;
    long inRows = 0;
    for (int doc = 0; doc < segment.size(); doc++) {
      segment.headlines().get(doc, headline);
      asText += headline.length();
      int before = all.size();
      for (token.reset(headline); token.next(); ) {
        String text = new String(token.bytes(), token.offset(), token.length(), UTF_8).intern();
        all.add(text);
        distinct.add(text);
      }
      inRows += 64 * (1 + (all.size() - before) / 16);
    }
    // A code has the two flags; the vocabulary has each token's text, and four bytes to find it.
    long asCodes =
        (long) all.size() * (Packed.widthFor(distinct.size()) + 2) / 8
            + distinct.stream().mapToLong(text -> text.getBytes(UTF_8).length + 4).sum();
    long inFiveBits =
        all.stream()
            .mapToLong(
                text ->
                    1
                        + (text.chars().allMatch(c -> c >= 'a' && c <= 'z')
                            ? Math.ceilDiv(5 * text.length(), 8)
                            : text.getBytes(UTF_8).length))
            .sum();
    double size = segment.size();
    System.out.printf(
        "  %.1f tokens: text %.1f, five bits a letter %.1f, codes %.1f, rows of 64 bytes %.1f%n",
        all.size() / size, asText / size, inFiveBits / size, asCodes / size, inRows / size);
  }
}

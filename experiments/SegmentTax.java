import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.bench.workload.Market;
import tessera.index.Json;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;

/**
 * What a further segment, or a dead listing, adds to a market search. The same live listings are
 * laid out in several ways, and one thread takes turns between them. Run it with the jars of the
 * bench module on the class path, {@code --add-modules jdk.incubator.vector} and {@code -Xmx6g}.
 */
public final class SegmentTax {
  private static final int LIVE = 600_000;
  private static final int SEARCHES_PER_TURN = 1_000;
  private static final int TURNS = 80;
  private static final Schema SCHEMA = Schema.listings();
  private static final Market MARKET = new Market(1, LIVE * 5 / 4);

  /** One large segment with so many dead listings, beside so many others of one size. */
  private record Shape(int others, int size, int dead) {}

  public static void main(String[] args) {
    List<Shape> shapes =
        List.of(
            new Shape(0, 0, 0),
            new Shape(10, 350, 0),
            new Shape(10, 2_800, 0),
            new Shape(6, 20_000, 0),
            new Shape(3, 150_000, 0),
            new Shape(0, 0, LIVE / 4));
    List<Document> all =
        IntStream.range(0, LIVE * 5 / 4).parallel().mapToObj(SegmentTax::document).toList();
    List<IndexView> views = shapes.stream().map(shape -> view(all, shape)).toList();
    double[][] micros = new double[views.size()][TURNS];
    Searcher searcher = new Searcher();
    for (int turn = 0; turn < TURNS; turn++) {
      List<byte[]> bodies =
          IntStream.range(turn * SEARCHES_PER_TURN, (turn + 1) * SEARCHES_PER_TURN)
              .mapToObj(n -> MARKET.search(n).body().getBytes(UTF_8))
              .toList();
      for (int i = 0; i < views.size(); i++) {
        micros[i][turn] = time(searcher, views.get(i), bodies);
      }
    }
    for (int i = 0; i < views.size(); i++) {
      double[] own = micros[i];
      double[] extra =
          IntStream.range(TURNS / 2, TURNS).mapToDouble(t -> own[t] - micros[0][t]).toArray();
      System.out.printf(
          "%s: %.1f us a search, %+.1f%n",
          shapes.get(i), median(Arrays.copyOfRange(own, TURNS / 2, TURNS)), median(extra));
    }
  }

  private static double time(Searcher searcher, IndexView view, List<byte[]> bodies) {
    BytesRefBuilder answer = new BytesRefBuilder();
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (byte[] body : bodies) {
      answer.clear();
      searcher.search(view, SearchRequest.parse(Json.read(body), SCHEMA), null, () -> {}, answer);
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    return nanos / 1e3 / bodies.size();
  }

  private static IndexView view(List<Document> all, Shape shape) {
    int first = shape.others * shape.size;
    List<LiveSegment> segments = new ArrayList<>();
    segments.add(segment(all.subList(first, LIVE + shape.dead), shape.dead));
    for (int from = 0; from < first; from += shape.size) {
      segments.add(segment(all.subList(from, from + shape.size), 0));
    }
    return new IndexView(SCHEMA, segments);
  }

  private static LiveSegment segment(List<Document> documents, int dead) {
    byte[] bytes = SegmentBuilder.build(documents, SCHEMA, Segment.FORMAT);
    Arena arena = Arena.global();
    MemorySegment file = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    Deletes deletes = Deletes.allocate(documents.size(), arena);
    List<Integer> docs = new ArrayList<>(IntStream.range(0, documents.size()).boxed().toList());
    Collections.shuffle(docs, new Random(1));
    docs.subList(0, dead).forEach(deletes::add);
    return new LiveSegment(Segment.open("segment", file, SCHEMA).load(arena), deletes, dead);
  }

  private static Document document(int n) {
    byte[] line = ("{\"put\":" + MARKET.listing(n) + "}").getBytes(UTF_8);
    return Document.of(
        ((Operation.Put) OperationReader.parse(line, SCHEMA).getFirst()).listing(), SCHEMA);
  }

  private static double median(double[] values) {
    return Arrays.stream(values).sorted().toArray()[values.length / 2];
  }
}

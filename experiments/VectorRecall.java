import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.vector.KMeans;
import tessera.index.vector.Vectors;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.index.write.SegmentMerger;
import tools.jackson.databind.node.StringNode;

/**
 * Recall and CPU time of searches by vector, from a request's bytes to the answer's, on one thread.
 * See journal/vectors.md.
 *
 * <pre>
 * java --add-modules jdk.incubator.vector -cp 'lib/*' VectorRecall.java VECTORS TITLES QUERY_VECTORS QUERIES COUNT EFFORT...
 * </pre>
 *
 * The vectors are 384 little-endian floats each, one for each line of their texts.
 */
public class VectorRecall {
  static final int BYTES = 384 * Float.BYTES;
  static final Searcher SEARCHER = new Searcher();
  static IndexView view;

  public static void main(String[] args) throws Exception {
    int count = Integer.parseInt(args[4]);
    List<String> vectors = base64(args[0]).subList(0, count);
    List<String> titles = Files.readAllLines(Path.of(args[1]));
    List<String> queries = base64(args[2]);
    List<String> texts = Files.readAllLines(Path.of(args[3]));
    Schema bare = Schema.listings().with("{\"look\":{\"type\":\"vector\",\"dimensions\":384}}");
    Field look = bare.vectorFields().getFirst();
    int cells = Integer.getInteger("cells", 4 * (int) Math.sqrt(count));
    int step = Math.max(1, count / (32 * cells));
    List<byte[]> sample =
        IntStream.range(0, count / step)
            .mapToObj(i -> Vectors.read(StringNode.valueOf(vectors.get(i * step)), 384))
            .toList();
    long start = cpu();
    Schema schema = bare.withCodebook(look, KMeans.train(sample, cells));
    System.out.printf(
        "%d cells from %d vectors in %d ms%n",
        schema.codebook(look).cellCount(), sample.size(), (cpu() - start) / 1_000_000);
    index(vectors, titles, schema);

    for (String filter : System.getProperty("filters", "all,half,p5,p05,price5").split(",")) {
      String members =
          switch (filter) {
            case "all" -> "";
            case "price5" -> ",\"filter\":{\"price\":{\"lt\":50}}";
            default -> ",\"filter\":{\"tags\":\"" + filter + "\"}";
          };
      List<List<String>> exact = run(filter + " exact", nearest(queries, members, "\"all\""), null);
      for (String effort : Arrays.asList(args).subList(5, args.length)) {
        run(filter + " " + effort, nearest(queries, members, effort), exact);
      }
    }
    for (String limit : List.of("", "0", "100")) {
      List<String> pages = new ArrayList<>();
      for (int i = 0; i < queries.size(); i++) {
        String similar =
            ",\"similar\":{\"field\":\"look\",\"limit\":%s,\"vector\":\"%s\"}"
                .formatted(limit, queries.get(i));
        pages.add(
            "{\"preset\":\"shopper\",\"facets\":[\"tags\"],\"q\":%s%s}"
                .formatted(StringNode.valueOf(texts.get(i)), limit.isEmpty() ? "" : similar));
      }
      run(limit.isEmpty() ? "page of text" : "hybrid page, limit " + limit, pages, null);
    }
  }

  /** Sixteen segments in four tiers. */
  static void index(List<String> vectors, List<String> titles, Schema schema) throws Exception {
    Random random = new Random(1);
    List<LiveSegment> segments = new ArrayList<>();
    long parseNanos = 0;
    long placeNanos = 0;
    for (int segment = 15, from = 0; segment >= 0; segment--) {
      int size = vectors.size() / 4 * (1 << 3 * (3 - segment / 4)) / 585;
      List<Document> documents = new ArrayList<>();
      for (int n = from; n < (segment == 0 ? vectors.size() : from + size); n++) {
        int draw = random.nextInt(1_000);
        String tags = draw < 5 ? "half,p5,p05" : draw < 50 ? "half,p5" : draw < 500 ? "half" : "x";
        String line =
            "{\"put\":{\"id\":%d,\"title\":%s,\"popularity\":%d,\"price\":%d,\"tags\":[\"%s\"],\"look\":\"%s\"}}"
                .formatted(n, StringNode.valueOf(titles.get(n)), random.nextInt(100_000), draw, tags.replace(",", "\",\""), vectors.get(n));
        long start = cpu();
        var put = (Operation.Put) OperationReader.parse(line.getBytes(UTF_8), schema).getFirst();
        long parsed = cpu();
        documents.add(Document.of(put.listing(), schema));
        parseNanos += parsed - start;
        placeNanos += cpu() - parsed;
      }
      from += size;
      byte[] bytes = SegmentBuilder.build(documents, schema, Segment.FORMAT);
      MemorySegment copy = Arena.global().allocate(bytes.length, 64);
      Segment opened = Segment.open("s", copy.copyFrom(MemorySegment.ofArray(bytes)), schema);
      opened.load(Arena.global());
      segments.addFirst(new LiveSegment(opened, Deletes.allocate(opened.size(), Arena.global()), 0));
    }
    view = new IndexView(schema, segments);
    long start = cpu();
    SegmentMerger.merge(segments, schema, Segment.FORMAT, ByteArrayOutputStream.nullOutputStream(), Arena.ofAuto());
    double each = 1e3 * vectors.size();
    System.out.printf(
        "a listing: parse %.1f us, analyse and place %.1f us, merge %.1f us, %d bytes%n",
        parseNanos / each, placeNanos / each, (cpu() - start) / each,
        segments.stream().mapToLong(live -> live.segment().sizeBytes()).sum() / vectors.size());
  }

  static List<String> nearest(List<String> queries, String members, String effort) {
    return queries.stream()
        .limit(effort.contains("all") ? Integer.getInteger("exact", 300) : queries.size())
        .map(
            vector ->
                "{\"limit\":10,\"fields\":[],\"similar\":{\"field\":\"look\",\"limit\":10,\"effort\":%s,\"vector\":\"%s\"}%s}"
                    .formatted(effort, vector, members))
        .toList();
  }

  /** Prints the best of several passes, and gives each search's ids. */
  static List<List<String>> run(String name, List<String> bodies, List<List<String>> exact) {
    List<byte[]> answers = new ArrayList<>();
    long least = Long.MAX_VALUE;
    for (int pass = 0; pass < (name.endsWith("exact") ? 1 : Integer.getInteger("passes", 5)); pass++) {
      answers.clear();
      long start = cpu();
      for (String body : bodies) {
        var request = SearchRequest.parse(Json.read(body.getBytes(UTF_8)), view.schema());
        BytesRefBuilder json = new BytesRefBuilder();
        json.append((byte) '{');
        var _ = SEARCHER.search(view, request, null, SearchContext.UNLIMITED, json);
        json.append((byte) '}');
        answers.add(json.toBytesRef().bytes);
      }
      least = Math.min(least, cpu() - start);
    }
    var ids = answers.stream().map(each -> Json.read(each).findValuesAsString("id")).toList();
    double recall = 0;
    for (int i = 0; exact != null && i < exact.size(); i++) {
      recall += ids.get(i).stream().filter(exact.get(i)::contains).count() / 10.0 / exact.size();
    }
    System.out.printf("%-24s %7.0f us  recall %.3f  answers %08x%n", name, least / 1e3 / bodies.size(), recall, ids.hashCode());
    return ids;
  }

  static List<String> base64(String file) throws Exception {
    List<String> all = new ArrayList<>();
    try (var in = Files.newInputStream(Path.of(file))) {
      for (byte[] one; (one = in.readNBytes(BYTES)).length > 0; ) {
        all.add(Base64.getEncoder().encodeToString(one));
      }
    }
    return all;
  }

  static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}

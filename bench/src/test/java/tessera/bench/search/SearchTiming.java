package tessera.bench.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.bench.workload.Workload;
import tessera.index.Json;
import tessera.index.listing.Operation;
import tessera.index.listing.Operations;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.index.search.SearchRequest;
import tessera.index.search.Searcher;
import tessera.index.segment.Deletes;
import tessera.index.segment.Document;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentBuilder;
import tessera.index.segment.SegmentMerger;
import tools.jackson.databind.JsonNode;

/**
 * Times each class of the reference workload's reads on one thread, from a request's JSON tree to
 * its answer's bytes. The arguments are a directory that keeps the segments between runs, the
 * number of listings, and the numbers of segments to try.
 */
public final class SearchTiming {
  private static final Schema SCHEMA = Schema.listings();
  private static final int FLUSH_LISTINGS = 10_000;
  private static final int WARM_UP_READS = 200_000;
  private static final int TIMED_READS = 200_000;
  private static final double SIZE_RATIO = 0.7;

  private final Path directory;
  private final int listings;
  private final Workload workload;

  private SearchTiming(Path directory, int listings) {
    this.directory = directory;
    this.listings = listings;
    workload = new Workload(1, listings);
  }

  public static void main(String[] args) throws IOException {
    SearchTiming timing =
        new SearchTiming(Files.createDirectories(Path.of(args[0])), Integer.parseInt(args[1]));
    for (int i = 2; i < args.length; i++) {
      System.out.printf("%s segments: mean / p99 us%n", args[i]);
      timing.time(timing.view(Integer.parseInt(args[i])));
    }
  }

  private void time(IndexView view) {
    Searcher searcher = new Searcher();
    Projection everything = Projection.all(SCHEMA);
    BytesRefBuilder json = new BytesRefBuilder();
    Map<String, Histogram> nanosByClass = new TreeMap<>();
    for (int n = 0; n < WARM_UP_READS + TIMED_READS; n++) {
      JsonNode read = Json.read(workload.query(n).getBytes(UTF_8));
      json.clear();
      long start = System.nanoTime();
      if (read.has("id")) {
        searcher.get(view, read.path("id").asString().getBytes(UTF_8), everything, json);
      } else {
        SearchRequest request = SearchRequest.parse(read.path("search"), SCHEMA);
        searcher.search(view, request, null, () -> {}, json);
      }
      long nanos = System.nanoTime() - start;
      if (n >= WARM_UP_READS) {
        String name = read.path("class").asString();
        for (String row : read.has("id") ? List.of(name) : List.of(name, "all searches")) {
          nanosByClass.computeIfAbsent(row, _ -> new Histogram(3)).recordValue(nanos);
        }
      }
    }
    nanosByClass.forEach(
        (name, nanos) ->
            System.out.printf(
                "  %-13s %6.1f / %4.0f%n",
                name, nanos.getMean() / 1e3, nanos.getValueAtPercentile(99) / 1e3));
  }

  /** Sizes fall geometrically. Unless there is one segment, a tenth of each is deleted. */
  private IndexView view(int segmentCount) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<LiveSegment> segments = new ArrayList<>();
    for (int i = 0; i < segmentCount; i++) {
      Segment segment = segment(firstListing(i, segmentCount), firstListing(i + 1, segmentCount));
      Deletes deletes = Deletes.allocate(segment.size(), Arena.global());
      while (segmentCount > 1 && deletes.count() < segment.size() / 10) {
        int position = random.nextInt(segment.size());
        if (!deletes.contains(position, deletes.count())) {
          deletes.add(position);
        }
      }
      segments.add(new LiveSegment(segment, deletes, deletes.count()));
    }
    return new IndexView(SCHEMA, segments);
  }

  private int firstListing(int segment, int segmentCount) {
    double share = (1 - Math.pow(SIZE_RATIO, segment)) / (1 - Math.pow(SIZE_RATIO, segmentCount));
    return (int) (listings * share);
  }

  private Segment segment(int from, int to) throws IOException {
    Path file = directory.resolve(listings + "-" + from + "-" + to);
    if (!Files.exists(file)) {
      try (Arena scratch = Arena.ofShared();
          OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
        List<LiveSegment> flushes =
            IntStream.range(0, Math.ceilDiv(to - from, FLUSH_LISTINGS))
                .parallel()
                .map(i -> from + i * FLUSH_LISTINGS)
                .mapToObj(first -> flush(first, Math.min(to, first + FLUSH_LISTINGS), scratch))
                .toList();
        SegmentMerger.merge(flushes, SCHEMA, out, scratch);
      }
    }
    try (FileChannel channel = FileChannel.open(file)) {
      MemorySegment bytes =
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.global());
      bytes.load();
      Segment segment = Segment.open(file.toString(), bytes, SCHEMA);
      segment.verify();
      return segment;
    }
  }

  private LiveSegment flush(int from, int to, Arena arena) {
    List<Document> documents = new ArrayList<>();
    for (int n = from; n < to; n++) {
      byte[] line = ("{\"put\":" + workload.listing(n) + "}").getBytes(UTF_8);
      Operation.Put put = (Operation.Put) Operations.parse(line, SCHEMA).getFirst();
      documents.add(Document.of(put.listing(), SCHEMA));
    }
    byte[] bytes = SegmentBuilder.build(documents, SCHEMA);
    MemorySegment memory = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    Segment segment = Segment.open("flush", memory, SCHEMA);
    return new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
  }
}

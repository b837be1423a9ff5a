
import tessera.index.write.Document;
import java.util.TreeMap;
import tessera.index.write.SegmentBuilder;
import tessera.index.search.request.SearchRequest;
import tools.jackson.databind.JsonNode;
import tessera.index.listing.Operation;
import java.util.ArrayList;
import tessera.index.write.SegmentMerger;
import tools.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import tessera.index.search.Searcher;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.IndexView;
import tessera.index.schema.Schema;
import tessera.index.listing.Partitioner;
import tessera.index.search.request.SearchAfter;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.lang.foreign.Arena;
import tessera.index.listing.OperationReader;
import tessera.index.Json;
import java.lang.foreign.MemorySegment;
import java.util.function.Function;
import tessera.index.updates.Deletes;
import java.nio.file.Path;
import java.util.Map;
import tessera.index.search.gather.Gather;
import java.nio.file.Files;
import static java.nio.charset.StandardCharsets.UTF_8;
import org.apache.lucene.util.BytesRefBuilder;
import java.io.OutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import tessera.index.segment.Segment;
import java.util.Optional;
import java.io.BufferedOutputStream;
import java.lang.management.ThreadMXBean;
import java.nio.channels.FileChannel;
import tessera.bench.workload.Market;
import java.util.function.ToLongFunction;

/**
 * What each class of market search costs in 16 partitions, beside one index of the same listings,
 * whose answers they must give. One thread does the work of all. Run it with the jars of the bench
 * module on the class path and {@code --add-modules jdk.incubator.vector}.
 *
 * <p>Arguments: a directory for the segments, the number of listings, the number of searches, and
 * {@code market} or {@code shopper}. With {@code -Dalone=true} it times only the one index.
 */
public final class GatherRounds {
  private static final int PARTITIONS = 16;
  private static final double[] SEGMENT_ENDS = {0, 0.6, 0.85, 0.95, 0.98, 0.995, 0.999, 1};
  private static final Schema SCHEMA = Schema.listings();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Searcher SEARCHER = new Searcher();

  private static final class Cost {
    long searches, wholeNanos, gatherNanos, firstNanos, laterNanos, asks, askBytes, replyBytes;
    final long[] byRounds = new long[4];
  }

  public static void main(String[] args) throws IOException {
    Path directory = Files.createDirectories(Path.of(args[0]));
    int listings = Integer.parseInt(args[1]);
    int searches = Integer.parseInt(args[2]);
    Market market = new Market(1, listings);
    for (int i = 0; i + 1 < SEGMENT_ENDS.length; i++) {
      if (!Files.exists(directory.resolve("whole-" + i))) {
        build(market, (int) (SEGMENT_ENDS[i] * listings), (int) (SEGMENT_ENDS[i + 1] * listings), directory, i);
      }
    }
    IndexView whole = view(directory, "whole");
    List<IndexView> parts =
        IntStream.range(0, Boolean.getBoolean("alone") ? 0 : PARTITIONS)
            .mapToObj(part -> view(directory, "" + part))
            .toList();
    Map<String, Cost> costs = new TreeMap<>();
    for (int n = -searches / 2; n < searches; n++) {
      if (n == 0) {
        costs.clear();
      }
      Market.Search search = market.search(n + searches);
      ObjectNode body = (ObjectNode) Json.read(search.body().getBytes(UTF_8));
      String kind = search.kind();
      if (args[3].equals("shopper")) {
        body = (ObjectNode) Json.read(market.search(n + searches, "faceted").body().getBytes(UTF_8));
        kind = asShopper(body, n);
      }
      Cost cost = costs.computeIfAbsent(kind, _ -> new Cost());
      Optional<SearchAfter> next = time(body, null, whole, parts, cost);
      if (kind.endsWith(Market.PAGED) && next.isPresent()) {
        time(body, next.get(), whole, parts, costs.computeIfAbsent("page 2", _ -> new Cost()));
      }
    }
    System.out.println("| class | searches | one index, us | gatherer | a partition: first round | later | 2 rounds | 3 or more | asks | KB asked | KB replied |");
    costs.forEach((kind, cost) -> print(kind, List.of(cost)));
    print("all", List.copyOf(costs.values()));
  }

  private static String asShopper(ObjectNode body, int n) {
    body.put("preset", "shopper");
    switch (Math.floorMod(n, 4)) {
      case 0 -> body.putArray("highlight").add("title");
      case 1 -> body.put("distinct", "seller");
      default -> {}
    }
    return List.of("highlight", "distinct", "shopper", "paged").get(Math.floorMod(n, 4));
  }

  private static Optional<SearchAfter> time(
      ObjectNode tree, SearchAfter after, IndexView whole, List<IndexView> parts, Cost cost) {
    byte[] text = tree.toString().getBytes(UTF_8);
    BytesRefBuilder expected = new BytesRefBuilder();
    expected.grow(1 << 14);
    long start = cpu();
    Optional<SearchAfter> next =
        SEARCHER.search(whole, SearchRequest.parse(Json.read(text), SCHEMA), after, () -> {}, expected);
    cost.wholeNanos += cpu() - start;
    cost.searches++;
    if (!parts.isEmpty() && !gather(text, after, parts, cost).equals(expected.get())) {
      throw new AssertionError("partitions give another answer to " + tree);
    }
    return next;
  }

  private static BytesRef gather(byte[] text, SearchAfter after, List<IndexView> parts, Cost cost) {
    BytesRefBuilder out = new BytesRefBuilder();
    out.grow(1 << 14);
    long start = cpu();
    JsonNode body = Json.read(text);
    Gather<?> gather = Gather.search(body, SCHEMA, SearchRequest.parse(body, SCHEMA), after, PARTITIONS);
    int rounds = 0;
    for (List<Gather.Ask> asks; !(asks = gather.nextAsks(() -> {})).isEmpty(); rounds++) {
      long asked = cpu();
      for (Gather.Ask ask : asks) {
        out.clear();
        SEARCHER.reply(parts.get(ask.partition()), ask.bytes(), () -> {}, out);
        gather.accept(ask.partition(), out.toBytesRef().bytes);
        cost.asks++;
        cost.askBytes += ask.bytes().length;
        cost.replyBytes += out.length();
      }
      long nanos = cpu() - asked;
      cost.firstNanos += rounds == 0 ? nanos : 0;
      cost.laterNanos += rounds == 0 ? 0 : nanos;
      start += nanos;
    }
    out.clear();
    gather.write(out);
    cost.gatherNanos += cpu() - start;
    cost.byRounds[Math.min(3, rounds)]++;
    return out.get();
  }

  private static void print(String kind, List<Cost> costs) {
    long count = costs.stream().mapToLong(cost -> cost.searches).sum();
    Function<ToLongFunction<Cost>, Double> mean =
        part -> (double) costs.stream().mapToLong(part).sum() / count;
    System.out.printf(
        "| %s | %d | %.0f | %.0f | %.1f | %.1f | %.1f%% | %.1f%% | %.1f | %.1f | %.1f |%n",
        kind,
        count,
        mean.apply(cost -> cost.wholeNanos) / 1e3,
        mean.apply(cost -> cost.gatherNanos) / 1e3,
        mean.apply(cost -> cost.firstNanos) / 1e3 / PARTITIONS,
        mean.apply(cost -> cost.laterNanos) / 1e3 / PARTITIONS,
        mean.apply(cost -> cost.byRounds[2]) * 100,
        mean.apply(cost -> cost.byRounds[3]) * 100,
        mean.apply(cost -> cost.asks),
        mean.apply(cost -> cost.askBytes) / 1e3,
        mean.apply(cost -> cost.replyBytes) / 1e3);
  }

  private static long cpu() {
    return THREADS.getCurrentThreadCpuTime();
  }

  private static void build(Market market, int from, int to, Path directory, int segment) {
    List<LiveSegment> parts = new ArrayList<>();
    for (int part = 0; part < PARTITIONS; part++) {
      int partition = part;
      int[] own =
          IntStream.range(from, to)
              .filter(n -> Partitioner.partitionOf(market.id(n), PARTITIONS) == partition)
              .toArray();
      try (Arena arena = Arena.ofShared()) {
        List<LiveSegment> flushes =
            IntStream.range(0, Math.ceilDiv(own.length, 10_000))
                .parallel()
                .mapToObj(i -> flush(market, Arrays.stream(own).skip(i * 10_000L).limit(10_000), arena))
                .toList();
        parts.add(merge(flushes, directory.resolve(part + "-" + segment)));
      }
    }
    merge(parts, directory.resolve("whole-" + segment));
  }

  private static LiveSegment flush(Market market, IntStream numbers, Arena arena) {
    List<Document> documents =
        numbers
            .mapToObj(n -> ("{\"put\":" + market.listing(n) + "}").getBytes(UTF_8))
            .map(line -> (Operation.Put) OperationReader.parse(line, SCHEMA).getFirst())
            .map(put -> Document.of(put.listing(), SCHEMA))
            .toList();
    byte[] bytes = SegmentBuilder.build(documents, SCHEMA, Segment.FORMAT);
    return live(arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes)), arena);
  }

  private static LiveSegment merge(List<LiveSegment> inputs, Path file) {
    try (Arena scratch = Arena.ofShared();
        OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
      SegmentMerger.merge(inputs, SCHEMA, Segment.FORMAT, out, scratch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return open(file);
  }

  private static IndexView view(Path directory, String name) {
    List<LiveSegment> segments =
        IntStream.range(0, SEGMENT_ENDS.length - 1)
            .mapToObj(i -> open(directory.resolve(name + "-" + i)))
            .toList();
    segments.forEach(live -> live.segment().load(Arena.global()));
    return new IndexView(SCHEMA, segments);
  }

  private static LiveSegment open(Path file) {
    try (FileChannel channel = FileChannel.open(file)) {
      return live(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.global()), Arena.global());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static LiveSegment live(MemorySegment bytes, Arena arena) {
    Segment segment = Segment.open("segment", bytes, SCHEMA);
    return new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
  }
}

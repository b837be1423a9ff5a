import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.bench.workload.Market;
import tessera.bench.workload.Variant;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.segment.IdFinder;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.write.SegmentBuilder;
import tessera.index.write.SegmentMerger;

/**
 * The processor time of each step of a first load, on one warm thread, with no network or log. The
 * argument is the number of the market's listings in a flushed segment. With a second, {@code long},
 * they have descriptions of 2 KB.
 *
 * <pre>
 * java @bin/jvm.options --add-modules=jdk.incubator.vector -cp 'bench/target/*:bench/target/lib/*' \
 *     experiments/LoadCost.java 4000
 * </pre>
 */
final class LoadCost {
  private static final Schema SCHEMA = Schema.listings();
  private static final int LISTINGS = 128_000;
  private static final int ROUNDS = 14;
  private static final List<String> STEPS = List.of("parse", "analyse", "look up", "build", "merge");

  private final long[] nanos = new long[STEPS.size()];
  private long lastNanos = cpuNanos();

  public static void main(String[] args) throws IOException {
    int each = Integer.parseInt(args[0]);
    Market workload = new Market(1, 4_000_000, args.length > 1 ? Set.of(Variant.LONG) : Set.of());
    List<byte[]> batches =
        IntStream.range(0, LISTINGS / each).mapToObj(i -> batch(workload, i * each, each)).toList();
    long[] least = new LoadCost().load(batches);
    for (int round = 1; round < ROUNDS; round++) {
      long[] nanos = new LoadCost().load(batches);
      for (int step = 0; step < nanos.length; step++) {
        least[step] = Math.min(least[step], nanos[step]);
      }
    }
    for (int step = 0; step < least.length; step++) {
      System.out.printf("%s %.2f  ", STEPS.get(step), least[step] / 1e3 / LISTINGS);
    }
    System.out.println("us a listing, in each step's best round");
  }

  private static byte[] batch(Market workload, int from, int count) {
    return IntStream.range(from, from + count)
        .mapToObj(n -> "{\"put\":" + workload.listing(n) + "}")
        .collect(Collectors.joining("\n"))
        .getBytes(UTF_8);
  }

  private long[] load(List<byte[]> batches) throws IOException {
    try (Arena arena = Arena.ofShared()) {
      List<LiveSegment> segments = new ArrayList<>();
      for (byte[] batch : batches) {
        List<Operation> puts = OperationReader.parse(batch, SCHEMA);
        end("parse");
        List<Document> documents =
            puts.stream().map(put -> Document.of(((Operation.Put) put).listing(), SCHEMA)).toList();
        end("analyse");
        new IdFinder(segments, puts.stream().map(Operation::id).toList());
        end("look up");
        byte[] bytes = SegmentBuilder.build(documents, SCHEMA, Segment.FORMAT);
        MemorySegment file = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
        Segment segment = Segment.open("flush", file, SCHEMA).load(arena);
        segments.add(new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0));
        end("build");
      }
      SegmentMerger.merge(segments, SCHEMA, Segment.FORMAT, OutputStream.nullOutputStream(), arena);
      end("merge");
    }
    return nanos;
  }

  private void end(String step) {
    long now = cpuNanos();
    nanos[STEPS.indexOf(step)] += now - lastNanos;
    lastNanos = now;
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}

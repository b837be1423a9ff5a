package tessera.bench.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import tessera.bench.workload.Workload;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.index.write.SegmentMerger;

/**
 * Measures what a listing of the reference workload costs in segments of each size given: its
 * bytes, and the CPU time to analyse it, to flush it, and to merge it from eight equal inputs. Each
 * round has new listings; the figure is the median of the later half of the rounds.
 */
public final class SegmentTiming {
  private static final Schema SCHEMA = Schema.listings();
  private static final Workload WORKLOAD = new Workload(1, 4_000_000);
  private static final int INPUTS = 8;
  private static final int MAX_FLUSH_LISTINGS = 100_000;

  /** Totals for one segment. A size too large for a flush has no time for one. */
  private record Round(long bytes, long analyseNanos, long flushNanos, long mergeNanos) {}

  private SegmentTiming() {}

  public static void main(String[] args) throws IOException {
    System.out.println("listings   bytes  analyse us  flush us  merge us");
    for (String arg : args) {
      int size = Integer.parseInt(arg);
      int count = Math.max(6, 600_000 / size);
      List<Round> rounds = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        rounds.add(round((long) i * size, size));
      }
      List<Round> warm = rounds.subList(count / 2, count);
      System.out.printf(
          "%8d  %6.0f  %10.1f  %8.1f  %8.1f%n",
          size,
          median(warm.stream().mapToLong(Round::bytes)) / size,
          median(warm.stream().mapToLong(Round::analyseNanos)) / size / 1e3,
          median(warm.stream().mapToLong(Round::flushNanos)) / size / 1e3,
          median(warm.stream().mapToLong(Round::mergeNanos)) / size / 1e3);
    }
  }

  private static Round round(long first, int size) throws IOException {
    List<Listing> listings =
        LongStream.range(first, first + size).parallel().mapToObj(SegmentTiming::listing).toList();
    long start = cpuNanos();
    List<Document> documents = listings.stream().map(each -> Document.of(each, SCHEMA)).toList();
    long analysed = cpuNanos();
    if (size <= MAX_FLUSH_LISTINGS) {
      SegmentBuilder.build(documents, SCHEMA, Segment.FORMAT);
    }
    long flushed = cpuNanos();
    try (Arena arena = Arena.ofConfined()) {
      List<LiveSegment> inputs = new ArrayList<>();
      for (int i = 0; i < INPUTS; i++) {
        inputs.add(input(documents.subList(i * size / INPUTS, (i + 1) * size / INPUTS), arena));
      }
      ByteCounter out = new ByteCounter();
      long mergeStart = cpuNanos();
      SegmentMerger.merge(inputs, SCHEMA, Segment.FORMAT, out, arena);
      return new Round(out.count, analysed - start, flushed - analysed, cpuNanos() - mergeStart);
    }
  }

  private static Listing listing(long n) {
    byte[] line = ("{\"put\":" + WORKLOAD.listing(n) + "}").getBytes(UTF_8);
    return ((Operation.Put) OperationReader.parse(line, SCHEMA).getFirst()).listing();
  }

  private static LiveSegment input(List<Document> documents, Arena arena) {
    MemorySegment built =
        MemorySegment.ofArray(SegmentBuilder.build(documents, SCHEMA, Segment.FORMAT));
    Segment segment =
        Segment.open("input", arena.allocate(built.byteSize()).copyFrom(built), SCHEMA);
    return new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static double median(LongStream values) {
    long[] sorted = values.toArray();
    Arrays.sort(sorted);
    return (double) sorted[sorted.length / 2];
  }

  private static final class ByteCounter extends OutputStream {
    private long count;

    @Override
    public void write(int value) {
      count++;
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      count += length;
    }
  }
}

package tessera.store.merge;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import tessera.index.listing.Listing;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.updates.Patches;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.store.file.DataFile;
import tessera.store.file.FileOutput;

/**
 * Indexes any number of documents, in runs that are spilled to a scratch file as small segments. So
 * the heap holds only one run, and a merge can then join them. One job at a time uses it.
 */
public final class SpilledRuns implements AutoCloseable {
  private static final long RUN_BYTES = HeapBudget.OF_THIS_JVM.reindexingRunBytes();

  /** While the heap has no room for more, runs are this small. */
  private static final long LEAST_RUN_BYTES = 1 << 20;

  /** A listing past this size may take more than a run, which no budget allows for. */
  private static final long LARGE_LISTING_BYTES = RUN_BYTES / Document.WORST_GROWTH;

  /** So all the jobs that share the heap index one such listing at a time. */
  private static final Object LARGE_LISTING_TURN = new Object();

  private final HeapPool.Account heap;
  private final Schema schema;
  private final int format;
  private final DataFile spill;
  private final FileOutput out;
  private final List<Long> runEnds = new ArrayList<>();
  private final List<Document> run = new ArrayList<>();
  private long runBytes;
  private long builtListings;
  private long builtBytes;

  public SpilledRuns(Schema schema, int format, FileOutput out, HeapPool ledger) {
    this.heap = ledger.open(LEAST_RUN_BYTES);
    this.schema = schema;
    this.format = format;
    this.spill = out.file();
    this.out = out;
  }

  /** Throws as {@link Document#of} does. */
  public void add(Listing listing) {
    if (Document.weight(listing, schema) <= LARGE_LISTING_BYTES) {
      add(Document.of(listing, schema));
      return;
    }
    synchronized (LARGE_LISTING_TURN) {
      add(Document.of(listing, schema));
    }
  }

  private void add(Document document) {
    run.add(document);
    runBytes += document.buildBytes();
    if (!heap.tryCover(runBytes) || runBytes >= RUN_BYTES) {
      endRun();
    }
  }

  /** The segments that hold all the documents. No more may be added. */
  public List<LiveSegment> finish(Arena scratch) {
    endRun();
    List<LiveSegment> segments = new ArrayList<>();
    long start = 0;
    for (long end : runEnds) {
      Segment segment =
          Segment.open(spill.name(), spill.bytes().asSlice(start, end - start), schema);
      segments.add(
          new LiveSegment(
              segment,
              Deletes.allocate(segment.size(), scratch),
              0,
              Patches.allocate(segment.size(), scratch),
              0));
      start = end;
    }
    return segments;
  }

  /** What the runs of so many listings would take, going by those that were built. */
  long expectedBytes(long listings) {
    return builtListings == 0 ? 0 : Math.ceilDiv(builtBytes, builtListings) * listings;
  }

  private void endRun() {
    if (!run.isEmpty()) {
      byte[] segment = SegmentBuilder.build(run, schema, format);
      builtListings += run.size();
      builtBytes += segment.length;
      out.write(segment, 0, segment.length);
      runEnds.add(out.written().lengthBytes());
      run.clear();
      runBytes = 0;
      var _ = heap.resize(0);
    }
  }

  @Override
  public void close() {
    heap.close();
  }
}

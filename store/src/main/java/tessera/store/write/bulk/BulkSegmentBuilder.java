package tessera.store.write.bulk;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;
import tessera.index.updates.PatchSet;
import tessera.index.write.SegmentMerger;
import tessera.store.blob.SealedFile;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.FileLease;
import tessera.store.file.FileOutput;
import tessera.store.manifest.Manifest;
import tessera.store.merge.MergeScratch;
import tessera.store.merge.Reindexer;
import tessera.store.merge.SpilledRuns;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.segment.SchemaEditions;
import tessera.store.segment.SegmentJournals;
import tessera.store.segment.StoredSegment;
import tessera.store.space.DiskSpace;
import tessera.store.write.Batch;
import tessera.store.write.DiskState;

/**
 * Makes a bulk batch's {@link PrebuiltSegment} from a committed state, beside the flushes and as a
 * merge would. While a schema waits it makes both editions, or each such batch would put that off
 * again. Belongs to the loop.
 */
final class BulkSegmentBuilder {
  /** It takes no more cores than this from other writes. */
  static final int MAX_JOBS = 4;

  /** The runs are larger than the listings were, and then the output holds them again. */
  private static final int ROOM_FACTOR = 3;

  /** Hears one of these, once every job has ended. */
  interface Listener {
    /** It must lease the file to keep it. There is none if no listing had to be indexed. */
    void built(@Nullable PrebuiltSegment prebuilt);

    /** The failure may be a {@link Refusal} of the batch. */
    void failed(Exception failure);
  }

  /** What one job has indexed, for the schema in force and for the next. */
  private record Runs(List<LiveSegment> first, List<LiveSegment> second) {}

  private final StoreContext context;
  private final Manifest base;
  private final PartId outputId;
  private final BooleanSupplier cancelled;
  private final Listener listener;
  private final Arena scratch;
  private final List<Runnable> cleanups = new ArrayList<>();

  BulkSegmentBuilder(
      StoreContext context,
      Manifest base,
      PartId outputId,
      BooleanSupplier cancelled,
      Listener listener) {
    this.context = context;
    this.base = base;
    this.outputId = outputId;
    this.cancelled = cancelled;
    this.listener = listener;
    scratch = context.directory().newScratch();
    cleanups.add(() -> context.directory().free(scratch));
    cleanups.add(new FileLease(base.files())::release);
  }

  void start(Batch batch, boolean indexesAll, SegmentCache caches) {
    HeapPool.Account heap = context.jobs().heap().open(batch.heapBytes);
    cleanups.add(heap::close);
    context
        .jobs()
        .run(
            Lane.MERGE,
            List.of(),
            () ->
                new Targets(FilterSelection.find(base, batch, caches, heap, this::stopIfCancelled)),
            targets -> {
              if (indexesAll) {
                targets.indexAll();
              }
              index(targets, ROOM_FACTOR * (targets.sizeBytes() + batch.sizeBytes));
            },
            this::fail);
  }

  private void stopIfCancelled() {
    if (cancelled.getAsBoolean()) {
      throw new CancellationException("the batch has ended");
    }
  }

  private void index(Targets targets, long roomBytes) {
    Schema next = base.nextSchema();
    Optional<DiskSpace.Reservation> room =
        context.space().reserveGivingWay(roomBytes * (next == null ? 1 : 2));
    if (room.isEmpty()) {
      fail(Refusal.Code.UNAVAILABLE.because("the primary lacks the disk space for this batch"));
      return;
    }
    cleanups.add(room.get()::release);
    List<Callable<Runs>> jobs = new ArrayList<>();
    FileOutput output;
    try {
      output = outputTo(context.directory().create(outputId.name()), room.get());
      var disk = DiskState.of(context.space());
      for (BulkShare share : BulkShare.of(targets, MAX_JOBS, context.tuning(), disk)) {
        FileOutput spill = outputTo(context.directory().createScratch(), room.get());
        Reindexer again =
            next == null
                ? null
                : new Reindexer(
                    base.schema(),
                    next,
                    format(),
                    outputTo(context.directory().createScratch(), room.get()),
                    context.jobs().heap());
        jobs.add(() -> spill(share, spill, again));
      }
    } catch (DiskFullException full) {
      fail(full);
      return;
    }
    context.jobs().runAll(Lane.MERGE, List.of(), jobs, runs -> join(runs, output), this::fail);
  }

  private Runs spill(BulkShare share, FileOutput spill, @Nullable Reindexer again) {
    try (SpilledRuns runs =
        new SpilledRuns(base.schema(), format(), spill, context.jobs().heap())) {
      share.run(runs::add);
      List<LiveSegment> first = runs.finish(scratch);
      return new Runs(first, again == null ? List.of() : again.ofRuns(first, scratch));
    }
  }

  private void join(List<Runs> ofShares, FileOutput output) {
    Runs runs =
        new Runs(
            ofShares.stream().flatMap(each -> each.first.stream()).toList(),
            ofShares.stream().flatMap(each -> each.second.stream()).toList());
    if (runs.first.isEmpty()) {
      finish(null);
      return;
    }
    long inputBytes =
        runs.first.stream().mapToLong(run -> run.segment().bytes().file().byteSize()).sum();
    MergeScratch work;
    try {
      work = new MergeScratch(context, inputBytes, cancelled);
    } catch (DiskFullException full) {
      fail(full);
      return;
    }
    cleanups.add(work::release);
    context
        .jobs()
        .run(Lane.MERGE, List.of(), () -> write(runs, output, work), this::finish, this::fail);
  }

  private PrebuiltSegment write(Runs runs, FileOutput out, MergeScratch work) throws IOException {
    int size = SegmentMerger.merge(runs.first, base.schema(), format(), out, scratch, work).size();
    Schema next = base.nextSchema();
    if (next != null) {
      long firstBytes = out.written().lengthBytes();
      SegmentMerger.merge(runs.second, next, format(), out, scratch, work);
      SchemaEditions.finish(out, firstBytes, base.schema(), next);
    }
    StoredSegment.writeTrailer(out, size, IntStream.empty(), PatchSet.EMPTY);
    Blob written = Part.filling(outputId, out.written()).blob();
    SealedFile file = SealedFile.seal(out.file(), context.directory()).expect(written);
    SegmentJournals journals = Objects.requireNonNull(file.journals());
    Segment segment = Segment.open(journals.bytes(), base.schema());
    return new PrebuiltSegment(
        file,
        new LiveSegment(segment, journals.deletes(), 0, journals.patches(), 0),
        Targets.segmentsOf(base).stream()
            .collect(toMap(LiveSegment::patches, LiveSegment::patched)));
  }

  private int format() {
    return base.config().formats().segment();
  }

  private FileOutput outputTo(DataFile file, DiskSpace.Reservation room) {
    cleanups.add(new FileLease(List.of(file))::release);
    return room.outputTo(file, cancelled);
  }

  private void finish(@Nullable PrebuiltSegment prebuilt) {
    listener.built(prebuilt);
    cleanups.forEach(Runnable::run);
  }

  private void fail(Exception failure) {
    listener.failed(failure);
    cleanups.forEach(Runnable::run);
  }
}

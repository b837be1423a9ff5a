package tessera.store.merge;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Scratch;
import tessera.store.blob.BlobStore;
import tessera.store.blob.MergeDelta;
import tessera.store.blob.SealedFile;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.FileLease;
import tessera.store.file.FileOutput;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;
import tessera.store.part.Blob;
import tessera.store.part.MergeChanges;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.segment.CatchUpRound;
import tessera.store.space.DiskSpace.Reservation;

/** One merge, from its start until it is logged or given up. */
final class Merge {
  /** Where it stands. */
  enum Stage {
    RUNNING,
    /** Its newest file waits to be copied ahead. */
    OFFERED,
    /** A job gathers what has changed in its inputs while that was copied. */
    CATCHING_UP,
    /** It waits for a gap between flushes. */
    READY
  }

  private record Written(SealedFile file, Map<Long, MergeDelta> deltas) {}

  private final StoreContext context;
  private final MergeJob mergeJob;
  private final PartId outputId;
  private final int tier;

  /** The state from which it makes an edition for the next schema, if it makes one. */
  private final @Nullable LogPosition reindexesFrom;

  private final List<Runnable> cleanups = new ArrayList<>();
  private final List<Part> rounds = new ArrayList<>();
  private final MergeCatchUp catchUp = new MergeCatchUp();
  private final List<DataFile> written = new ArrayList<>();
  private Stage stage = Stage.RUNNING;
  private Optional<Part> output = Optional.empty();
  private List<byte[]> payload = List.of();

  Merge(StoreContext context, MergeJob mergeJob, PartId outputId, int tier, Manifest base) {
    this.reindexesFrom = base.nextSchema() == null ? null : base.position();
    this.context = context;
    this.mergeJob = mergeJob;
    this.outputId = outputId;
    this.tier = tier;
  }

  Stage stage() {
    return stage;
  }

  boolean isRunningIn(PartId.Kind kind, int someTier) {
    return stage == Stage.RUNNING && outputId.kind() == kind && tier == someTier;
  }

  boolean isRunningAlone() {
    return stage == Stage.RUNNING && mergeJob.inputs().size() == 1;
  }

  List<PartId> inputs() {
    return mergeJob.inputs().stream().map(StoredPart::id).toList();
  }

  /** Its output and its rounds, all of which a node needs for its record. */
  List<Blob> files() {
    return Stream.concat(output.stream(), rounds.stream())
        .filter(part -> !part.inline())
        .map(Part::blob)
        .toList();
  }

  boolean waitsFor(Blob offer) {
    return stage == Stage.OFFERED && files().getLast().equals(offer);
  }

  /** See {@link MergeJob#lateBytes}. */
  long lateBytes(Manifest state) {
    return mergeJob.lateBytes(state);
  }

  /** Whether its inputs change faster than its rounds can be copied. */
  boolean holdsUpWrites(Manifest staged) {
    return catchUp.isPacing()
        && stage == Stage.OFFERED
        && catchUp.holdsUpWrites(lateBytes(staged), context.jobs().nanos());
  }

  /** What its files and its scratch files have come to. */
  long writtenBytes() {
    return Stream.concat(written.stream(), mergeJob.spills().stream())
        .mapToLong(DataFile::usedBytes)
        .sum();
  }

  /** See {@link MergeMemory}. Next to all of it is free again once its output is written. */
  long neededBytes() {
    return stage == Stage.RUNNING ? MergeMemory.neededBytes(mergeJob.inputs()) : 0;
  }

  boolean hasJob() {
    return stage == Stage.RUNNING || stage == Stage.CATCHING_UP;
  }

  /**
   * A large file takes many seconds to copy, and so many seconds of changes would stall the loop.
   * The record waits for this as a commit does for its flush, so it does not queue behind merges.
   */
  void catchUp(BlobStore blobs, Manifest committed, Runnable done, Consumer<Exception> failed) {
    Blob blob = output.orElseThrow().blob();
    stage = Stage.CATCHING_UP;
    Runnable ready =
        () -> {
          stage = Stage.READY;
          done.run();
        };
    run(
        Lane.FLUSH,
        List.of(),
        () -> mergeJob.catchUp(committed),
        changes -> {
          if (!blobs.applyAhead(blob, changes, ready)) {
            ready.run();
          }
        },
        failed);
  }

  /** Makes a further file to be copied ahead, of all that this state has changed since the last. */
  void runRound(
      BlobStore blobs,
      PartId id,
      Manifest committed,
      Reservation room,
      BooleanSupplier cancelled,
      Runnable done,
      Consumer<Exception> failed) {
    DataFile file = createFile(id);
    room.isFor(file);
    CatchUpRound round = new CatchUpRound(outputId.number(), rounds.size());
    stage = Stage.CATCHING_UP;
    catchUp.beginRound(lateBytes(committed), context.jobs().nanos());
    run(
        Lane.MERGE,
        List.of(file),
        () -> {
          FileOutput out = new FileOutput(file, cancelled);
          mergeJob.writeRound(out, round, committed);
          return seal(id, file, out);
        },
        finished -> {
          if (!cancelled.getAsBoolean()) {
            blobs.adopt(finished);
          }
          rounds.add(finished.part());
          stage = Stage.OFFERED;
          done.run();
        },
        failed);
  }

  /** Makes an output that will ride in the record, with no more than so much of a trailer. */
  void runInline(long mostLateBytes, Runnable done, Consumer<Exception> failed) {
    run(
        Lane.MERGE,
        mergeJob.spills(),
        () -> writeInline(mostLateBytes),
        bytes -> {
          if (bytes.length > 0) {
            output = Optional.of(Part.inline(outputId, bytes));
            payload = List.of(bytes);
          }
          stage = Stage.READY;
          done.run();
        },
        failed);
  }

  /** Makes an output with a file of its own. It must not be empty. */
  void runToFile(
      BlobStore blobs,
      Reservation room,
      BooleanSupplier cancelled,
      Runnable done,
      Consumer<Exception> failed) {
    DataFile file = createFile(outputId);
    FileOutput out;
    if (mergeJob.spills().isEmpty()) {
      // Its size is known, and it may be the merge that frees a full disk.
      room.isFor(file);
      out = new FileOutput(file, cancelled);
    } else {
      out = room.outputTo(file, cancelled);
    }
    long inputBytes = mergeJob.inputs().stream().mapToLong(each -> each.part().lengthBytes()).sum();
    MergeScratch scratch = new MergeScratch(context, inputBytes, cancelled);
    cleanups.add(scratch::release);
    Arena lasting = context.directory().newScratch();
    cleanups.add(() -> context.directory().free(lasting));
    run(
        Lane.MERGE,
        Stream.concat(Stream.of(file), mergeJob.spills().stream()).toList(),
        () -> {
          mergeJob.write(out, lasting, scratch, Long.MAX_VALUE);
          SealedFile sealed = seal(outputId, file, out);
          return new Written(sealed, mergeJob.deltasOf(sealed));
        },
        finished -> {
          scratch.release();
          if (!cancelled.getAsBoolean()) {
            blobs.adopt(finished.file);
            Blob blob = finished.file.blob();
            finished.deltas.forEach((at, delta) -> blobs.deltas().keep(blob, at, delta));
          }
          output = Optional.of(finished.file.part());
          stage = Stage.OFFERED;
          done.run();
        },
        failed);
  }

  boolean suits(Manifest staged) {
    return mergeJob.suits(staged);
  }

  boolean beganReindexingBefore(LogPosition position) {
    return reindexesFrom != null && position.isAfter(reindexesFrom);
  }

  Edit.Merge edit(Manifest staged) {
    MergeChanges rest = mergeJob.changesUpTo(staged);
    return new Edit.Merge(inputs(), output, List.copyOf(rounds), rest.deleted(), rest.patches());
  }

  /** The bytes of its output, if that is inline. */
  List<byte[]> payload() {
    return payload;
  }

  /** Lets go of its file and memory. Its job must have ended. */
  void release() {
    cleanups.forEach(Runnable::run);
    cleanups.clear();
  }

  private DataFile createFile(PartId id) {
    DataFile file = context.directory().create(id.name());
    written.add(file);
    cleanups.add(new FileLease(List.of(file))::release);
    return file;
  }

  private SealedFile seal(PartId id, DataFile file, FileOutput out) {
    Blob written = Part.filling(id, out.written()).blob();
    return SealedFile.seal(file, context.directory()).expect(written);
  }

  /** A confined arena closes without stopping other threads, which matters many times a second. */
  private byte[] writeInline(long mostLateBytes) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (Arena lasting = Scratch.IN_MEMORY.newArena()) {
      mergeJob.write(out, lasting, Scratch.IN_MEMORY, mostLateBytes);
      mergeJob.leaveScratch();
    }
    return out.toByteArray();
  }

  private <T> void run(
      Lane lane,
      List<DataFile> outputs,
      Callable<T> job,
      Consumer<T> done,
      Consumer<Exception> failed) {
    List<DataFile> uses = new ArrayList<>(outputs);
    mergeJob.inputs().forEach(input -> uses.add(input.extent().file()));
    context.jobs().run(lane, uses, job, done, failed);
  }
}

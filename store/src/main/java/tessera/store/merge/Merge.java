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
import tessera.store.Blob;
import tessera.store.Recipe;
import tessera.store.blob.BlobStore;
import tessera.store.blob.SealedFile;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.FileOutput;
import tessera.store.file.Host;
import tessera.store.file.Lease;
import tessera.store.file.Room.Reservation;
import tessera.store.log.Edit;
import tessera.store.log.Position;
import tessera.store.manifest.Manifest;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.Stored;

/** One merge, from its start until it is logged or given up. */
final class Merge {
  /** Where it stands. */
  enum Stage {
    RUNNING,
    /** Its file waits to be copied ahead. */
    OFFERED,
    /** A job gathers what has changed in its inputs while it was copied. */
    CATCHING_UP,
    /** It waits for a gap between flushes. */
    READY
  }

  private record Written(SealedFile file, Map<Long, Recipe> recipes) {}

  private final Host host;
  private final Rewrite rewrite;
  private final PartId outputId;
  private final int tier;

  /** The state from which it makes an edition for the next schema, if it makes one. */
  private final @Nullable Position reindexesFrom;

  private final List<Runnable> cleanups = new ArrayList<>();
  private Stage stage = Stage.RUNNING;
  private Optional<Part> output = Optional.empty();
  private List<byte[]> payload = List.of();

  Merge(Host host, Rewrite rewrite, PartId outputId, int tier, Manifest base) {
    this.reindexesFrom = base.nextSchema() == null ? null : base.position();
    this.host = host;
    this.rewrite = rewrite;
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
    return stage == Stage.RUNNING && rewrite.inputs().size() == 1;
  }

  List<PartId> inputs() {
    return rewrite.inputs().stream().map(Stored::id).toList();
  }

  Optional<Blob> offer() {
    return output.filter(_ -> stage == Stage.OFFERED).map(Part::blob);
  }

  boolean hasJob() {
    return stage == Stage.RUNNING || stage == Stage.CATCHING_UP;
  }

  /**
   * A large file takes many seconds to copy, and so many seconds of changes would stall the loop.
   * The record waits for this as a commit does for its flush, so it does not queue behind merges.
   */
  void approve(BlobStore blobs, Runnable done, Consumer<Exception> failed) {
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
        rewrite::catchUp,
        changes -> {
          if (!blobs.applyAhead(blob, changes, ready)) {
            ready.run();
          }
        },
        failed);
  }

  /** Makes an output that will ride in the record. */
  void runInline(Runnable done, Consumer<Exception> failed) {
    run(
        Lane.MERGE,
        rewrite.spills(),
        this::writeInline,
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
    DataFile file = host.directory().create(outputId.name());
    room.isFor(file);
    Arena scratch = host.directory().newScratch();
    cleanups.add(new Lease(List.of(file))::release);
    cleanups.add(() -> host.directory().free(scratch));
    run(
        Lane.MERGE,
        Stream.concat(Stream.of(file), rewrite.spills().stream()).toList(),
        () -> {
          FileOutput out = new FileOutput(file, cancelled);
          rewrite.write(out, scratch);
          Blob written = Part.filling(outputId, out.written()).blob();
          SealedFile sealed = SealedFile.seal(file, host.directory()).expect(written);
          return new Written(sealed, rewrite.recipesOf(sealed));
        },
        finished -> {
          if (!cancelled.getAsBoolean()) {
            blobs.adopt(finished.file);
            Blob blob = finished.file.blob();
            finished.recipes.forEach((at, recipe) -> blobs.recipes().keep(blob, at, recipe));
          }
          output = Optional.of(finished.file.part());
          stage = Stage.OFFERED;
          done.run();
        },
        failed);
  }

  boolean suits(Manifest staged) {
    return rewrite.suits(staged);
  }

  boolean beganReindexingBefore(Position position) {
    return reindexesFrom != null && position.isAfter(reindexesFrom);
  }

  Edit.Merge edit(Manifest staged) {
    return new Edit.Merge(
        inputs(), output, rewrite.deletedSince(staged), rewrite.patchedSince(staged));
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

  /** A confined arena closes without stopping other threads, which matters many times a second. */
  private byte[] writeInline() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (Arena scratch = Arena.ofConfined()) {
      rewrite.write(out, scratch);
      rewrite.leaveScratch();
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
    rewrite.inputs().forEach(input -> uses.add(input.extent().file()));
    host.jobs().run(lane, uses, job, done, failed);
  }
}

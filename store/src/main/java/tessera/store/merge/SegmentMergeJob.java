package tessera.store.merge;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Scratch;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SharedRanges;
import tessera.index.updates.PatchSet;
import tessera.index.write.SegmentMerger;
import tessera.store.blob.DeltaCache;
import tessera.store.blob.DeltaWriter;
import tessera.store.blob.MergeDelta;
import tessera.store.blob.SealedFile;
import tessera.store.config.Formats;
import tessera.store.file.DataFile;
import tessera.store.manifest.Manifest;
import tessera.store.part.MergeChanges;
import tessera.store.part.PartId;
import tessera.store.segment.CatchUpRound;
import tessera.store.segment.SchemaEditions;
import tessera.store.segment.SegmentJournals;
import tessera.store.segment.SegmentTrailer;
import tessera.store.segment.StoredSegment;

/**
 * A merge of segments. Each input's deletes and patches are consumed in stretches: those before the
 * merge are folded in, those committed while it ran go in the output's trailer, those committed
 * while it is copied go in {@link CatchUpRound}s if they are many, and the rest go in its record.
 * Most of those are {@linkplain #catchUp gathered} off the loop.
 */
final class SegmentMergeJob implements MergeJob {
  private final List<StoredSegment> inputs;
  private final Schema schema;
  private final Formats formats;
  private final @Nullable Reindexer next;
  private final Supplier<Manifest> committed;

  /** The state of each input that the output accounts for. */
  private List<LiveSegment> accounted;

  /** That which its trailer and rounds account for. */
  private volatile List<LiveSegment> filed;

  /** What lies between the two. */
  private MergeChanges gathered = MergeChanges.NONE;

  private IntBinaryOperator moved = (_, _) -> -1;
  private SharedRanges.@Nullable Origins origins;

  SegmentMergeJob(
      List<StoredSegment> inputs,
      Schema schema,
      @Nullable Reindexer next,
      Supplier<Manifest> committed) {
    this.next = next;
    this.inputs = inputs;
    this.schema = schema;
    this.formats = committed.get().config().formats();
    this.committed = committed;
    this.accounted = inputs.stream().map(StoredSegment::live).toList();
    this.filed = accounted;
  }

  @Override
  public List<StoredSegment> inputs() {
    return inputs;
  }

  @Override
  public void write(OutputStream out, Arena lasting, Scratch scratch, long mostLateBytes)
      throws IOException {
    List<LiveSegment> live = inputs.stream().map(StoredSegment::live).toList();
    if (isEmpty()) {
      return;
    }
    int format = formats.segment();
    Counting first = new Counting(out);
    SegmentMerger.Moves moves = SegmentMerger.merge(live, schema, format, first, lasting, scratch);
    if (next != null) {
      // The same listings in the same rank order, and so at the same positions.
      try (Arena arena = scratch.newArena()) {
        SegmentMerger.merge(next.of(inputs, arena), next.schema(), format, out, arena, scratch);
      }
      SchemaEditions.finish(out, first.bytes, schema, next.schema());
    }
    moved = moves::moved;
    origins = moves;
    Manifest state = committed.get();
    List<LiveSegment> now = lateBytes(state) <= mostLateBytes ? inputsIn(state) : accounted;
    LateChanges late = new LateChanges(accounted, now, moved);
    SegmentTrailer.write(
        out, moves.size(), late.deletes(), () -> late.nextPatches(PatchSet.PIECE_BYTES));
    accounted = now;
    filed = now;
  }

  @Override
  public Map<Long, MergeDelta> deltasOf(SealedFile output) {
    SegmentJournals journals = output.journals();
    if (origins == null || journals == null) {
      return Map.of();
    }
    Segment written = Segment.open(journals.bytes(), schema);
    long[] starts = inputs.stream().mapToLong(StoredSegment::segmentOffset).toArray();
    DeltaWriter deltas =
        new DeltaWriter(
            inputs.stream().map(input -> input.part().blob()).toList(),
            DeltaCache.MOST_BYTES_PER_BLOB);
    SharedRanges.forEach(
        inputs.stream().map(StoredSegment::live).toList(),
        new LiveSegment(written, journals.deletes(), 0, journals.patches(), 0),
        origins,
        (to, input, from, length) -> deltas.add(to, input, starts[input] + from, length));
    return deltas.finish();
  }

  @Override
  public List<DataFile> spills() {
    return next == null ? List.of() : List.of(next.spill());
  }

  @Override
  public long expectedSpillBytes() {
    return next == null ? 0 : next.expectedSpillBytes(inputs);
  }

  @Override
  public boolean suits(Manifest staged) {
    // A builder's word that it is ready for the next schema must stay true.
    return isOfVersions()
        || (hasEditionFor(staged.schema())
            && (!staged.isIndexedForNextSchema() || hasEditionFor(staged.nextSchema())));
  }

  private boolean hasEditionFor(@Nullable Schema wanted) {
    return schema.equals(wanted) || (next != null && next.schema().equals(wanted));
  }

  @Override
  public void leaveScratch() {
    if (isEmpty()) {
      return;
    }
    int[][] table = new int[inputs.size()][];
    for (int i = 0; i < table.length; i++) {
      int input = i;
      table[i] = new int[inputs.get(i).live().segment().size()];
      Arrays.setAll(table[i], position -> moved.applyAsInt(input, position));
    }
    moved = (input, position) -> table[input][position];
  }

  @Override
  public long lateBytes(Manifest state) {
    return LateChanges.sizeBytes(filed, inputsIn(state));
  }

  @Override
  public void writeRound(OutputStream out, CatchUpRound round, Manifest state) throws IOException {
    List<LiveSegment> now = inputsIn(state);
    LateChanges late = new LateChanges(accounted, now, moved);
    round.write(
        out,
        () -> {
          MergeChanges piece = gathered.sizeBytes() > 0 ? gathered : late.nextPiece();
          gathered = MergeChanges.NONE;
          return piece;
        });
    accounted = now;
    filed = now;
  }

  @Override
  public MergeChanges catchUp(Manifest state) {
    gathered = changesUpTo(state);
    accounted = inputsIn(state);
    return gathered;
  }

  @Override
  public MergeChanges changesUpTo(Manifest state) {
    return gathered.then(new LateChanges(accounted, inputsIn(state), moved).rest());
  }

  /** Their schema is fixed. */
  private boolean isOfVersions() {
    return inputs.getFirst().id().kind() == PartId.Kind.VERSIONS;
  }

  private boolean isEmpty() {
    return inputs.stream().allMatch(input -> input.live().liveCount() == 0);
  }

  private List<LiveSegment> inputsIn(Manifest manifest) {
    return inputs.stream().map(input -> manifest.segment(input.id()).orElseThrow().live()).toList();
  }

  private static final class Counting extends FilterOutputStream {
    long bytes;

    Counting(OutputStream out) {
      super(out);
    }

    @Override
    public void write(int oneByte) throws IOException {
      out.write(oneByte);
      bytes++;
    }

    @Override
    public void write(byte[] from, int offset, int length) throws IOException {
      out.write(from, offset, length);
      bytes += length;
    }
  }
}

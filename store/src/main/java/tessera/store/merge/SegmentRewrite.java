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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SharedRanges;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchSet;
import tessera.index.write.SegmentMerger;
import tessera.store.Formats;
import tessera.store.Recipe;
import tessera.store.blob.RecipeWriter;
import tessera.store.blob.Recipes;
import tessera.store.blob.SealedFile;
import tessera.store.file.DataFile;
import tessera.store.manifest.Manifest;
import tessera.store.part.Changes;
import tessera.store.part.Editions;
import tessera.store.part.Journals;
import tessera.store.part.PartId;
import tessera.store.part.StoredSegment;

/**
 * A merge of segments. Each input's deletes and patches are consumed in three stretches: those
 * before the merge are folded in, those committed while it ran go in the output's trailer, and the
 * rest go in its record. Most of those are {@linkplain #catchUp gathered} off the loop.
 */
final class SegmentRewrite implements Rewrite {
  private final List<StoredSegment> inputs;
  private final Schema schema;
  private final Formats formats;
  private final @Nullable Reindexing next;
  private final Supplier<Manifest> committed;

  /** The state of each input that the output accounts for. */
  private List<LiveSegment> accounted;

  /** What it accounts for beyond its trailer. */
  private int[] laterDeletes = {};

  private PatchSet laterPatches = PatchSet.EMPTY;

  private IntBinaryOperator moved = (_, _) -> -1;
  private SharedRanges.@Nullable Origins origins;

  SegmentRewrite(
      List<StoredSegment> inputs,
      Schema schema,
      @Nullable Reindexing next,
      Supplier<Manifest> committed) {
    this.next = next;
    this.inputs = inputs;
    this.schema = schema;
    this.formats = committed.get().config().formats();
    this.committed = committed;
    this.accounted = inputs.stream().map(StoredSegment::live).toList();
  }

  @Override
  public List<StoredSegment> inputs() {
    return inputs;
  }

  @Override
  public void write(OutputStream out, Arena scratch) throws IOException {
    List<LiveSegment> live = inputs.stream().map(StoredSegment::live).toList();
    if (isEmpty()) {
      return;
    }
    int format = formats.segment();
    Counting first = new Counting(out);
    SegmentMerger.Moves moves = SegmentMerger.merge(live, schema, format, first, scratch);
    if (next != null) {
      // The same listings in the same rank order, and so at the same positions.
      SegmentMerger.merge(next.of(inputs, scratch), next.schema(), format, out, scratch);
      Editions.finish(out, first.bytes, schema, next.schema());
    }
    moved = moves::moved;
    origins = moves;
    List<LiveSegment> now = inputsIn(committed.get());
    StoredSegment.writeTrailer(out, moves.size(), movedDeletes(now), movedPatches(now));
    accounted = now;
  }

  @Override
  public Map<Long, Recipe> recipesOf(SealedFile output) {
    Journals journals = output.journals();
    if (!formats.hasRecipes() || origins == null || journals == null) {
      return Map.of();
    }
    Segment written = Segment.open(journals.bytes(), schema);
    long[] starts = inputs.stream().mapToLong(StoredSegment::segmentOffset).toArray();
    RecipeWriter recipes =
        new RecipeWriter(
            inputs.stream().map(input -> input.part().blob()).toList(),
            Recipes.MOST_BYTES_PER_BLOB);
    SharedRanges.forEach(
        inputs.stream().map(StoredSegment::live).toList(),
        new LiveSegment(written, journals.deletes(), 0, journals.patches(), 0),
        origins,
        (to, input, from, length) -> recipes.add(to, input, starts[input] + from, length));
    return recipes.finish();
  }

  @Override
  public List<DataFile> spills() {
    return next == null ? List.of() : List.of(next.spill());
  }

  @Override
  public boolean suits(Manifest staged) {
    return isOfVersions()
        || staged.schema().equals(schema)
        || (next != null && staged.schema().equals(next.schema()));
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
  public Changes catchUp() {
    Manifest now = committed.get();
    laterDeletes = deletedSince(now);
    laterPatches = patchedSince(now);
    accounted = inputsIn(now);
    return new Changes(laterDeletes, laterPatches);
  }

  @Override
  public int[] deletedSince(Manifest staged) {
    return IntStream.concat(IntStream.of(laterDeletes), movedDeletes(inputsIn(staged)))
        .sorted()
        .toArray();
  }

  @Override
  public PatchSet patchedSince(Manifest staged) {
    return laterPatches.then(movedPatches(inputsIn(staged)));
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

  private IntStream movedDeletes(List<LiveSegment> now) {
    return IntStream.range(0, inputs.size())
        .flatMap(
            input -> {
              Deletes deletes = now.get(input).deletes();
              return IntStream.range(accounted.get(input).deleted(), now.get(input).deleted())
                  .map(n -> moved.applyAsInt(input, deletes.get(n)));
            });
  }

  /**
   * Only what is new is carried. A member that was folded in may be a field of a second edition.
   */
  private PatchSet movedPatches(List<LiveSegment> now) {
    PatchSet.Builder patches = new PatchSet.Builder();
    for (int i = 0; i < inputs.size(); i++) {
      int input = i;
      LiveSegment before = accounted.get(input);
      LiveSegment live = now.get(input);
      IntStream.Builder docs = IntStream.builder();
      live.patches().forEachDoc(before.patched(), live.patched(), docs);
      // In order, so that every node applies them with fewer cache misses.
      docs.build()
          .sorted()
          .filter(live::isLive)
          .forEach(
              doc ->
                  patches.add(
                      moved.applyAsInt(input, doc), live.overlay(doc).since(before.overlay(doc))));
    }
    return patches.build();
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

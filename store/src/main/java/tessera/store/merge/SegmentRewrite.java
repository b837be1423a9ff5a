package tessera.store.merge;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tessera.index.schema.Schema;
import tessera.index.segment.Deletes;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentMerger;
import tessera.store.manifest.Manifest;
import tessera.store.part.StoredSegment;

/**
 * A merge of segments. Each input's journal of deletes is consumed in three stretches: those before
 * the merge are left out, those committed while it ran go in the output's trailer, and the rest go
 * in its record.
 */
final class SegmentRewrite implements Rewrite {
  private final List<StoredSegment> inputs;
  private final Schema schema;
  private final Supplier<Manifest> committed;

  /** How many of each input's deletes the output accounts for. */
  private int[] accounted;

  private IntBinaryOperator moved = (_, _) -> -1;

  SegmentRewrite(List<StoredSegment> inputs, Schema schema, Supplier<Manifest> committed) {
    this.inputs = inputs;
    this.schema = schema;
    this.committed = committed;
    this.accounted = inputs.stream().mapToInt(input -> input.live().deleted()).toArray();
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
    SegmentMerger.Moves moves = SegmentMerger.merge(live, schema, out, scratch);
    moved = moves::moved;
    int[] counts = deleteCounts(committed.get());
    StoredSegment.writeTrailer(out, moves.size(), movedDeletes(counts));
    accounted = counts;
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
  public int[] deletedSince(Manifest staged) {
    return movedDeletes(deleteCounts(staged)).sorted().toArray();
  }

  private boolean isEmpty() {
    return inputs.stream().allMatch(input -> input.live().liveCount() == 0);
  }

  private int[] deleteCounts(Manifest manifest) {
    return inputs.stream()
        .mapToInt(input -> manifest.segment(input.id()).orElseThrow().live().deleted())
        .toArray();
  }

  private IntStream movedDeletes(int[] counts) {
    return IntStream.range(0, inputs.size())
        .flatMap(
            input -> {
              Deletes deletes = inputs.get(input).live().deletes();
              return IntStream.range(accounted[input], counts[input])
                  .map(n -> moved.applyAsInt(input, deletes.get(n)));
            });
  }
}

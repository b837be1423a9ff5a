package tessera.index.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.BytesColumn;
import tessera.index.listing.CommonBytes;
import tessera.index.schema.Field;
import tessera.index.vector.CellLists;

/**
 * Finds the ranges of a merge's output that its inputs have too: the stored listings, less what
 * patches have changed, the ids, the headlines' tokens and the vectors' codes.
 */
public final class SharedRanges {
  /** Where each doc of the output came from. */
  public interface Origins {
    int inputOf(int doc);

    int docInInput(int doc);
  }

  /** Receives the ranges in ascending order, both of the output and of each input. */
  @FunctionalInterface
  public interface Visitor {
    void visit(long outputOffset, int input, long inputOffset, int length);
  }

  private final List<LiveSegment> inputs;
  private final Segment output;
  private final Origins origins;
  private final Visitor visitor;
  private final BytesRefBuilder before = new BytesRefBuilder();
  private final BytesRefBuilder after = new BytesRefBuilder();

  private SharedRanges(List<LiveSegment> inputsThenOutput, Origins origins, Visitor visitor) {
    this.inputs = inputsThenOutput.subList(0, inputsThenOutput.size() - 1);
    this.output = inputsThenOutput.getLast().segment();
    this.origins = origins;
    this.visitor = visitor;
  }

  /**
   * Visits them all. Each offset counts from the start of its segment.
   *
   * @param inputs as the merge saw them
   */
  public static void forEach(
      List<LiveSegment> inputs, LiveSegment output, Origins origins, Visitor visitor) {
    List<LiveSegment> all = new ArrayList<>(inputs);
    all.add(output);
    SegmentAccess.of(all, readers -> new SharedRanges(readers, origins, visitor).visitAll());
  }

  private boolean visitAll() {
    for (int doc = 0; doc < output.size(); doc++) {
      visitListing(doc, origins.inputOf(doc), origins.docInInput(doc));
    }
    visitColumn(Segment::ids);
    visitColumn(segment -> segment.headlines().written());
    for (Field field : output.schema().vectorFields()) {
      visitColumn(segment -> segment.vectors(field).codes());
      visitSignCodes(field);
    }
    return true;
  }

  private void visitSignCodes(Field field) {
    CellLists merged = output.vectors(field).lists();
    for (int cell = 0; merged != null && cell < merged.codebook().cellCount(); cell++) {
      for (int row = merged.start(cell); row < merged.start(cell + 1); row++) {
        int doc = merged.docAt(row);
        int input = origins.inputOf(doc);
        CellLists source = inputs.get(input).segment().vectors(field).listsIn(merged.codebook());
        if (source != null) {
          int entry = merged.rowOf(doc, 0) == row ? 0 : 1;
          long from = source.offsetOf(source.rowOf(origins.docInInput(doc), entry));
          long to = merged.offsetOf(row);
          visitor.visit(to, input, from, (int) (merged.offsetOf(row + 1) - to));
        }
      }
    }
  }

  /** A segment's column is null if its file has none. */
  private void visitColumn(Function<Segment, @Nullable BytesColumn> columnOf) {
    BytesColumn merged = columnOf.apply(output);
    for (int doc = 0; merged != null && doc < output.size(); doc++) {
      int input = origins.inputOf(doc);
      BytesColumn source = columnOf.apply(inputs.get(input).segment());
      if (source != null) {
        long to = merged.offsetOf(doc);
        long from = source.offsetOf(origins.docInInput(doc));
        visitor.visit(to, input, from, (int) (merged.offsetOf(doc + 1) - to));
      }
    }
  }

  private void visitListing(int doc, int input, int docInInput) {
    LiveSegment source = inputs.get(input);
    long to = output.listings().offsetOf(doc);
    long from = source.segment().listings().offsetOf(docInInput);
    if (source.overlay(docInInput).isEmpty()) {
      visitor.visit(to, input, from, (int) (output.listings().offsetOf(doc + 1) - to));
      return;
    }
    source.segment().stored(docInInput, before);
    output.stored(doc, after);
    CommonBytes.forEach(
        before.get(),
        after.get(),
        (offsetBefore, offsetAfter, length) ->
            visitor.visit(to + offsetAfter, input, from + offsetBefore, length));
  }
}

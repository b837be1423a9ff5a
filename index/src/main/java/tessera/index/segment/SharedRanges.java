package tessera.index.segment;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.CommonBytes;

/**
 * Finds the ranges of a merge's output that its inputs have too: the stored listings, less what
 * patches have changed, and the ids.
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
    long to = output.ids().offsetOf(0);
    for (int doc = 0; doc < output.size(); doc++) {
      int input = origins.inputOf(doc);
      long from = inputs.get(input).segment().ids().offsetOf(origins.docInInput(doc));
      long end = output.ids().offsetOf(doc + 1);
      visitor.visit(to, input, from, (int) (end - to));
      to = end;
    }
    return true;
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

package tessera.index.write;

import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.NumericColumn;
import tessera.index.io.OffHeapLongs;
import tessera.index.listing.Listing;
import tessera.index.listing.Overlay;
import tessera.index.postings.PostingList;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.StoredHeadline;
import tessera.index.vector.VectorSource;

/**
 * A merge's live listings. Patches are folded in and postings renumbered; no text is analysed
 * again, but for the headlines of an input that lacks their tokens.
 */
final class MergeSource implements SegmentSource {
  private final LiveSegment[] inputs;
  private final MergeOrder order;
  private final TermMerger terms;
  private final OffHeapLongs large;
  private final BytesRefBuilder id = new BytesRefBuilder();
  private final BytesRefBuilder stored = new BytesRefBuilder();
  private final BytesRefBuilder headline = new BytesRefBuilder();
  private final StoredHeadline storedHeadline;

  /** The field whose numbers were last asked for, and its column in each input. */
  private int numbersOrdinal = -1;

  private final NumericColumn[] numbers;

  MergeSource(List<LiveSegment> inputs, Schema schema, MergeOrder order, Arena scratch) {
    this.inputs = inputs.toArray(LiveSegment[]::new);
    this.order = order;
    terms = new TermMerger(this.inputs, order, scratch);
    storedHeadline = new StoredHeadline(schema);
    large = OffHeapLongs.allocateBits(order.size(), scratch);
    numbers = new NumericColumn[inputs.size()];
  }

  @Override
  public int size() {
    return order.size();
  }

  @Override
  public BytesRef id(int doc) {
    inputs[order.inputOf(doc)].segment().id(order.docInInput(doc), id);
    return id.get();
  }

  @Override
  public BytesRef stored(int doc) {
    LiveSegment input = inputs[order.inputOf(doc)];
    int there = order.docInInput(doc);
    input.segment().stored(there, stored);
    Overlay overlay = input.overlay(there);
    overlay.applyTo(stored);
    if (overlay.isEmpty() ? input.segment().isLarge(there) : Listing.isLarge(stored.get())) {
      large.setBit(doc);
    }
    return stored.get();
  }

  @Override
  public BytesRef headline(int doc) {
    Segment input = inputs[order.inputOf(doc)].segment();
    int there = order.docInInput(doc);
    if (!input.headlines().has(there)) {
      return storedHeadline.read(input, there).get();
    }
    input.headlines().get(there, headline);
    return headline.get();
  }

  @Override
  public VectorSource vectors(Field field) {
    return new VectorSource.Merged(
        doc -> inputs[order.inputOf(doc)].segment().vectors(field), order::docInInput);
  }

  @Override
  public boolean isLarge(int doc) {
    return large.bit(doc) != 0;
  }

  @Override
  public OptionalLong number(Field field, int doc) {
    if (field.ordinal() != numbersOrdinal) {
      numbersOrdinal = field.ordinal();
      Arrays.setAll(numbers, input -> inputs[input].numbers(field));
    }
    return numbers[order.inputOf(doc)].value(order.docInInput(doc));
  }

  @Override
  public @Nullable BytesRef nextTerm(PostingList postings) {
    return terms.nextTerm(postings);
  }
}

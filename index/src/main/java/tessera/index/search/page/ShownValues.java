package tessera.index.search.page;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import tessera.index.memory.HeapBudget;

/** The values of one field that the hits so far have had, over all pages. */
final class ShownValues {
  private final HeapBudget budget;
  private final BytesRefHash values = new BytesRefHash();
  private long sizeBytes;
  private boolean hasHitWithSeveral;

  /** For each value, how many listings were passed over for it. */
  private int[] repeats = {};

  ShownValues(HeapBudget budget) {
    this.budget = budget;
  }

  boolean hasHitWithSeveral() {
    return hasHitWithSeveral;
  }

  int count() {
    return values.size();
  }

  /**
   * Adds the values of a hit, unless one of them has been shown.
   *
   * @return whether the hit is to be shown
   */
  boolean add(List<BytesRef> own) {
    for (BytesRef value : own) {
      int known = values.find(value);
      if (known >= 0) {
        repeats[known]++;
        return false;
      }
    }
    for (BytesRef value : own) {
      values.add(value);
      sizeBytes += value.length;
    }
    hasHitWithSeveral |= own.size() > 1;
    if (values.size() > budget.facetValues() || sizeBytes > budget.facetBytes()) {
      throw TOO_LARGE.because(
          "distinct: this page and those before it may show up to %d values and %d MiB of them"
              .formatted(budget.facetValues(), budget.facetBytes() >> 20));
    }
    repeats = ArrayUtil.grow(repeats, values.size());
    return true;
  }

  SkippedValues toSkip() {
    return new SkippedValues(
        IntStream.range(0, values.size())
            .boxed()
            .sorted(Comparator.comparingInt(value -> -repeats[value]))
            .map(value -> values.get(value, new BytesRef()))
            .toList());
  }
}

package tessera.index.search.page;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;

/** The values of one field that the hits so far have had, over all pages. */
final class ShownValues {
  private final HeapBudget budget;
  private final BytesRefHash values = new BytesRefHash();
  private long sizeBytes;
  private @Nullable BytesRef last;
  private int lastNumber;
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
    int known = own.size() == 1 ? addSingle(own.getFirst()) : addSeveral(own);
    if (known >= 0) {
      repeats[known]++;
      return false;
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

  /** Returns its number if it has been shown, and otherwise -1. */
  @SuppressWarnings("ReferenceEquality") // A product's variants tend to follow it, with one object.
  private int addSingle(BytesRef value) {
    if (value == last) {
      return lastNumber;
    }
    int added = values.add(value);
    last = value;
    lastNumber = added < 0 ? ~added : added;
    sizeBytes += added < 0 ? 0 : value.length;
    return added < 0 ? lastNumber : -1;
  }

  /** The same, and it adds none if one has been. */
  private int addSeveral(List<BytesRef> own) {
    for (BytesRef value : own) {
      int known = values.find(value);
      if (known >= 0) {
        return known;
      }
    }
    for (BytesRef value : own) {
      values.add(value);
      sizeBytes += value.length;
    }
    return -1;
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

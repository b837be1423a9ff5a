package tessera.index.search.facet;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import org.apache.lucene.util.BytesRef;
import tessera.index.memory.HeapBudget;
import tessera.index.search.request.Facet;

/**
 * Sums the partitions' counts of one facet's values. A partition may list only its commonest ones,
 * so each sum is a lower bound, and has an upper one.
 */
final class ValueSums {
  private static final class Sum implements Comparable<Sum> {
    final BytesRef value;
    long count;

    /** Of {@link ValueSums#unlisted}, the share of the partitions that did list this value. */
    long ruledOut;

    Sum(BytesRef value) {
      this.value = value;
    }

    /** The order of {@link TopValues}. */
    @Override
    public int compareTo(Sum other) {
      return count != other.count ? Long.compare(other.count, count) : value.compareTo(other.value);
    }
  }

  private final Facet facet;
  private final HeapBudget budget;
  private final Map<BytesRef, Sum> sums = new HashMap<>();
  private long sizeBytes;

  /** The most that a value which no partition listed can have. */
  private long unlisted;

  ValueSums(Facet facet, HeapBudget budget) {
    this.facet = facet;
    this.budget = budget;
  }

  void add(FacetResult.Values listed) {
    unlisted += listed.unlisted();
    for (Bucket bucket : listed.buckets()) {
      Sum sum = sumOf(bucket.value());
      sum.count += bucket.count();
      sum.ruledOut += listed.unlisted();
    }
  }

  void add(List<BytesRef> values, int[] counts) {
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] > 0 && facet.lists(values.get(i))) {
        sumOf(values.get(i)).count += counts[i];
      }
    }
  }

  /** Empty if the counts that were not listed could change them. */
  Optional<List<Bucket>> commonest(int limit) {
    PriorityQueue<Sum> best = new PriorityQueue<>(Comparator.reverseOrder());
    // The most that any value can have whose count is in doubt.
    long rival = unlisted;
    for (Sum sum : sums.values()) {
      if (sum.ruledOut < unlisted) {
        rival = Math.max(rival, sum.count + unlisted - sum.ruledOut);
      } else if (best.size() < limit) {
        best.add(sum);
      } else if (sum.compareTo(best.element()) < 0) {
        best.remove();
        best.add(sum);
      }
    }
    if (rival > 0 && (best.size() < limit || rival >= best.element().count)) {
      return Optional.empty();
    }
    return Optional.of(
        best.stream().sorted().map(sum -> new Bucket(sum.value, sum.count)).toList());
  }

  private Sum sumOf(BytesRef value) {
    int before = sums.size();
    Sum sum = sums.computeIfAbsent(value, Sum::new);
    sizeBytes += sums.size() > before ? value.length : 0;
    if (sums.size() > budget.facetValues() || sizeBytes > budget.facetBytes()) {
      throw ValueTable.tooManyValues(facet, budget);
    }
    return sum;
  }
}

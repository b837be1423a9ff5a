package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.memory.HeapBudget;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.collect.Hit;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.request.Facet;
import tessera.index.segment.ColumnValues;
import tessera.index.segment.LiveSegment;

/**
 * The counts of a facet with {@code distinct}. A group may have listings in several partitions, so
 * it keeps each <i>pair</i> of a keyword and a group that has it: the keyword, a byte that UTF-8
 * lacks, and the group.
 */
public final class GroupedValues implements FacetResult {
  /** Before the least value of a listing's {@code distinct} field. */
  private static final byte GROUP = (byte) 0xFE;

  /** Before the id of a listing that has none. */
  private static final byte ALONE = (byte) 0xFF;

  private final Facet facet;
  private final HeapBudget budget;
  private final ColumnValues keywords;
  private final ColumnValues groups;
  private final Set<BytesRef> pairs = new LinkedHashSet<>();
  private long sizeBytes;

  public GroupedValues(Facet facet, HeapBudget budget) {
    this.facet = facet;
    this.budget = budget;
    keywords = new ColumnValues(facet.field());
    groups = new ColumnValues(Objects.requireNonNull(facet.groups()));
  }

  public Set<BytesRef> pairs() {
    return pairs;
  }

  public void add(BytesRef pair) {
    sizeBytes += pairs.add(pair) ? pair.length : 0;
    if (pairs.size() > budget.facetValues() || sizeBytes > budget.facetBytes()) {
      throw ValueTable.tooManyValues(facet, budget);
    }
  }

  void add(LiveSegment live, DocBatch batch) {
    for (int i = 0; i < batch.count; i++) {
      var _ = add(live, batch.docs[i]);
    }
  }

  /** Returns the listing's pairs. */
  List<BytesRef> add(LiveSegment live, int doc) {
    Optional<BytesRef> group = groups.of(live, doc).stream().min(Comparator.naturalOrder());
    List<BytesRef> own = new ArrayList<>(1);
    for (BytesRef keyword : keywords.of(live, doc)) {
      if (facet.lists(keyword)) {
        BytesRefBuilder pair = new BytesRefBuilder();
        pair.append(keyword);
        pair.append(group.isPresent() ? GROUP : ALONE);
        pair.append(group.orElseGet(() -> new Hit(0, false, live, doc).id()));
        own.add(pair.get());
        add(pair.get());
      }
    }
    return own;
  }

  @Override
  public void write(Facet facet, JsonOutput out) {
    Map<BytesRef, Integer> counts = new HashMap<>();
    pairs.forEach(pair -> counts.merge(keywordOf(pair), 1, Integer::sum));
    List<Bucket> buckets =
        counts.entrySet().stream()
            .map(each -> new Bucket(each.getKey(), each.getValue()))
            .sorted(Bucket.COMMONEST_FIRST)
            .toList();
    new Values(buckets, 0).write(facet, out);
  }

  private static BytesRef keywordOf(BytesRef pair) {
    int length = 0;
    while (length < pair.length
        && Byte.compareUnsigned(pair.bytes[pair.offset + length], GROUP) < 0) {
      length++;
    }
    return new BytesRef(pair.bytes, pair.offset, length);
  }
}

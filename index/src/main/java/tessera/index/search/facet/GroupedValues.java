package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.LongCursor;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefHash;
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

  /** The cache misses of so many docs overlap. */
  private static final int RUN = 256;

  private final Facet facet;
  private final HeapBudget budget;
  private final ColumnValues keywords;
  private final ColumnValues groups;

  /** Numbers the keywords, and the groups with the byte before them. */
  private final BytesRefHash numbers = new BytesRefHash();

  /** The number of a keyword above that of a group. */
  private final LongHashSet pairs = new LongHashSet();

  /** By the number of a keyword. */
  private int[] counts = {};

  private final BytesRefBuilder group = new BytesRefBuilder();
  private long sizeBytes;

  public GroupedValues(Facet facet, HeapBudget budget) {
    this.facet = facet;
    this.budget = budget;
    keywords = new ColumnValues(facet.field());
    groups = new ColumnValues(Objects.requireNonNull(facet.groups()));
  }

  /** In no order. */
  public List<BytesRef> pairs() {
    List<BytesRef> all = new ArrayList<>(pairs.size());
    BytesRef keyword = new BytesRef();
    BytesRef holder = new BytesRef();
    for (LongCursor pair : pairs) {
      all.add(
          join(
              numbers.get((int) (pair.value >>> Integer.SIZE), keyword),
              numbers.get((int) pair.value, holder)));
    }
    return all;
  }

  /** It keeps none of the bytes. */
  public void add(BytesRef pair) {
    BytesRef keyword = keywordOf(pair);
    BytesRef holder =
        new BytesRef(pair.bytes, pair.offset + keyword.length, pair.length - keyword.length);
    add(keyword, numberOf(holder), holder.length);
  }

  void add(LiveSegment live, DocBatch batch) {
    for (int from = 0; from < batch.count; ) {
      from +=
          addFirst(live, Arrays.copyOfRange(batch.docs, from, Math.min(batch.count, from + RUN)));
    }
  }

  /** Returns how many of the docs it has added. */
  @SuppressWarnings("ReferenceEquality") // Neighbours with the same values share a list.
  private int addFirst(LiveSegment live, int[] docs) {
    List<List<BytesRef>> held = keywords.of(live, docs, docs.length);
    List<List<BytesRef>> holders = groups.of(live, docs, held.size());
    for (int i = 0; i < holders.size(); i++) {

      boolean isRepeat =
          i > 0
              && held.get(i) == held.get(i - 1)
              && holders.get(i) == holders.get(i - 1)
              && !holders.get(i).isEmpty();
      int holder = -1;
      for (BytesRef keyword : isRepeat ? List.<BytesRef>of() : held.get(i)) {
        if (facet.lists(keyword)) {
          holder = holder < 0 ? numberOf(groupOf(holders.get(i), live, docs[i])) : holder;
          add(keyword, holder, group.length());
        }
      }
    }
    return holders.size();
  }

  /** Returns the listing's pairs. */
  List<BytesRef> add(LiveSegment live, int doc) {
    BytesRef holder = groupOf(groups.of(live, doc), live, doc);
    List<BytesRef> own =
        keywords.of(live, doc).stream()
            .filter(facet::lists)
            .map(keyword -> join(keyword, holder))
            .toList();
    own.forEach(this::add);
    return own;
  }

  @Override
  public void write(Facet facet, JsonOutput out) {
    int[] sorted = Arrays.stream(counts).filter(count -> count > 0).sorted().toArray();
    int least =
        sorted.length > facet.limit() && facet.limit() > 0
            ? sorted[sorted.length - facet.limit()]
            : 1;
    List<Bucket> buckets =
        IntStream.range(0, counts.length)
            .filter(number -> counts[number] >= least)
            .mapToObj(number -> new Bucket(numbers.get(number, new BytesRef()), counts[number]))
            .sorted(Bucket.COMMONEST_FIRST)
            .toList();
    new Values(buckets, 0).write(facet, out);
  }

  private void add(BytesRef keyword, int holder, int holderBytes) {
    int number = numberOf(keyword);
    if (pairs.add(((long) number << Integer.SIZE) | holder)) {
      counts = ArrayUtil.grow(counts, number + 1);
      counts[number]++;
      sizeBytes += keyword.length + holderBytes;
      if (pairs.size() > budget.facetValues() || sizeBytes > budget.facetBytes()) {
        throw ValueTable.tooManyValues(facet, budget);
      }
    }
  }

  private int numberOf(BytesRef value) {
    int number = numbers.add(value);
    return number < 0 ? ~number : number;
  }

  /** It lasts until the next call. */
  private BytesRef groupOf(List<BytesRef> values, LiveSegment live, int doc) {
    group.clear();
    group.append(values.isEmpty() ? ALONE : GROUP);
    group.append(values.isEmpty() ? new Hit(0, false, live, doc).id() : values.getFirst());
    return group.get();
  }

  private static BytesRef join(BytesRef keyword, BytesRef holder) {
    BytesRefBuilder pair = new BytesRefBuilder();
    pair.grow(keyword.length + holder.length);
    pair.append(keyword);
    pair.append(holder);
    return pair.get();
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

package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.SearchContext;
import tessera.index.columns.KeywordColumn;
import tessera.index.columns.NumericColumn;
import tessera.index.io.PrefetchBatch;
import tessera.index.memory.HeapBudget;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.Facet;
import tessera.index.segment.ColumnValues;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/** Reads one {@link FacetSample}. */
final class FacetSampler {
  /** No more docs than a batch holds. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Run(LiveSegment live, int[] docs) {}

  private final List<Run> runs = new ArrayList<>();
  private final long[] values;
  private final IdReader reader;
  private final SearchContext context;
  private int size;

  /**
   * @param starts for each part, the doc from which its matches are sampled
   * @param values room for a batch's values
   */
  FacetSampler(FacetScope scope, int[] starts, DocBatch batch, long[] values, IdReader reader) {
    this.values = values;
    this.reader = reader;
    context = scope.context();
    for (int i = 0; i < starts.length; i++) {
      Matches part = scope.parts().get(i);
      for (int next = Math.max(starts[i], part.plan.start()); next < scope.ends()[i]; ) {
        next = part.read(next, scope.ends()[i], DocBatch.CAPACITY, batch);
        if (batch.count > 0) {
          runs.add(new Run(part.plan.live(), Arrays.copyOf(batch.docs, batch.count)));
          size += batch.count;
        }
      }
    }
  }

  FacetSample sample(List<FacetSample.Column> columns) {
    loadIds(0);
    loadIds(1);
    long[] ranks = new long[size];
    List<BytesRef> ids = new ArrayList<>(size);
    BytesRefBuilder id = new BytesRefBuilder();
    for (Run run : runs) {
      for (int doc : run.docs) {
        ranks[ids.size()] = run.live.segment().rank(doc);
        run.live.segment().id(doc, id);
        ids.add(id.toBytesRef());
      }
    }
    return new FacetSample(ranks, ids, columns);
  }

  /**
   * @throws ValueTable.Full if the table has no room for a value
   */
  FacetSample.Column column(Facet facet, ValueTable table) {
    IntsRefBuilder lengths = new IntsRefBuilder();
    IntsRefBuilder slots = new IntsRefBuilder();
    lengths.grow(size);
    slots.grow(size);
    IntsRefBuilder ids = new IntsRefBuilder();
    Map<Integer, Integer> slotsById = HashMap.newHashMap(Math.min(size, DocBatch.CAPACITY));
    if (size <= DocBatch.CAPACITY && facet.ranges().isEmpty()) {
      loadValues(facet);
    } else if (size <= DocBatch.CAPACITY) {
      loadNumbers(facet);
    }
    for (Run run : runs) {
      context.check();
      if (!facet.ranges().isEmpty()) {
        addRanges(facet, run, lengths, slots);
        continue;
      }
      reader.readEach(facet.field(), run.live.segment(), run.docs, table, lengths);
      for (int i = 0; i < reader.ids.length(); i++) {
        Integer known = slotsById.putIfAbsent(reader.ids.intAt(i), ids.length());
        slots.append(known == null ? ids.length() : known);
        if (known == null) {
          ids.append(reader.ids.intAt(i));
        }
      }
    }
    // In a loop of its own, their cache misses overlap.
    List<BytesRef> distinct = new ArrayList<>(ids.length());
    for (int i = 0; i < ids.length(); i++) {
      distinct.add(table.value(ids.intAt(i)));
    }
    return new FacetSample.Column(distinct, lengths.toIntsRef().ints, slots.toIntsRef().ints);
  }

  /** That of a {@linkplain Facet#isDerived derived} facet. Its values are numbers, or pairs. */
  FacetSample.Column derivedColumn(Facet facet, HeapBudget budget) {
    BiFunction<LiveSegment, Integer, List<BytesRef>> valuesOf =
        facet.buckets() > 0
            ? new ColumnValues(facet.field())::of
            : new GroupedValues(facet, budget)::add;
    Map<BytesRef, Integer> slotsByValue = new LinkedHashMap<>();
    IntsRefBuilder lengths = new IntsRefBuilder();
    IntsRefBuilder slots = new IntsRefBuilder();
    for (Run run : runs) {
      context.check();
      for (int doc : run.docs) {
        List<BytesRef> own = valuesOf.apply(run.live, doc);
        own.forEach(
            value -> slots.append(slotsByValue.computeIfAbsent(value, _ -> slotsByValue.size())));
        lengths.append(own.size());
      }
    }
    return new FacetSample.Column(
        List.copyOf(slotsByValue.keySet()), lengths.toIntsRef().ints, slots.toIntsRef().ints);
  }

  private void addRanges(Facet facet, Run run, IntsRefBuilder lengths, IntsRefBuilder slots) {
    int[] within = new int[facet.ranges().size()];
    for (int doc : run.docs) {
      Arrays.fill(within, 0);
      RangeCounts.add(facet, run.live, new int[] {doc}, 1, 1, values, within, 0);
      int before = slots.length();
      for (int range = 0; range < within.length; range++) {
        if (within[range] > 0) {
          slots.append(range);
        }
      }
      lengths.append(slots.length() - before);
    }
  }

  /** Most runs have a few docs, and their cache misses overlap only across runs. */
  private void loadValues(Facet facet) {
    int sum = 0;
    for (Run run : runs) {
      sum += run.live.segment().keywords(facet.field()).load(run.docs, run.docs.length);
    }
    for (Run run : runs) {
      KeywordColumn column = run.live.segment().keywords(facet.field());
      column.locate(run.docs, 0, run.docs.length, values);
      sum += column.loadOrdinals(values, run.docs.length);
    }
    PrefetchBatch.keep(sum);
  }

  private void loadNumbers(Facet facet) {
    int sum = 0;
    for (Run run : runs) {
      NumericColumn column = run.live.numbers(facet.field());
      for (int i = 0; i < run.docs.length && !column.isEmpty(); i++) {
        sum += column.load(run.docs[i]);
      }
    }
    PrefetchBatch.keep(sum);
  }

  /** Takes one link of every id's chain of cache misses. */
  private void loadIds(int link) {
    int sum = 0;
    for (Run run : runs) {
      Segment segment = run.live.segment();
      for (int doc : run.docs) {
        sum += segment.loadId(doc, link) + (link == 0 ? segment.loadRank(doc) : 0);
      }
    }
    PrefetchBatch.keep(sum);
  }
}

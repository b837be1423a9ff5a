package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.SearchProfile;
import tessera.index.memory.HeapBudget;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.Facet;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/** Counts several facets in one pass over the matches that they cover. One thread reuses it. */
public final class FacetCounter {
  /** A longer list of the ids that a facet has met is not kept for the next search. */
  private static final int MAX_SPARE_IDS = 1 << 17;

  private final HeapBudget budget;
  private final DocBatch batch;
  private final long[] values;
  private final DocRuns runs = new DocRuns();
  private final ValueCounts valueCounts = new ValueCounts();
  private final IdReader idReader = new IdReader();
  private final RunCounter runCounter = new RunCounter(valueCounts, idReader);
  private final LargeSegmentCounter largeSegmentCounter;

  /** For each facet of a pass, the ids that it has met. */
  private final List<IntsRefBuilder> met = new ArrayList<>();

  /** Takes room for a batch's values. */
  public FacetCounter(DocBatch batch, long[] values, HeapBudget budget) {
    this.batch = batch;
    this.values = values;
    this.budget = budget;
    largeSegmentCounter = new LargeSegmentCounter(batch, values, budget);
  }

  FacetCounts count(List<Facet> facets, ValueLimit limit, FacetScope scope) {
    boolean hasDerived = false;
    for (int i = 0; i < facets.size(); i++) {
      hasDerived |= facets.get(i).isDerived();
    }
    SearchProfile profile = scope.context().profile();
    SearchProfile.Stage before = profile.enter(SearchProfile.Stage.FACETS);
    FacetCounts counts =
        hasDerived ? countWithDerived(facets, limit, scope) : sum(facets, limit, scope);
    profile.add(SearchProfile.Count.FACETED, facets.isEmpty() ? 0 : counts.matchCount());
    profile.enter(before);
    return counts;
  }

  private FacetCounts countWithDerived(List<Facet> facets, ValueLimit limit, FacetScope scope) {
    List<Facet> plain = facets.stream().filter(facet -> !facet.isDerived()).toList();
    List<FacetResult> counted =
        new ArrayList<>(plain.isEmpty() ? List.of() : sum(plain, limit, scope).facets());
    long matchCount = 0;
    for (int i = 0; i < facets.size(); i++) {
      Facet facet = facets.get(i);
      if (facet.buckets() > 0) {
        Histogram histogram = new Histogram();
        matchCount =
            scope.read(batch, live -> histogram.add(live.numbers(facet.field()), batch, values));
        counted.add(i, histogram);
      } else if (facet.isDerived()) {
        GroupedValues grouped = new GroupedValues(facet, budget);
        matchCount = scope.read(batch, live -> grouped.add(live, batch));
        counted.add(i, grouped);
      }
    }
    return new FacetCounts(counted, matchCount);
  }

  private FacetCounts sum(List<Facet> facets, ValueLimit limit, FacetScope scope) {
    ValueTable table = ValueTable.shared(scope.view(), budget);
    try {
      return new Pass(facets, scope, table).run(limit);
    } catch (ValueTable.Full _) {
      table.retire(scope.view(), budget);
    }
    // Whether a facet has too many values must not depend on what else has been counted.
    List<FacetResult> counted = new ArrayList<>();
    long matchCount = 0;
    for (Facet facet : facets) {
      FacetCounts alone = countAlone(facet, limit, scope);
      counted.addAll(alone.facets());
      matchCount = alone.matchCount();
    }
    return new FacetCounts(counted, matchCount);
  }

  private FacetCounts countAlone(Facet facet, ValueLimit limit, FacetScope scope) {
    try {
      ValueTable table = ValueTable.forOneSearch(budget);
      return new Pass(List.of(facet), scope, table).run(limit);
    } catch (ValueTable.Full _) {
      throw ValueTable.tooManyValues(facet, budget);
    }
  }

  /** The values of each match from a doc of each part on, up to the scope's ends. */
  FacetSample sample(List<Facet> facets, FacetScope scope, int[] starts) {
    FacetSampler sampler = new FacetSampler(scope, starts, batch, values, idReader);
    return sampler.sample(facets.stream().map(facet -> column(sampler, facet, scope)).toList());
  }

  private FacetSample.Column column(FacetSampler sampler, Facet facet, FacetScope scope) {
    if (facet.isDerived()) {
      return sampler.derivedColumn(facet, budget);
    }
    ValueTable table = ValueTable.shared(scope.view(), budget);
    try {
      return sampler.column(facet, table);
    } catch (ValueTable.Full _) {
      table.retire(scope.view(), budget);
    }
    try {
      return sampler.column(facet, ValueTable.forOneSearch(budget));
    } catch (ValueTable.Full _) {
      throw ValueTable.tooManyValues(facet, budget);
    }
  }

  /** One reading of the matches, with one table. */
  private final class Pass {
    private final List<Facet> facets;
    private final FacetScope scope;
    private final ValueTable table;

    /** For each facet, the count of each of its ranges. */
    private final int[][] inRanges;

    private long matchCount;

    Pass(List<Facet> facets, FacetScope scope, ValueTable table) {
      this.facets = facets;
      this.scope = scope;
      this.table = table;
      inRanges = new int[facets.size()][];
      for (int i = 0; i < inRanges.length; i++) {
        inRanges[i] = new int[facets.get(i).ranges().size()];
      }
      while (met.size() < facets.size()) {
        met.add(new IntsRefBuilder());
      }
    }

    FacetCounts run(ValueLimit limit) {
      try {
        for (int i = 0; i < scope.parts().size(); i++) {
          Matches part = scope.parts().get(i);
          if (largeSegmentCounter.suits(facets, part, scope.ends()[i])) {
            add(part.segment(), largeSegmentCounter.count(facets, scope, part, scope.ends()[i]));
          } else {
            addEach(part, scope.ends()[i]);
          }
        }
        countRuns();
        return answer(limit);
      } finally {
        runs.clear();
        for (int i = 0; i < facets.size(); i++) {
          valueCounts.clear(met.get(i));
          if (met.get(i).ints().length > MAX_SPARE_IDS) {
            met.set(i, new IntsRefBuilder());
          }
        }
      }
    }

    private FacetCounts answer(ValueLimit limit) {
      List<FacetResult> counted = new ArrayList<>(facets.size());
      for (int i = 0; i < facets.size(); i++) {
        Facet facet = facets.get(i);
        counted.add(
            facet.ranges().isEmpty()
                ? valueCounts.take(facet, met.get(i), limit, table)
                : FacetResult.Ranges.of(inRanges[i]));
      }
      return new FacetCounts(counted, matchCount);
    }

    private void addEach(Matches part, int end) {
      for (int next = part.plan.start(); next < end; ) {
        next = part.read(next, end, DocBatch.CAPACITY, batch);
        if (batch.count > 0) {
          addBatch(part.plan.live());
        }
      }
    }

    private void addBatch(LiveSegment live) {
      matchCount += batch.count;
      for (int i = 0; i < facets.size(); i++) {
        if (inRanges[i].length > 0) {
          RangeCounts.add(facets.get(i), live, batch.docs, batch.count, 1, values, inRanges[i], 0);
        }
      }
      if (!runs.hasRoomFor(batch.count)) {
        countRuns();
      }
      runs.add(live.segment(), batch.docs, 0, batch.count);
    }

    private void countRuns() {
      runCounter.count(runs, facets, met, table, scope.context());
      runs.clear();
    }

    private void add(Segment segment, SlotCounts counts) {
      matchCount += counts.matchCount;
      for (int i = 0, base = 0; i < facets.size(); i++) {
        int end = base + SegmentCounter.slotCount(facets.get(i), segment);
        SlotCounts.Slice slice = counts.slice(base, end);
        if (inRanges[i].length == 0) {
          for (int from = 0; from < slice.length(); from += DocBatch.CAPACITY) {
            scope.context().check();
            SlotCounts.Slice piece = slice.piece(from, DocBatch.CAPACITY);
            idReader.read(facets.get(i).field(), segment, piece, table);
            valueCounts.add(idReader.ids, piece, table, met.get(i));
          }
        } else {
          for (int j = 0; j < slice.length(); j++) {
            inRanges[i][slice.slot(j)] += slice.count(j);
          }
        }
        base = end;
      }
    }
  }
}

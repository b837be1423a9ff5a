package tessera.index.search.facet;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.memory.HeapBudget;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.request.Facet;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/** Counts several facets in one pass over the matches that they cover. One thread reuses it. */
public final class FacetCounter {
  /** A segment with fewer matches is counted together with the others. */
  private static final int MANY_MATCHES = 2_048;

  /** Clearing and scanning so many slots costs about as much as mapping one match's ordinal. */
  private static final int SLOTS_PER_MATCH = 4;

  /** A scan counts about so many matches in the time that a {@link Recount} takes for one doc. */
  private static final int MATCHES_PER_CHANGE = 3;

  /** A longer list of the ids that a facet has met is not kept for the next search. */
  private static final int MAX_SPARE_IDS = 1 << 17;

  /** The answers of some facets, in their order, and how many matches they cover. */
  record Result(List<Counted> facets, long matchCount) {}

  private final HeapBudget budget;
  private final DocBatch batch;
  private final long[] values;
  private final Runs runs = new Runs();
  private final ValueCounts valueCounts = new ValueCounts();
  private final IdReader idReader = new IdReader();
  private final RunCounter runCounter = new RunCounter(valueCounts, idReader);
  private final SegmentCounter segmentCounter;
  private final Recount recount;

  /** For each facet of a pass, the ids that it has met. */
  private final List<IntsRefBuilder> met = new ArrayList<>();

  /** Takes room for a batch's values. */
  public FacetCounter(DocBatch batch, long[] values, HeapBudget budget) {
    this.batch = batch;
    this.values = values;
    this.budget = budget;
    segmentCounter = new SegmentCounter(values);
    recount = new Recount(batch);
  }

  Result count(List<Facet> facets, int limit, Scope scope, Runnable checkpoint) {
    ValueTable table = ValueTable.shared(scope.view(), budget);
    try {
      return new Pass(facets, scope, table, checkpoint).run(limit);
    } catch (ValueTable.Full _) {
      table.retire(scope.view(), budget);
    }
    // Whether a facet has too many values must not depend on what else has been counted.
    List<Counted> counted = new ArrayList<>();
    long matchCount = 0;
    for (Facet facet : facets) {
      Result alone = countAlone(facet, limit, scope, checkpoint);
      counted.addAll(alone.facets);
      matchCount = alone.matchCount;
    }
    return new Result(counted, matchCount);
  }

  private Result countAlone(Facet facet, int limit, Scope scope, Runnable checkpoint) {
    try {
      ValueTable table = ValueTable.forOneSearch(budget);
      return new Pass(List.of(facet), scope, table, checkpoint).run(limit);
    } catch (ValueTable.Full _) {
      throw TOO_LARGE.because(
          "facets: field %s: has more than %d distinct values, or %d MiB of them; lower count_up_to"
              .formatted(
                  Json.excerpt(facet.field().name()),
                  budget.facetValues(),
                  budget.facetBytes() >> 20));
    }
  }

  private final class Pass {
    private final List<Facet> facets;
    private final Scope scope;
    private final ValueTable table;
    private final Runnable checkpoint;

    /** For each facet, the count of each of its ranges. */
    private final int[][] inRanges;

    private KeptCounts.@Nullable Question question;
    private long matchCount;

    Pass(List<Facet> facets, Scope scope, ValueTable table, Runnable checkpoint) {
      this.facets = facets;
      this.scope = scope;
      this.table = table;
      this.checkpoint = checkpoint;
      inRanges = new int[facets.size()][];
      for (int i = 0; i < inRanges.length; i++) {
        inRanges[i] = new int[facets.get(i).ranges().size()];
      }
      while (met.size() < facets.size()) {
        met.add(new IntsRefBuilder());
      }
    }

    Result run(int limit) {
      try {
        for (int i = 0; i < scope.parts().size(); i++) {
          Matches part = scope.parts().get(i);
          if (hasMany(part, scope.ends()[i])) {
            add(part.segment(), countBySlot(part, scope.ends()[i]));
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

    private Result answer(int limit) {
      List<Counted> counted = new ArrayList<>(facets.size());
      for (int i = 0; i < facets.size(); i++) {
        List<Facet.Range> ranges = facets.get(i).ranges();
        counted.add(
            ranges.isEmpty()
                ? new Counted.Values(valueCounts.take(met.get(i), limit, table))
                : new Counted.Ranges(ranges, inRanges[i]));
      }
      return new Result(counted, matchCount);
    }

    private boolean hasMany(Matches part, int end) {
      Plan plan = part.plan;
      double unread = (double) Math.max(0, end - part.frontier()) / part.segment().size();
      double likely = part.knownCount() + unread * plan.lead().size() * plan.likelyShare();
      if (likely < MANY_MATCHES) {
        return false;
      }
      long slots = SegmentCounter.slotCount(facets, part.segment());
      return slots <= budget.facetValues()
          && slots <= (long) (SLOTS_PER_MATCH * likely * facets.size());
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
      runCounter.count(runs, facets, met, table);
      runs.clear();
    }

    private SlotCounts countBySlot(Matches part, int end) {
      if (question == null) {
        question = KeptCounts.Question.of(scope.query(), scope.isLiteral(), facets);
      }
      if (question == null || end < part.plan.end()) {
        return scan(part, end);
      }
      LiveSegment live = part.plan.live();
      KeptCounts kept = KeptCounts.of(scope.view(), budget);
      KeptCounts.Entry entry = kept.get(live, question);
      SlotCounts counts = entry == null ? null : recount(entry, part, question.readsNumbers());
      counts = counts == null ? scan(part, end) : counts;
      kept.put(live, question, counts);
      return counts;
    }

    /** Null if so much has changed that a scan is cheaper. */
    private @Nullable SlotCounts recount(KeptCounts.Entry entry, Matches part, boolean patches) {
      int most = entry.counts().matchCount / MATCHES_PER_CHANGE;
      if (!recount.findChanges(entry, part.plan.live(), patches, most)) {
        return null;
      }
      if (recount.foundNone()) {
        return entry.counts();
      }
      segmentCounter.start(facets, part.segment());
      segmentCounter.add(entry.counts());
      recount.correct(scope.view(), scope.query(), entry, part.plan, segmentCounter, checkpoint);
      return segmentCounter.finish();
    }

    private SlotCounts scan(Matches part, int end) {
      segmentCounter.start(facets, part.segment());
      for (int next = part.plan.start(); next < end; ) {
        next = part.read(next, end, DocBatch.CAPACITY, batch);
        segmentCounter.add(part.plan.live(), batch.docs, batch.count, 1);
      }
      return segmentCounter.finish();
    }

    private void add(Segment segment, SlotCounts counts) {
      matchCount += counts.matchCount;
      for (int i = 0, base = 0; i < facets.size(); i++) {
        int end = base + SegmentCounter.slotCount(facets.get(i), segment);
        SlotCounts.Slice slice = counts.slice(base, end);
        if (inRanges[i].length == 0) {
          for (int from = 0; from < slice.length(); from += DocBatch.CAPACITY) {
            checkpoint.run();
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

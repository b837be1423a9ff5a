package tessera.index.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.NumericColumn;
import tessera.index.segment.Postings;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.Segment;
import tessera.index.segment.Term;

/**
 * Turns a query into one segment's plan, giving up at the first sign that nothing there matches.
 */
final class Planner {
  private static final Comparator<Postings> RAREST_LIST = Comparator.comparingInt(Postings::size);
  private static final Comparator<Clause> RAREST_CLAUSE = Comparator.comparingInt(Clause::size);

  /** Most segments are ruled out before a long query's later terms are asked for. */
  private static final int MAX_PREFETCHED_TERMS = 6;

  private final LiveSegment live;
  private final Segment segment;
  private final Field rank;
  private final Batch batch;

  private final List<Postings> lists = new ArrayList<>();
  private final List<Clause> clauses = new ArrayList<>();
  private final List<Sieve> sieves = new ArrayList<>();
  private int start;
  private int end;

  private Planner(LiveSegment live, Field rank, Batch batch) {
    this.live = live;
    this.segment = live.segment();
    this.rank = rank;
    this.batch = batch;
    end = segment.size();
  }

  /** The plans of the segments that may hold a match, in the view's order. */
  static List<Plan> plans(IndexView view, Query query, Batch batch, Runnable checkpoint) {
    List<Plan> plans = new ArrayList<>(view.segments().size());
    if (query.isWordless()) {
      return plans;
    }
    prefetch(view, query, batch.prefetcher);
    for (LiveSegment live : view.segments()) {
      checkpoint.run();
      Plan plan = new Planner(live, view.schema().rank(), batch).lookUpAndPlan(query);
      if (plan != null) {
        plans.add(plan);
      }
    }
    return plans;
  }

  /** The plan for a query's filters and a demand that takes the place of its words. */
  static @Nullable Plan plan(
      LiveSegment live, Field rank, Query query, Wording.Demand demand, Batch batch) {
    Planner planner = new Planner(live, rank, batch);
    List<Holders> unions = new ArrayList<>(1);
    for (Holders holders : demand.words()) {
      Postings word = holders.asWord();
      if (word == null) {
        unions.add(holders);
      } else {
        planner.lists.add(word);
      }
    }
    return planner.plan(query, unions, demand.sieves());
  }

  /** Term look-ups are most of what each further segment costs, and nearly all cache misses. */
  static void prefetch(IndexView view, Query query, Prefetcher prefetcher) {
    List<Term> terms = new ArrayList<>(query.words());
    for (Condition condition : query.filter()) {
      if (condition instanceof Condition.Keywords keywords) {
        terms.addAll(keywords.terms());
      }
    }
    List<Segment> segments = view.segments().stream().map(LiveSegment::segment).toList();
    for (Term term : terms.subList(0, Math.min(terms.size(), MAX_PREFETCHED_TERMS))) {
      prefetcher.term(segments, term);
    }
  }

  private @Nullable Plan lookUpAndPlan(Query query) {
    for (Term word : query.words()) {
      Postings postings = segment.postings(word);
      if (postings == null) {
        return null;
      }
      lists.add(postings);
    }
    return plan(query, List.of(), List.of());
  }

  /** Goes on from the lists of the words that have just one. */
  private @Nullable Plan plan(Query query, List<Holders> unions, List<Sieve> last) {
    lists.sort(RAREST_LIST);
    List<Postings> words = List.copyOf(lists);
    for (Condition condition : query.filter()) {
      if (!require(condition)) {
        return null;
      }
    }
    query.exclude().forEach(this::exclude);
    clauses.addAll(unions);
    sieves.addAll(last);

    lists.sort(RAREST_LIST);
    addListClauses();
    clauses.sort(RAREST_CLAUSE);
    Clause lead = clauses.isEmpty() ? new Clause.Everything(segment.size()) : clauses.removeFirst();
    sieves.addAll(0, clauses);
    return new Plan(
        live, start, end, lead, sieves, words, unions, lists.isEmpty() ? null : lists.getFirst());
  }

  private void addListClauses() {
    if (!lists.isEmpty() && lists.getFirst().isDense()) {
      // Density goes by size, so if the rarest list is a bitmap then they all are.
      clauses.add(new Bitmaps(lists, List.of(), segment.size()));
    } else {
      lists.forEach(list -> clauses.add(new Clause.Listed(list)));
    }
  }

  /** Returns false if the condition holds for no listing here. */
  private boolean require(Condition condition) {
    return switch (condition) {
      case Condition.Ids ids -> {
        Clause chosen = find(ids);
        clauses.add(chosen);
        yield chosen.size() > 0;
      }
      case Condition.Keywords keywords -> {
        List<Postings> found = keywords.listsIn(segment);
        if (found.size() == 1) {
          lists.add(found.getFirst());
        } else if (found.size() > 1) {
          clauses.add(new Union(keywords, found, segment, batch));
        }
        yield !found.isEmpty();
      }
      case Condition.Ranges ranges -> requireRanges(ranges);
    };
  }

  private boolean requireRanges(Condition.Ranges ranges) {
    NumericColumn column = live.numbers(ranges.field());
    if (!overlap(ranges, column)) {
      return false;
    }
    long min = ranges.min();
    long max = ranges.max();
    if (ranges.valueCount() > 1) {
      sieves.add(Sieve.where(inRanges(ranges, column)));
    } else if (min > column.min() || max < column.max() || column.presentCount() < segment.size()) {
      sieves.add((positions, count) -> column.keepInRange(positions, count, min, max));
    }
    if (ranges.field().ordinal() == rank.ordinal()) {
      // Positions are in order of this field, so its range is a range of positions.
      start = segment.firstAfter(max, new BytesRef());
      end = min > column.min() ? segment.firstAfter(min - 1, new BytesRef()) : end;
    }
    return start < end;
  }

  private void exclude(Condition condition) {
    switch (condition) {
      case Condition.Ids ids -> {
        Clause.Chosen chosen = find(ids);
        if (chosen.size() > 0) {
          sieves.add(Sieve.where(chosen.negate()));
        }
      }
      case Condition.Keywords keywords -> sieves.add(Union.noneOf(keywords, segment));
      case Condition.Ranges ranges -> {
        NumericColumn column = live.numbers(ranges.field());
        if (overlap(ranges, column)) {
          sieves.add(
              ranges.valueCount() > 1
                  ? Sieve.where(inRanges(ranges, column).negate())
                  : (positions, count) ->
                      column.removeInRange(positions, count, ranges.min(), ranges.max()));
        }
      }
    }
  }

  private Clause.Chosen find(Condition.Ids condition) {
    return new Clause.Chosen(
        condition.ids().stream()
            .mapToInt(id -> live.find(BytesRef.deepCopyOf(id).bytes))
            .filter(position -> position >= 0)
            .sorted()
            .toArray());
  }

  private static boolean overlap(Condition.Ranges ranges, NumericColumn column) {
    return ranges.valueCount() > 0
        && column.presentCount() > 0
        && ranges.min() <= column.max()
        && ranges.max() >= column.min();
  }

  private static IntPredicate inRanges(Condition.Ranges ranges, NumericColumn column) {
    return position -> column.has(position) && ranges.contains(column.get(position));
  }
}

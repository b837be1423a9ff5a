package tessera.index.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.segment.IdFinder;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.NumericColumn;
import tessera.index.segment.Postings;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.Segment;
import tessera.index.segment.Term;
import tessera.index.segment.ValueOrder;

/**
 * Turns a query into one segment's plan, giving up at the first sign that nothing there matches.
 */
final class Planner {
  private static final Comparator<Postings> RAREST_LIST = Comparator.comparingInt(Postings::size);
  private static final Comparator<Clause> RAREST_CLAUSE = Comparator.comparingInt(Clause::size);

  /** Most segments are ruled out before a long query's later terms are asked for. */
  private static final int MAX_PREFETCHED_TERMS = 12;

  /** Few candidates are left for a segment's later lists. */
  private static final int PREFETCHED_LISTS = 2;

  private final LiveSegment live;
  private final Segment segment;
  private final Field rank;
  private final Batch batch;

  private final List<Postings> lists = new ArrayList<>();
  private final List<Clause> clauses = new ArrayList<>();
  private final List<Sieve> sieves = new ArrayList<>();
  private final List<Shortcut> shortcuts = new ArrayList<>();

  /** These drop few candidates. */
  private final List<Sieve> mildSieves = new ArrayList<>();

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
    Prefetcher prefetcher = new Prefetcher();
    List<Postings> opened = new ArrayList<>(2 * view.segments().size());
    for (LiveSegment live : prefetcher.terms(view.segments(), firstTerms(query))) {
      checkpoint.run();
      Planner planner = new Planner(live, view.schema().rank(), batch);
      Plan plan = planner.lookUpAndPlan(query);
      if (plan != null) {
        plans.add(plan);
        for (int i = 0; i < planner.lists.size() && i < PREFETCHED_LISTS; i++) {
          opened.add(planner.lists.get(i));
        }
      }
    }
    prefetcher.heads(opened);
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

  /** Some of the terms that every match has. Looking them up is nearly all cache misses. */
  static List<Term> firstTerms(Query query) {
    List<Term> terms = new ArrayList<>(query.words());
    for (Condition condition : query.filter()) {
      if (condition instanceof Condition.Keywords keywords && keywords.valueCount() == 1) {
        terms.add(keywords.terms().getFirst());
      }
    }
    return terms.size() > MAX_PREFETCHED_TERMS ? terms.subList(0, MAX_PREFETCHED_TERMS) : terms;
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
    sieves.addAll(mildSieves);
    sieves.addAll(last);

    lists.sort(RAREST_LIST);
    addListClauses();
    clauses.sort(RAREST_CLAUSE);
    Clause lead = clauses.isEmpty() ? new Clause.Everything(segment.size()) : clauses.removeFirst();
    sieves.addAll(0, clauses);
    for (Shortcut shortcut : shortcuts) {
      if (shortcut.surveyCost() < lead.size()) {
        lead = new Impatient(lead, shortcuts);
        break;
      }
    }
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
      case Condition.Keywords keywords -> requireKeywords(keywords);
      case Condition.Ranges ranges -> requireRanges(ranges);
    };
  }

  private boolean requireKeywords(Condition.Keywords keywords) {
    if (keywords.valueCount() > 1) {
      sieves.add(new KeywordSieve(keywords, segment.keywords(keywords.field()), true, batch));
      shortcuts.add(new Shortcut.Lists(keywords, live, batch));
      return true;
    }
    Postings list = onlyList(keywords);
    if (list != null) {
      lists.add(list);
    }
    return list != null;
  }

  private @Nullable Postings onlyList(Condition.Keywords keywords) {
    return keywords.terms().isEmpty() ? null : segment.postings(keywords.terms().getFirst());
  }

  private boolean requireRanges(Condition.Ranges ranges) {
    NumericColumn column = live.numbers(ranges.field());
    if (!overlap(ranges, column)) {
      return false;
    }
    long min = ranges.min();
    long max = ranges.max();
    if (min > column.min() || max < column.max() || column.presentCount() < segment.size()) {
      (column.hasBitsFor(min, max) ? mildSieves : sieves)
          .add((positions, count) -> column.keepInRange(positions, count, min, max));
    }
    if (ranges.valueCount() > 1) {
      sieves.add(Sieve.where(inRanges(ranges, column)));
    }
    ValueOrder order = column.order();
    if (order != null
        && !column.hasBitsFor(min, max)
        && (ranges.valueCount() > 1 || min > column.min() || max < column.max())) {
      shortcuts.add(new Shortcut.Stretches(ranges, column, order));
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
      case Condition.Keywords keywords when keywords.valueCount() > 1 ->
          mildSieves.add(
              new KeywordSieve(keywords, segment.keywords(keywords.field()), false, batch));
      case Condition.Keywords keywords -> {
        Postings list = onlyList(keywords);
        if (list != null) {
          mildSieves.add(list::remove);
        }
      }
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
    IdFinder finder = new IdFinder(List.of(live), condition.arrays());
    return new Clause.Chosen(
        IntStream.range(0, condition.valueCount())
            .filter(i -> finder.segment(i) != IdFinder.NOWHERE)
            .map(finder::position)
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

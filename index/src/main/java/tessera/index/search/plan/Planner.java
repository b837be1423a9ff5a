package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.columns.NumericColumn;
import tessera.index.columns.ValueIndex;
import tessera.index.postings.Postings;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.terms.Term;

/**
 * Turns a query into one segment's plan, giving up at the first sign that nothing there matches.
 */
public final class Planner {
  // Guesses: a mask passes most docs, and any other filter about half.
  private static final double MASK_SHARE = 0.85;
  private static final double FILTER_SHARE = 0.5;

  /** Keyword values that one listing in so many has between them are read as a bitmap. */
  private static final int MASK_MIN_SHARE = 8;

  private final IndexView view;
  private final KeywordLists keywordLists;
  private final LiveSegment live;
  private final Segment segment;
  private final Field rank;
  private final DocBatch batch;
  private final ConditionFilters conditions;

  private final List<Clause> clauses = new ArrayList<>();
  private final List<DocFilter> filters = new ArrayList<>();
  private final List<Shortcut> shortcuts = new ArrayList<>();

  /** These drop few candidates. */
  private final List<DocFilter> mildFilters = new ArrayList<>();

  /** These read stored listings, so they come last. */
  private final List<DocFilter> costlyFilters = new ArrayList<>();

  private final List<Mask> masks = new ArrayList<>(2);

  /** Whether one of those leaves out the deleted docs. */
  private boolean masksDeletes;

  /** The smallest of the required conditions that have a few values. */
  private @Nullable AnyOf rarestValues;

  private int start;
  private int end;

  private Planner(
      IndexView view,
      LiveSegment live,
      KeywordLists keywordLists,
      DocBatch batch,
      SearchContext context) {
    this.keywordLists = keywordLists;
    this.view = view;
    this.live = live;
    this.segment = live.segment();
    this.rank = view.schema().rank();
    this.batch = batch;
    conditions = new ConditionFilters(view, live, keywordLists, batch, context);
    end = segment.size();
  }

  /** The plans of the segments that may hold a match, in the view's order. */
  public static List<Plan> plans(
      IndexView view, Query query, DocBatch batch, SearchContext context) {
    List<Plan> plans = new ArrayList<>(view.segments().size());
    if (query.isWordless()) {
      return plans;
    }
    List<Term> terms = requiredTerms(query);
    List<RequiredLists> shortlist =
        SegmentShortlist.of(view, terms, query.words().size(), batch, context);
    KeywordLists keywordLists = new KeywordLists(view, shortlist);
    for (RequiredLists opened : shortlist) {
      if (!plans.isEmpty()) {
        context.check();
      }
      Planner planner = new Planner(view, opened.live(), keywordLists, batch, context);
      Plan plan = planner.plan(query, opened, List.of(), List.of());
      if (plan != null) {
        plans.add(plan);
      }
    }
    return plans;
  }

  /** The plan for a query's filters and a demand that takes the place of its words. */
  public static @Nullable Plan plan(
      IndexView view,
      LiveSegment live,
      Query query,
      Requirement requirement,
      DocBatch batch,
      SearchContext context) {
    return plan(view, live, query, requirement, new KeywordLists(live), batch, context);
  }

  /** The same, for a search that makes many. */
  public static @Nullable Plan plan(
      IndexView view,
      LiveSegment live,
      Query query,
      Requirement requirement,
      KeywordLists keywordLists,
      DocBatch batch,
      SearchContext context) {
    List<WordClause> unions = new ArrayList<>(1);
    List<Postings> lists = new ArrayList<>();
    for (WordClause holders : requirement.words()) {
      Postings word = holders.asWord();
      if (word == null) {
        unions.add(holders);
      } else {
        lists.add(word);
      }
    }
    int wordCount = lists.size();
    for (Condition condition : query.filter()) {
      if (condition instanceof Condition.Keywords keywords
          && keywords.valueCount() == 1
          && !lists.addAll(keywordLists.of(keywords, live))) {
        return null;
      }
    }
    Planner planner = new Planner(view, live, keywordLists, batch, context);
    RequiredLists opened = RequiredLists.of(live, lists.toArray(new Postings[0]), wordCount, null);
    planner.addClauses(requirement.clauses());
    return planner.plan(query, opened, unions, requirement.filters());
  }

  private static List<Term> requiredTerms(Query query) {
    List<Term> terms = new ArrayList<>(query.words());
    for (Condition condition : query.filter()) {
      if (condition instanceof Condition.Keywords keywords && keywords.valueCount() == 1) {
        terms.add(keywords.terms().getFirst());
      }
    }
    return terms;
  }

  /** Goes on from the lists of the words and keywords that have just one. */
  private @Nullable Plan plan(
      Query query, RequiredLists opened, List<WordClause> unions, List<DocFilter> ofWords) {
    List<Postings> lists = opened.lists();
    for (Condition condition : query.filter()) {
      if (!require(condition)) {
        return null;
      }
    }
    for (int i = 0; i < query.exclude().size(); i++) {
      exclude(query.exclude().get(i));
    }
    addClauses(unions);
    if (!masksDeletes && live.deleted() > 0) {
      masks.addFirst(new Mask.Undeleted(live));
    }
    ListClauses required = ListClauses.of(view, opened, masks);
    addClauses(required.clauses());
    Clause lead = clauses.removeFirst();
    if (lead.size() == 0) {
      return null;
    }
    List<DocFilter> all = new ArrayList<>(clauses.size() + masks.size() + filters.size());
    append(clauses, all);
    append(ofWords, all);
    if (!required.hasMasks()) {
      append(masks, all);
    }
    append(filters, all);
    append(mildFilters, all);
    append(costlyFilters, all);
    for (Shortcut shortcut : shortcuts) {
      if (shortcut.surveyCost() < lead.size()) {
        lead = new AdaptiveLead(lead, shortcuts);
        break;
      }
    }
    return new Plan(
        live,
        start,
        end,
        lead,
        all,
        opened.words(),
        unions,
        holders(lists),
        required.likelyShare() * unionsShare(unions, lists) * filtersShare());
  }

  /** See {@link Plan#holders}, given the lists that every match is in, rarest first. */
  private List<Postings> holders(List<Postings> lists) {
    if (rarestValues != null
        && (lists.isEmpty() || rarestValues.size() < lists.getFirst().size())) {
      return rarestValues.lists();
    }
    return lists.isEmpty() ? List.of() : List.of(lists.getFirst());
  }

  /** A guess at how many docs of the smallest list or union the others leave, lists aside. */
  private double unionsShare(List<WordClause> unions, List<Postings> lists) {
    double size = segment.size();
    double least = lists.isEmpty() ? size : lists.getFirst().size();
    double share = 1;
    for (int i = 0; i < unions.size(); i++) {
      share *= unions.get(i).likelyShare() * Math.max(least, unions.get(i).size()) / size;
      least = Math.min(least, unions.get(i).size());
    }
    return share;
  }

  /** A guess at how many docs are live and pass the filters. */
  private double filtersShare() {
    double share = (double) live.liveCount() / segment.size();
    for (Mask mask : masks) {
      share *=
          switch (mask) {
            case Mask.Undeleted _ -> 1;
            case Mask.Inside(AnyOf values) -> (double) values.size() / segment.size();
            default -> MASK_SHARE;
          };
    }
    for (int i = 0; i < filters.size() + costlyFilters.size(); i++) {
      share *= FILTER_SHARE;
    }
    return share;
  }

  /** Most are empty, and {@link List#addAll} would still copy each through a slow call. */
  private static void append(List<? extends DocFilter> some, List<DocFilter> all) {
    for (int i = 0; i < some.size(); i++) {
      all.add(some.get(i));
    }
  }

  private void addClauses(List<? extends Clause> more) {
    for (int i = 0; i < more.size(); i++) {
      addClause(more.get(i));
    }
  }

  /** Keeps the clauses in order of size. */
  private void addClause(Clause clause) {
    int at = clauses.size();
    while (at > 0 && clauses.get(at - 1).size() > clause.size()) {
      at--;
    }
    clauses.add(at, clause);
  }

  /** Returns false if the condition holds for no listing here. */
  private boolean require(Condition condition) {
    return switch (condition) {
      case Condition.Ids ids -> {
        Clause chosen = conditions.find(ids);
        addClause(chosen);
        yield chosen.size() > 0;
      }
      case Condition.Keywords keywords -> requireKeywords(keywords);
      case Condition.Ranges ranges -> requireRanges(ranges);
      case Condition.Text text -> requireText(text);
      case Condition.Near near -> requireNear(near);
      case Condition.Any _,
          Condition.All _,
          Condition.Not _,
          Condition.Exists _,
          Condition.LeastKeywords _ ->
          requireCovered(condition, ConditionCover.of(condition, conditions));
    };
  }

  private boolean requireNear(Condition.Near near) {
    NumericColumn column = live.numbers(near.field());
    ValueIndex index = column.index();
    if (index != null) {
      shortcuts.add(new Shortcut.Values(near.cover(), index, batch));
    }
    addFilter(near, true);
    return ConditionFilters.overlap(near.cover(), column);
  }

  private boolean requireText(Condition.Text text) {
    TextFilter filter = new TextFilter(text, conditions);
    addClauses(filter.candidates);
    if (text.readsListings()) {
      costlyFilters.add(filter::keepByText);
    }
    return !filter.passesNone();
  }

  private boolean requireCovered(Condition condition, @Nullable ConditionCover cover) {
    if (cover != null && cover.isFewLists()) {
      if (!cover.isExact()) {
        addFilter(condition, true);
      }
      return requireAnyOf(cover.lists);
    }
    if (cover != null && !cover.isReady()) {
      shortcuts.add(cover);
    } else if (cover != null && cover.size() < segment.size()) {
      addClause(cover.take());
      if (cover.isExact()) {
        return true;
      }
    }
    addFilter(condition, true);
    return true;
  }

  private boolean requireKeywords(Condition.Keywords keywords) {
    if (keywords.valueCount() <= 1) {
      return keywords.valueCount() == 1; // The list of a single value is among those given.
    }
    if (keywords.valueCount() > KeywordLists.MAX_VALUES) {
      addFilter(keywords, true);
      shortcuts.add(new Shortcut.Lists(keywords, live, batch));
      return true;
    }
    return requireAnyOf(keywordLists.of(keywords, live));
  }

  private boolean requireAnyOf(List<Postings> lists) {
    AnyOf values = new AnyOf(lists, segment.size(), batch);
    if (rarestValues == null || values.size() < rarestValues.size()) {
      rarestValues = values;
    }
    if (values.size() > segment.size() / MASK_MIN_SHARE) {
      masks.add(new Mask.Inside(values));
    } else {
      addClause(values);
    }
    return values.size() > 0;
  }

  private void excludeKeywords(Condition.Keywords keywords) {
    if (keywords.valueCount() > KeywordLists.MAX_VALUES) {
      mildFilters.add(conditions.of(keywords, false));
      return;
    }
    List<Postings> sparse = new ArrayList<>(keywords.valueCount());
    for (Postings list : keywordLists.of(keywords, live)) {
      if (list.isDense()) {
        masks.add(new Mask.Outside(list));
      } else {
        sparse.add(list);
      }
    }
    if (!sparse.isEmpty()) {
      mildFilters.add(new AnyOf(sparse, segment.size(), batch).negated());
    }
  }

  private boolean requireRanges(Condition.Ranges ranges) {
    NumericColumn column = live.numbers(ranges.field());
    if (!ConditionFilters.overlap(ranges, column)) {
      return false;
    }
    long min = ranges.min();
    long max = ranges.max();
    if (min > column.min() || max < column.max() || !column.isComplete()) {
      addRangeFilter(ranges, column);
    }
    if (ranges.valueCount() > 1) {
      addFilter(ranges, true);
    }
    ValueIndex index = column.index();
    if (index != null
        && (!column.hasBitsFor(min, max) || ranges.field().type() == FieldType.BOOLEAN)
        && (ranges.valueCount() > 1 || min > column.min() || max < column.max())) {
      shortcuts.add(new Shortcut.Values(ranges, index, batch));
    }
    if (ranges.field().ordinal() == rank.ordinal()) {
      // Docs are in order of this field, so its range is a range of docs.
      start = Math.max(start, segment.firstAfter(max, new BytesRef()));
      end = min > column.min() ? Math.min(end, segment.firstAfter(min - 1, new BytesRef())) : end;
    }
    return start < end;
  }

  private void addRangeFilter(Condition.Ranges ranges, NumericColumn column) {
    FrequentRanges.Range range = FrequentRanges.of(view).find(ranges);
    Mask mask = range == null ? null : Mask.InRange.of(live, column, range);
    if (mask != null) {
      masks.add(mask);
      masksDeletes = true;
    } else {
      (column.hasBitsFor(ranges.min(), ranges.max()) ? mildFilters : filters)
          .add(new RangeFilter(ranges.field(), column, ranges.min(), ranges.max()));
    }
  }

  private void exclude(Condition condition) {
    if (condition instanceof Condition.Keywords keywords) {
      excludeKeywords(keywords);
    } else {
      addFilter(condition, false);
    }
  }

  private void addFilter(Condition condition, boolean holds) {
    DocFilter filter = conditions.of(condition, holds);
    if (!filter.equals(DocFilter.ALL)) {
      (condition.readsListings() ? costlyFilters : filters).add(filter);
    }
  }
}

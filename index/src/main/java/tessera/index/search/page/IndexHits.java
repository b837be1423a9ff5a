package tessera.index.search.page;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchProfile;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Field;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.Window;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.plan.ConditionTester;
import tessera.index.search.plan.GroupCount;
import tessera.index.search.plan.ListingMatcher;
import tessera.index.search.relevance.Scorer;
import tessera.index.search.relevance.Scores;
import tessera.index.search.request.Candidates;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Order;
import tessera.index.search.request.PinnedIds;
import tessera.index.search.request.Query;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.SortKey;
import tessera.index.segment.IdFinder;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/** The hits of one index. */
public final class IndexHits implements HitSource<Hit> {
  /** Few products have more variants, so one round finds the members of most pages. */
  private static final int USUAL_GROUP = 16;

  private static final int MIN_LEADERS_ROUND = 32;

  private final IndexView view;
  private final SearchRequest request;
  private final MatchSet matches;
  private final Collectors collectors;
  private final boolean isWhole;
  private final Sort sort;
  private @Nullable ValueReader reader;
  private @Nullable ValueReader spreadReader;

  /** The matches that have none of so many skipped values. */
  private MatchSet unskipped;

  private int skippedCount;

  /** Null until the order has been read from its start. */
  private @Nullable LeadingHits leading;

  /** The window, if a list has needed it first. */
  private @Nullable Window early;

  /**
   * @param isWhole whether its hits are compared with those of no other index
   */
  public IndexHits(
      IndexView view,
      SearchRequest request,
      MatchTiers tiers,
      Collectors collectors,
      boolean isWhole) {
    this.view = view;
    this.request = request;
    this.collectors = collectors;
    this.isWhole = isWhole;
    matches = new MatchSet(request.query, tiers);
    unskipped = matches;
    sort = sort(request.sort, isWhole && request.hasPlainOrder());
  }

  @Override
  public List<SortedHit<Hit>> first(int count, SkippedValues skipped, @Nullable SearchAfter after) {
    if (skipped.values().size() > skippedCount) {
      unskipped =
          matches.under(skipped.excludedFrom(request.query, request.distinct.orElseThrow()));
      skippedCount = skipped.values().size();
    }
    List<SortedHit<Hit>> hits = sort.first(count, unskipped, after);
    boolean hasLists =
        request.relevance.isPresent() && !request.relevance.get().candidates.isEmpty();
    if (hasLists && leading == null && after == null && skippedCount == 0) {
      Window window = Window.of(hits.stream().map(SortedHit::hit).toList());
      leading = new LeadingHits(window, hits.size(), hits.size() < count);
    }
    return hits;
  }

  @Override
  public SortedMap<Integer, Hit> pinned() {
    PinnedIds pins = request.pins.orElseThrow();
    IdFinder finder = new IdFinder(view.segments(), pins.ids());
    ListingMatcher passes =
        new ListingMatcher(view, pins.filters(), collectors.batch, collectors.context);
    SortedMap<Integer, Hit> pinned = new TreeMap<>();
    for (int i = 0; i < pins.ids().size(); i++) {
      LiveSegment live =
          finder.segment(i) == IdFinder.NOWHERE ? null : view.segments().get(finder.segment(i));
      if (live != null && passes.includes(live, finder.doc(i))) {
        pinned.put(i, new Hit(0, false, live, finder.doc(i)));
      }
    }
    return pinned;
  }

  @Override
  public boolean fellBack() {
    return matches.tiers().fellBack();
  }

  @Override
  public WindowRows<Hit> window(int size) {
    Window window = early != null && early.size() + early.lacking() == size ? early : read(size);
    early = null;
    return rowsOf(window);
  }

  private Window read(int size) {
    Window window = Window.inAnyOrder(size);
    collectors.fill(window, request.sort.getFirst(), matches, null, true);
    leading = new LeadingHits(window);
    return window;
  }

  @Override
  public WindowRows<Hit> windowOf(List<SortedHit<Hit>> hits) {
    Window window = Window.inAnyOrder(hits.size());
    hits.forEach(entry -> window.add(entry.hit()));
    return rowsOf(window);
  }

  @Override
  public List<List<Hit>> membersOf(List<BytesRef> groups) {
    return placedMembersOf(groups).stream()
        .map(own -> own.stream().map(SortedHit::hit).toList())
        .toList();
  }

  /** As {@link #membersOf}, with their keys. Each round searches for the groups that lack some. */
  public List<List<SortedHit<Hit>>> placedMembersOf(List<BytesRef> groups) {
    return firstWithEach(groups, request.members.orElseThrow());
  }

  @Override
  public List<SortedHit<Hit>> lookAhead(Lookahead question) {
    return switch (question) {
      case Lookahead.Next next -> {
        Query left =
            withoutGroups(request.query, request.spreadField().orElseThrow(), next.crowded());
        if (!next.skipped().values().isEmpty()) {
          left = next.skipped().excludedFrom(left, request.distinct.orElseThrow());
        }
        yield sort.first(next.count(), matches.under(left), next.after());
      }
      case Lookahead.FirstWith(List<BytesRef> values) ->
          firstWithEach(values, 1).stream()
              .flatMap(List::stream)
              .sorted(Comparator.comparing(SortedHit::place))
              .toList();
    };
  }

  /** Those of a query's matches whose least value of a field is none of some. */
  private Query withoutGroups(Query query, Field field, List<BytesRef> groups) {
    return mayHaveSeveral(field)
        ? query.andNot(
            new Condition.LeastKeywords(new Condition.Keywords(field, Set.copyOf(groups))))
        : new SkippedValues(groups).excludedFrom(query, field);
  }

  private boolean mayHaveSeveral(Field field) {
    return !field.type().isNumeric()
        && view.segments().stream()
            .anyMatch(live -> live.segment().keywords(field).isMultiValued());
  }

  private List<List<SortedHit<Hit>>> firstWithEach(List<BytesRef> groups, int most) {
    Map<BytesRef, List<SortedHit<Hit>>> open = new HashMap<>();
    List<List<SortedHit<Hit>>> members =
        groups.stream().map(group -> open.computeIfAbsent(group, _ -> new ArrayList<>())).toList();
    for (SearchAfter reached = null; !open.isEmpty(); ) {
      int count = Math.min(SearchRequest.MAX_HITS, open.size() * Math.max(2 * most, USUAL_GROUP));
      MatchSet own =
          matches.and(
              SkippedValues.anyOf(List.copyOf(open.keySet()), request.distinct.orElseThrow()));
      List<SortedHit<Hit>> read = sort.first(count, own, reached);
      for (int i = 0; i < read.size(); i++) {
        for (BytesRef value : valuesOf(read, i)) {
          List<SortedHit<Hit>> found = open.get(value);
          if (found != null && found.add(read.get(i)) && found.size() == most) {
            open.remove(value);
          }
        }
      }
      if (read.size() < count) {
        break;
      }
      reached = read.getLast().place();
    }
    return members;
  }

  @Override
  public void rewind(SearchAfter place) {
    unskipped = matches;
    skippedCount = 0;
  }

  /** Where no listing has two values and none is pinned, their order does not matter. */
  @Override
  public OptionalLong countGroups(int enough, HeapBudget budget) {
    Field field = request.distinct.orElseThrow();
    if (mayHaveSeveral(field) || request.pins.isPresent()) {
      return OptionalLong.empty();
    }
    GroupCount count =
        new GroupCount(field, enough, Long.MAX_VALUE, budget.facetBytes(), collectors.batch);
    var _ = matches.tiers().all().stream().anyMatch(count::add);
    return count.isTooLarge() ? OptionalLong.empty() : OptionalLong.of(count.groups());
  }

  private WindowRows<Hit> rowsOf(Window window) {
    return new WindowRows<>() {
      @Override
      public int size() {
        return window.size();
      }

      @Override
      public SortedHit<Hit> get(int row) {
        return SingleKeySort.entryOf(window.hit(row));
      }

      @Override
      public int compare(int row, int other) {
        return window.compare(row, other);
      }

      @Override
      public void add(SortedHit<Hit> later) {
        window.add(later.hit());
      }

      @Override
      public Scores score() {
        return scores(window);
      }
    };
  }

  /** See {@link WindowRows#score}. */
  public Scores scores(Window window) {
    SearchProfile profile = collectors.context.profile();
    SearchProfile.Stage before = profile.enter(SearchProfile.Stage.SCORE);
    profile.add(SearchProfile.Count.SCORED, window.size());
    Scores scores =
        new Scorer(view, collectors.batch, collectors.context)
            .score(
                window,
                request.query,
                matches.tiers().queryTerms(),
                request.relevance.orElseThrow());
    profile.enter(before);
    return scores;
  }

  @Override
  public List<BytesRef> valuesOf(List<SortedHit<Hit>> hits, int index) {
    collectors.context.check();
    reader = reader == null ? new ValueReader(request.distinct.orElseThrow()) : reader;
    return reader.valuesOf(hits, index);
  }

  @Override
  public @Nullable BytesRef spreadValueOf(List<SortedHit<Hit>> hits, int index) {
    collectors.context.check();
    spreadReader =
        spreadReader == null ? new ValueReader(request.spreadField().orElseThrow()) : spreadReader;
    List<BytesRef> values = spreadReader.valuesOf(hits, index);
    return values.isEmpty() ? null : values.getFirst();
  }

  @Override
  public List<SortedHit<Hit>> candidates(int index) {
    Candidates list = request.relevance.orElseThrow().candidates.get(index);
    return withOwnKeys(list, firstOf(list));
  }

  /** In the list's order, and with its keys. */
  public List<SortedHit<Hit>> firstOf(Candidates list) {
    Sort own = sort(list.sort(), false);
    int count = list.offeredIn(request);
    boolean passesAll = list.filter().equals(new Condition.All(List.of()));
    Optional<List<SortedHit<Hit>>> known = passesAll ? Optional.empty() : amongLeading(list, count);
    if (known.isPresent() && (!list.goesByGroups(request) || areAllLeaders(known.get()))) {
      return known.get();
    }
    MatchSet listed = passesAll ? matches : matches.and(list.filter());
    return list.goesByGroups(request)
        ? leadersOf(listed, own, count)
        : own.first(count, listed, null);
  }

  private boolean areAllLeaders(List<SortedHit<Hit>> hits) {
    Leaders leaders = new Leaders();
    return IntStream.range(0, hits.size()).allMatch(i -> leaders.admit(valuesOf(hits, i)));
  }

  /** The first of each of so many groups. Each round leaves out the groups that it has. */
  private List<SortedHit<Hit>> leadersOf(MatchSet listed, Sort order, int count) {
    Leaders leaders = new Leaders();
    List<SortedHit<Hit>> found = new ArrayList<>();
    int round = Math.max(MIN_LEADERS_ROUND, GroupWindow.LIKELY_VARIANTS * count);
    List<SortedHit<Hit>> read = order.first(round, listed, null);
    while (true) {
      for (int i = 0; i < read.size() && found.size() < count; i++) {
        if (leaders.admit(valuesOf(read, i))) {
          found.add(read.get(i));
        }
      }
      if (found.size() == count || read.size() < round) {
        return found;
      }
      round = Math.min(SearchRequest.MAX_HITS, 2 * round);
      Query left = withoutGroups(listed.query(), request.distinct.orElseThrow(), leaders.groups());
      read = order.first(round, listed.under(left), read.getLast().place());
    }
  }

  private Optional<List<SortedHit<Hit>>> amongLeading(Candidates list, int count) {
    if (!list.sort().equals(request.sort)) {
      return Optional.empty();
    }
    if (leading == null && isWhole && request.distinct.isEmpty()) {
      early = read(request.relevance.orElseThrow().window(fellBack()));
    }
    var test = new ConditionTester(view, list.filter(), collectors.batch, collectors.context);
    return leading == null
        ? Optional.empty()
        : leading.firstThatPass(count, test, collectors.batch.docs);
  }

  /** What {@link #firstOf} gave, with the keys of the request's {@code sort} instead. */
  public List<SortedHit<Hit>> withOwnKeys(Candidates list, List<SortedHit<Hit>> first) {
    if (list.sort().equals(request.sort)) {
      return first;
    }
    if (!list.positions().isEmpty()) {
      // They are neither scored nor compared with other hits.
      List<SortKey> unused = Collections.nCopies(request.sort.size(), SortKey.LAST);
      return first.stream().map(entry -> new SortedHit<>(unused, entry.hit())).toList();
    }
    List<Hit> hits = first.stream().map(SortedHit::hit).toList();
    List<List<SortKey>> keys = sort.keysOf(hits, matches);
    List<SortedHit<Hit>> keyed = new ArrayList<>(hits.size());
    for (int i = 0; i < hits.size(); i++) {
      // A score reads from the hit itself how well it matches.
      SortKey key = keys.get(i).getFirst();
      keyed.add(
          new SortedHit<>(
              keys.get(i),
              new Hit(key.value(), key.lowerTier(), hits.get(i).live(), hits.get(i).doc())));
    }
    return keyed;
  }

  private Sort sort(List<Order> keys, boolean isWhole) {
    if (keys.size() > 1 && keys.getFirst() instanceof Order.ByValue first) {
      Sort rest = sort(keys.subList(1, keys.size()), false);
      return new MultiKeySort(first, rest, view.schema(), collectors);
    }
    return new SingleKeySort(keys.getFirst(), view.schema(), collectors, isWhole);
  }
}

package tessera.index.search.page;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.search.collect.Ranked;
import tessera.index.search.relevance.Score;
import tessera.index.search.request.Composition;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.ShownHits;
import tessera.index.search.request.SortKey;

/** Builds the sequence that a request asks for, and takes one page of it. */
public final class Pager<H extends Ranked> {
  /** So many hits of a source, after a place. */
  public record Reach(int count, @Nullable SearchAfter after) {}

  private final SearchRequest request;

  /**
   * In the order that there is before any composition. Null if the page is found from the start.
   */
  private final @Nullable SearchAfter after;

  /** Null unless some of the page may be among the hits that it moves. */
  private final @Nullable Composition composition;

  /** They have the first places, if the page is among those that a composition moves. */
  private final ShownHits shown;

  /** The first of the ordered hits, as far as a composition has read them. */
  private final List<SortedHit<H>> read = new ArrayList<>(0);

  private final HitSource<H> source;
  private final HeapBudget budget;

  private int asked;

  /** Before {@code distinct} leaves any out. */
  private final HitSequence<H> ordered;

  private final @Nullable RerankedSequence<H> reranked;
  private final @Nullable DistinctSequence<H> distinct;

  /** Null unless the page is spread. It keeps what it has read when the source throws. */
  private final @Nullable FurtherHits<H> further;

  /** The hits before the page. */
  private final int offset;

  /** With those of the page. */
  private final int count;

  /** So many distinct hits settle their total. */
  private final int counted;

  public Pager(
      SearchRequest request, @Nullable SearchAfter after, HitSource<H> source, HeapBudget budget) {
    this.request = request;
    SearchAfter beyond =
        request.composition.isEmpty() ? after : SearchAfter.among(SortKey.LAST, after);
    this.after = beyond;
    composition = beyond == null && request.limit > 0 ? request.composition.orElse(null) : null;
    this.source = source;
    this.budget = budget;
    reranked =
        request.relevance.isEmpty()
            ? null
            : new RerankedSequence<>(
                source, request.relevance.get(), request.distinct.isEmpty() ? null : budget);
    HitSequence<H> unpinned = reranked == null ? source : reranked;
    ShownHits holders = after == null || beyond == null ? null : after.shown();
    ordered = request.hasPins ? new PinnedSequence<>(unpinned, request, source, holders) : unpinned;
    distinct =
        request.distinct.isEmpty()
            ? null
            : new DistinctSequence<>(ordered, source, new ShownValues(budget));
    // A request is repeated whole with its cursor, which is past the offset already.
    offset = after == null && request.limit > 0 ? request.offset : 0;
    shown = after == null || request.limit == 0 ? ShownHits.NONE : after.shown();
    count = offset + request.limit;
    counted = request.countHitsUpTo.orElse(-1) + 1;
    further =
        composition == null || composition.spread().isEmpty()
            ? null
            : new FurtherHits<>(
                request,
                shown,
                PageComposer.quota(composition, shown, count),
                source,
                this::firstOfOrder);
  }

  /** If the source throws because it lacks hits, call this again once it has them. */
  public Page<H> page() {
    List<SortedHit<H>> composed =
        composition == null
            ? null
            : new PageComposer<>(composition, shown, source, this::firstOfOrder, further)
                .first(count);
    List<SortedHit<H>> hits;
    long distinctTotal = 0;
    if (distinct != null) {
      OptionalLong groups =
          counted > 0 ? source.countGroups(counted, budget) : OptionalLong.empty();
      hits = distinct.first(count + shown.size(), after, groups.isEmpty() ? counted : 0);
      distinctTotal = groups.orElse(distinct.hitCount());
    } else {
      hits =
          count == 0 || composed != null
              ? List.of()
              : ordered.first(count + shown.size(), SkippedValues.NONE, after);
    }
    ShownHits shownNow = ShownHits.NONE;
    if (request.composition.isPresent()) {
      List<SortedHit<H>> met = composed != null ? firstOfOrder(0) : hits;
      hits =
          composed != null
              ? composed
              : SortedHit.less(shown, met).stream()
                  .limit(count)
                  .map(hit -> hit.under(SortKey.LAST))
                  .toList();
      shownNow = hits.isEmpty() ? shown : shownAfter(hits, met);
    }
    List<SortedHit<H>> own = hits.subList(Math.min(offset, hits.size()), hits.size());
    return new Page<>(
        own,
        this::scoreOf,
        distinctTotal,
        request.members.isEmpty() ? List.of() : membersOf(own),
        shownNow);
  }

  /**
   * Past the composed hits, a cursor's place rules out all that come before it. A shown hit that
   * has not been met is gone, or lies further down. A pinned one is kept, since it may lose its
   * slot and fall back to its own place.
   *
   * @param met the hits of the order that were read for these
   */
  private ShownHits shownAfter(List<SortedHit<H>> hits, List<SortedHit<H>> met) {
    if (!hits.getLast().keys().getFirst().equals(SortKey.LAST)) {
      return shown.and(hits.stream().map(entry -> entry.hit().id()).toList());
    }
    BytesRef last = hits.getLast().hit().id();
    List<BytesRef> passed = new ArrayList<>();
    List<BytesRef> newlyPinned = new ArrayList<>();
    for (SortedHit<H> entry : met) {
      BytesRef id = entry.hit().id();
      if (!request.hasPins || entry.keys().getFirst().equals(SortKey.LAST)) {
        passed.add(id);
      } else if (shown.indexOf(id) < 0) {
        newlyPinned.add(id);
      }
      if (id.equals(last)) {
        break;
      }
    }
    List<BytesRef> ahead = new ArrayList<>();
    hits.stream()
        .takeWhile(entry -> !entry.keys().getFirst().equals(SortKey.LAST))
        .forEach(entry -> ahead.add(entry.hit().id()));
    ahead.removeAll(Set.copyOf(passed));
    ahead.removeAll(newlyPinned);
    return (shown.size() == 0 ? shown : shown.without(passed)).and(newlyPinned).and(ahead);
  }

  private List<SortedHit<H>> firstOfOrder(int wanted) {
    if (distinct != null) {
      return distinct.first(wanted, null, 0);
    }
    if (wanted > asked) {
      SearchAfter reached = read.isEmpty() ? null : read.getLast().place();
      read.addAll(ordered.first(wanted - read.size(), SkippedValues.NONE, reached));
      asked = wanted;
    }
    return read;
  }

  /** A hit with no value is a group by itself. */
  private List<List<H>> membersOf(List<SortedHit<H>> hits) {
    List<@Nullable BytesRef> groups = new ArrayList<>(hits.size());
    List<BytesRef> named = new ArrayList<>(hits.size());
    for (int i = 0; i < hits.size(); i++) {
      List<BytesRef> values = source.valuesOf(hits, i);
      groups.add(values.isEmpty() ? null : values.getFirst());
      values.stream().limit(1).forEach(named::add);
    }
    Iterator<List<H>> found = source.membersOf(named).iterator();
    List<List<H>> members = new ArrayList<>(hits.size());
    for (int i = 0; i < hits.size(); i++) {
      members.add(groups.get(i) == null ? List.of(hits.get(i).hit()) : found.next());
    }
    return members;
  }

  /**
   * The place from which {@link #page} first reads its source, and about how far it usually reads.
   * A window of relevance may need more.
   */
  public Reach firstReach() {
    if (count == 0 && counted == 0) {
      return new Reach(0, null);
    }
    int pins =
        request.composition.isPresent()
            ? request.composition.get().positions().size()
            : request.pins.map(pinned -> pinned.ids().size()).orElse(0);
    int reached = shown.size() + count;
    int likely = composition == null ? reached : PageComposer.likelyRead(composition, reached);
    if (distinct != null) {
      return new Reach(DistinctSequence.firstRound(likely, after, counted) + pins, null);
    }
    SearchAfter unpinned = pins == 0 ? after : SearchAfter.among(SortKey.LAST, after);
    return new Reach(likely + pins, reranked == null ? unpinned : null);
  }

  private @Nullable Score scoreOf(H hit) {
    return reranked == null ? null : reranked.scoreOf(hit);
  }
}

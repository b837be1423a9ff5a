package tessera.index.search.page;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.relevance.Scorer;
import tessera.index.search.request.Order;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;

/** Builds the sequence that a request asks for, and takes one page of it. */
public final class Pager {
  private final IndexView view;
  private final SearchRequest request;
  private final Collectors collectors;
  private final HeapBudget budget;
  private final MatchSet matches;

  /** Before {@code distinct} leaves any out. It is made on first use. */
  private @Nullable HitSequence ordered;

  private @Nullable RerankedSequence reranked;

  public Pager(
      IndexView view,
      SearchRequest request,
      MatchSet matches,
      Collectors collectors,
      HeapBudget budget) {
    this.matches = matches;
    this.view = view;
    this.request = request;
    this.collectors = collectors;
    this.budget = budget;
  }

  public List<SortedHit> page(@Nullable SearchAfter after) {
    if (request.limit == 0) {
      return List.of();
    }
    // A request is repeated whole with its cursor, which is past the offset already.
    int skipped = after == null ? request.offset : 0;
    List<SortedHit> entries = sequence().first(skipped + request.limit, matches, after);
    return entries.subList(Math.min(skipped, entries.size()), entries.size());
  }

  /** Appends {@code ,"scores":[...]} for the page that was taken, if the request asks for that. */
  public void writeScores(List<SortedHit> page, JsonOutput out) {
    if (request.relevance.filter(relevance -> relevance.showsScores).isEmpty()) {
      return;
    }
    out.raw(",\"scores\":[");
    for (int i = 0; reranked != null && i < page.size(); i++) {
      reranked.writeScore(page.get(i).hit(), out.commaUnlessFirst(i));
    }
    out.raw("]");
  }

  /** Appends {@code ,"distinct_total":{...}}, if the request asks for that. */
  public void writeDistinctTotal(JsonOutput out) {
    request.countHitsUpTo.ifPresent(
        bound ->
            out.raw(",\"distinct_total\":")
                .total(sequence().first(bound + 1, matches, null).size(), bound));
  }

  private HitSequence sequence() {
    ordered = ordered == null ? order() : ordered;
    return request.distinct.isEmpty()
        ? ordered
        : new DistinctSequence(ordered, new ShownValues(request.distinct.get(), budget));
  }

  private HitSequence order() {
    HitSequence sequence = sort(request.sort, request.hasPlainOrder());
    if (request.relevance.isPresent()) {
      Relevance relevance = request.relevance.get();
      Scorer scorer = new Scorer(view, collectors.batch, collectors.context);
      reranked = new RerankedSequence(sequence, matches, relevance, scorer);
      sequence = reranked;
    }
    if (request.pins.isPresent()) {
      sequence =
          new PinnedSequence(
              sequence, request.keyCount() - 1, request.pins.get(), view, collectors);
    }
    return sequence;
  }

  private Sort sort(List<Order> keys, boolean isWhole) {
    if (keys.size() > 1 && keys.getFirst() instanceof Order.ByValue first) {
      Sort rest = sort(keys.subList(1, keys.size()), false);
      return new MultiKeySort(first, rest, view.schema(), collectors);
    }
    return new SingleKeySort(keys.getFirst(), view.schema(), collectors, isWhole);
  }
}

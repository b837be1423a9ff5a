package tessera.index.search.result;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.collect.Ranked;
import tessera.index.search.explain.Explainer;
import tessera.index.search.explain.HighlightBudget;
import tessera.index.search.explain.Hint;
import tessera.index.search.facet.FacetCounts;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.page.Page;
import tessera.index.search.relevance.Score;
import tessera.index.search.request.CursorSynonyms;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;

/**
 * What a search has found in the whole catalogue.
 *
 * @param counts for each {@link FacetGroup}
 * @param reasons see {@link Explainer#reasons}
 * @param synonyms those that a cursor must keep
 */
public record SearchResult<H extends Ranked>(
    Page<H> page,
    List<FacetCounts> counts,
    boolean fellBack,
    List<@Nullable BytesRef> reasons,
    Supplier<CursorSynonyms> synonyms) {

  /** Appends the answer's members, and returns where the next page starts, if this one is full. */
  public Optional<SearchAfter> write(
      SearchRequest request, Fetcher<H> fetcher, BytesRefBuilder json) {
    List<H> hits = new ArrayList<>(page.hits().size());
    page.hits().forEach(entry -> hits.add(entry.hit()));
    JsonOutput out = new JsonOutput(json).raw("\"hits\":");
    fetcher.writeListings(hits, out, json);
    if (request.relevance.isPresent() && request.relevance.get().showsScores) {
      writeScores(hits, request.relevance.get(), out);
    }
    if (request.members.isPresent()) {
      out.raw(",\"members\":[");
      for (int i = 0; i < hits.size(); i++) {
        fetcher.writeListings(page.members().get(i), out.commaUnlessFirst(i), json);
      }
      out.raw("]");
    }
    if (request.highlight.isPresent()) {
      writeHighlights(hits, fetcher, out);
    }
    if (request.suggest.isPresent()) {
      Hint.write(fetcher.hints(hits), request.query, request.suggest.get(), out);
    }
    if (request.explain.isPresent()) {
      Explainer.write(request.explain.get(), reasons, out);
    }
    out.raw(",\"total\":").total(counts.getFirst().matchCount(), request.countUpTo);
    if (request.countHitsUpTo.isPresent()) {
      out.raw(",\"distinct_total\":").total(page.distinctTotal(), request.countHitsUpTo.getAsInt());
    }
    if (request.query.matchOptions().most()) {
      out.raw(",\"fallback\":" + fellBack);
    }
    if (request.facets.isPresent()) {
      FacetGroup.write(request, counts, out);
    }
    return hits.isEmpty() || hits.size() < request.limit
        ? Optional.empty()
        : Optional.of(
            new SearchAfter(
                page.hits().getLast().place(request.fingerprint(), page.shown()), synonyms.get()));
  }

  private void writeScores(List<H> hits, Relevance relevance, JsonOutput out) {
    out.raw(",\"scores\":[");
    for (int i = 0; i < hits.size(); i++) {
      Score score = page.scores().apply(hits.get(i));
      out.commaUnlessFirst(i);
      if (score == null) {
        out.raw("null");
      } else {
        score.write(relevance, out);
      }
    }
    out.raw("]");
  }

  private void writeHighlights(List<H> hits, Fetcher<H> fetcher, JsonOutput out) {
    HighlightBudget budget = new HighlightBudget();
    out.raw(",\"highlights\":[");
    fetcher.highlight(
        hits,
        highlight -> {
          out.commaUnlessFirst(budget.hitCount()).raw(highlight.json()).requireRoom();
          budget.spendOrRefuse(highlight, hits.size());
          return true;
        });
    out.raw("]");
  }
}

package tessera.index.search.result;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.SearchProfile.Count;
import tessera.index.SearchProfile.Stage;
import tessera.index.search.answer.HitWriter;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.RankOrder;
import tessera.index.search.explain.Explainer;
import tessera.index.search.explain.Highlight;
import tessera.index.search.explain.Highlighter;
import tessera.index.search.explain.Hint;
import tessera.index.search.explain.HintReader;
import tessera.index.search.facet.FacetCollector;
import tessera.index.search.facet.FacetCounts;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.facet.FacetPart;
import tessera.index.search.facet.FacetSample;
import tessera.index.search.facet.ValueLimit;
import tessera.index.search.fuzzy.Census;
import tessera.index.search.fuzzy.GroupCensus;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.page.Collectors;
import tessera.index.search.page.IndexHits;
import tessera.index.search.page.Page;
import tessera.index.search.page.Pager;
import tessera.index.search.request.CursorSynonyms;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;

/** One search of one index, which is the whole catalogue or a partition of it. */
public final class IndexSearch implements Fetcher<Hit> {
  public final MatchTiers matches;
  private final IndexView view;
  private final SearchRequest request;
  private final SearchBuffers buffers;
  private final SearchContext context;
  private final RankOrder ranked;
  private final FacetCollector facets;

  /**
   * @param ofCursor the synonyms that the page before has kept
   */
  public IndexSearch(
      IndexView view,
      SearchRequest request,
      @Nullable CursorSynonyms ofCursor,
      Census census,
      SearchBuffers buffers,
      SearchContext context) {
    this.view = view;
    this.request = request;
    this.buffers = buffers;
    this.context = context;
    context.profile().enter(Stage.PLAN);
    context.profile().add(Count.SEGMENTS, view.segments().size());
    Census deciding =
        request.distinct.isEmpty()
            ? census
            : new GroupCensus(census, request.distinct.get(), buffers.batch);
    matches = MatchTiers.of(view, request.query, ofCursor, deciding, buffers.batch, context);
    ranked = new RankOrder(view, buffers.batch);
    facets = new FacetCollector(view, ranked, buffers.facets, context);
    context.profile().enter(Stage.MATCH);
  }

  /** For an index that is the whole catalogue. */
  public SearchResult<Hit> result(@Nullable SearchAfter after) {
    ValueLimit limit = new ValueLimit(request.facetLimit, 0);
    List<FacetCounts> counts = new ArrayList<>(1);
    for (FacetGroup group : FacetGroup.allOf(request)) {
      counts.add(facets.count(group, matchesOf(group), request.countUpTo, limit));
    }
    // What a cursor keeps of the synonyms follows the decisions, and not how much was read.
    matches.decide();
    context.profile().enter(Stage.ORDER);
    Page<Hit> page = new Pager<>(request, after, hits(true), buffers.budget).page();
    context.profile().enter(Stage.WRITE);
    return new SearchResult<>(page, counts, matches.fellBack(), reasons(), matches::usedSynonyms);
  }

  /** It leaves no question that the group's matches may put to the {@link Census} unasked. */
  public Optional<FacetPart> part(FacetGroup group, FacetPart.Ask ask) {
    MatchTiers own = matchesOf(group);
    Optional<FacetPart> part = facets.part(group, own, ask);
    own.decide();
    return part;
  }

  /** See {@link FacetCollector#probe}. */
  public FacetSample probe(FacetGroup group, List<Long> places) {
    return facets.probe(group, matchesOf(group), places);
  }

  /**
   * The matches in order.
   *
   * @param isWhole whether they are compared with those of no other index
   */
  public IndexHits hits(boolean isWhole) {
    Collectors collectors = new Collectors(ranked, buffers.batch, buffers.values, context);
    return new IndexHits(view, request, matches, collectors, isWhole);
  }

  /** See {@link Explainer#reasons}. */
  public List<@Nullable BytesRef> reasons() {
    if (request.explain.isEmpty()) {
      return Collections.<@Nullable BytesRef>emptyList();
    }
    Stage before = context.profile().enter(Stage.HIGHLIGHT);
    var reasons =
        new Explainer(view, matches, buffers.batch, context).reasons(request.explain.get());
    context.profile().enter(before);
    return reasons;
  }

  @Override
  public void writeListings(List<Hit> hits, JsonOutput out, BytesRefBuilder json) {
    writerOf(hits).writePage(request.fields, out, json);
  }

  /** See {@link HitWriter#writeEach}. */
  public void writeEach(List<Hit> hits, Predicate<BytesRef> taker) {
    writerOf(hits).writeEach(request.fields, taker);
  }

  @Override
  public void highlight(List<Hit> hits, Predicate<Highlight> taker) {
    context.profile().enter(Stage.HIGHLIGHT);
    new Highlighter(request.query.searched(), matches.queryTerms(), request.limit, context)
        .highlight(hits, request.highlight.orElseThrow(), taker);
    context.profile().enter(Stage.WRITE);
  }

  @Override
  public List<Hint> hints(List<Hit> hits) {
    context.profile().enter(Stage.HIGHLIGHT);
    List<Hint> hints =
        new HintReader(view, request, matches.queryTerms(), buffers.batch, context).read(hits);
    context.profile().enter(Stage.WRITE);
    return hints;
  }

  private HitWriter writerOf(List<Hit> hits) {
    context.profile().enter(Stage.WRITE);
    context.profile().add(Count.HITS, hits.size());
    for (Hit hit : hits) {
      buffers.hitWriter.add(hit.live(), hit.doc());
    }
    return buffers.hitWriter;
  }

  private MatchTiers matchesOf(FacetGroup group) {
    return group.query().equals(request.query) ? matches : matches.under(group.query());
  }
}

package tessera.index.search.gather;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.SearchContext;
import tessera.index.memory.HeapBudget;
import tessera.index.search.facet.FacetCounts;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.facet.FacetPart;
import tessera.index.search.facet.FacetSample;
import tessera.index.search.facet.ValueLimit;
import tessera.index.search.facet.ValuePages;
import tessera.index.search.result.IndexSearch;

/** A partition's side of {@link CountGather} and {@link PiecewiseCount}. */
record PartitionCounts(
    IndexSearch search,
    List<FacetGroup> groups,
    Share share,
    HeapBudget budget,
    SearchContext context) {
  private static final ValueLimit ALL_VALUES = new ValueLimit(1, Integer.MAX_VALUE);

  void write(int group, FacetPart.Ask ask, MessageWriter out) {
    writeUnlessTooWide(groups.get(group), ask, out);
  }

  void write(CountPiece piece, MessageWriter out) {
    FacetGroup group = groups.get(piece.group());
    switch (piece) {
      case CountPiece.Facets run ->
          writeUnlessTooWide(runOf(group, run.from(), run.to()), run.ask(), out);
      case CountPiece.Probes probes -> FacetCodec.write(search.probe(group, probes.places()), out);
      case CountPiece.Page page ->
          writePage(runOf(group, page.facet(), page.facet() + 1), page, out);
    }
  }

  private void writeUnlessTooWide(FacetGroup group, FacetPart.Ask ask, MessageWriter out) {
    int start = out.out().length();
    FacetPart part = search.part(group, ask).orElse(null);
    out.optional(part, own -> FacetCodec.write(own, out));
    boolean isDivisible =
        part != null
            && !group.facets().isEmpty()
            && part.counted().matchCount() + part.sample().size() > 0;
    if (isDivisible && out.out().length() > maxBytes()) {
      out.out().setLength(start);
      out.flag(false);
    }
  }

  private void writePage(FacetGroup one, CountPiece.Page page, MessageWriter out) {
    FacetPart.Ask ask = new FacetPart.Ask(page.matchCount(), page.matchCount(), ALL_VALUES);
    FacetCounts all = search.part(one, ask).orElseThrow().counted();
    MalformedMessageException.unless(!all.facets().isEmpty(), "asks for a page of no matches");
    BytesRef end = ValuePages.end(all.facets().getFirst(), page.start(), maxBytes(), context);
    FacetCounts own = ValuePages.page(one.facets().getFirst(), all, page.start(), end, budget);
    FacetCodec.write(new FacetPart(own, FacetSample.NONE, false), out);
    out.optional(end, out::bytes);
  }

  /** The gatherer holds the counts of all partitions at once. */
  private long maxBytes() {
    return budget.facetBytes() / share.partitions();
  }

  private static FacetGroup runOf(FacetGroup group, int from, int to) {
    return new FacetGroup(group.query(), group.facets().subList(from, to));
  }
}

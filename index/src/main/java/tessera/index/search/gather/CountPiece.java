package tessera.index.search.gather;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.search.facet.CutSearch;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.facet.FacetPart;

/** One ask of a {@link PiecewiseCount}. */
sealed interface CountPiece {
  /** The place of its {@link FacetGroup}. */
  int group();

  /** The counts of a run of the group's facets, unless they are too wide. */
  record Facets(int group, int from, int to, FacetPart.Ask ask) implements CountPiece {}

  /** The rank and id of the matches at some places, in rising order. */
  record Probes(int group, List<Long> places) implements CountPiece {}

  /** As many of one facet's values as fit, from one on, counted over the first so many matches. */
  record Page(int group, int facet, long matchCount, BytesRef start) implements CountPiece {}

  default void write(MessageWriter out) {
    out.count(group());
    switch (this) {
      case Facets run -> FacetCodec.write(run.ask, out.count(0).count(run.to).count(run.from));
      case Probes probes -> out.count(1).list(probes.places, out::count);
      case Page page -> out.count(2).count(page.facet).count(page.matchCount).bytes(page.start);
    }
  }

  static CountPiece read(MessageReader in, List<FacetGroup> groups) {
    int group = in.smallCount(groups.size() - 1);
    int facetCount = groups.get(group).facets().size();
    return switch (in.smallCount(2)) {
      case 0 -> {
        int to = in.smallCount(facetCount);
        yield new Facets(group, in.smallCount(to), to, FacetCodec.readAsk(in));
      }
      case 1 -> {
        List<Long> places = in.list(() -> in.count(FacetCodec.MAX_COUNT));
        MalformedMessageException.unless(
            places.size() <= CutSearch.MAX_PROBES
                && places.equals(places.stream().sorted().distinct().toList()),
            "has probes out of order");
        yield new Probes(group, places);
      }
      default ->
          new Page(
              group, in.smallCount(facetCount - 1), in.count(FacetCodec.MAX_COUNT), in.bytes());
    };
  }
}

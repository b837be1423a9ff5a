package tessera.index.search.gather;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.memory.HeapBudget;
import tessera.index.search.facet.CutSearch;
import tessera.index.search.facet.FacetCounts;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.facet.FacetMerge;
import tessera.index.search.facet.FacetPart;
import tessera.index.search.facet.FacetResult;
import tessera.index.search.facet.FacetSample;
import tessera.index.search.facet.ValueLimit;
import tessera.index.search.facet.ValuePages;
import tessera.index.search.request.Facet;
import tessera.index.search.request.SearchRequest;

/**
 * Gathers a group's counts that are too wide for one round. It finds the cut first, and then sums a
 * few facets at a time, or one facet a page of values at a time. It keeps no reply past its round.
 */
final class PiecewiseCount {
  private static final HeapBudget BUDGET = HeapBudget.OF_THIS_JVM;

  /** One round. */
  private interface Step {
    @Nullable CountPiece askOf(int partition);

    void read(int partition, MessageReader reply);

    /** Null once all is counted. */
    @Nullable Step next(SearchContext context);
  }

  private final int group;
  private final List<Facet> facets;
  private final SearchRequest request;
  private final int partitions;
  private final ValueLimit firstLimit;
  private final List<FacetResult> results = new ArrayList<>();
  private long total;
  private @Nullable Step step;

  PiecewiseCount(int group, SearchRequest request, int partitions) {
    this.group = group;
    this.facets = FacetGroup.allOf(request).get(group).facets();
    this.request = request;
    this.partitions = partitions;
    this.firstLimit = CountGather.firstLimit(request);
    step = new Totals();
  }

  @Nullable CountPiece askOf(int partition) {
    return Objects.requireNonNull(step).askOf(partition);
  }

  void readReply(int partition, MessageReader reply) {
    Objects.requireNonNull(step).read(partition, reply);
  }

  /** Ends a round, and gives the counts if it was the last. */
  @Nullable FacetCounts merge(SearchContext context) {
    step = Objects.requireNonNull(step).next(context);
    return step == null ? new FacetCounts(results, total) : null;
  }

  private @Nullable Step nextFacets(CutSearch cut, int atMost) {
    int width = Math.min(atMost, facets.size() - results.size());
    return width == 0 ? null : new Run(cut, width, firstLimit);
  }

  /** Each partition has counted exactly its share, so there is nothing to cut. */
  private FacetMerge sum(List<FacetCounts> counts, List<Facet> of, SearchContext context) {
    List<FacetPart> parts =
        counts.stream().map(own -> new FacetPart(own, FacetSample.NONE, false)).toList();
    return new FacetMerge(parts, of, request, BUDGET, context);
  }

  private static FacetCounts requireShare(FacetPart part, long share) {
    MalformedMessageException.unless(
        part.counted().matchCount() == share && !part.counted().facets().isEmpty(),
        "counts other matches than were asked for");
    return part.counted();
  }

  private final class Totals implements Step {
    private final long bound = Math.min(request.countUpTo, FacetCodec.MAX_COUNT);
    private final long[] totals = new long[partitions];

    @Override
    public CountPiece askOf(int partition) {
      return new CountPiece.Facets(group, 0, 0, new FacetPart.Ask(bound, bound, firstLimit));
    }

    @Override
    public void read(int partition, MessageReader reply) {
      MalformedMessageException.unless(reply.flag(), "has no total");
      FacetPart part = FacetCodec.read(reply, List.of());
      totals[partition] = part.counted().matchCount();
      total += part.leastTotal();
    }

    @Override
    public @Nullable Step next(SearchContext context) {
      return new Probing(new CutSearch(totals, bound)).next(context);
    }
  }

  private final class Probing implements Step {
    private final CutSearch cut;

    Probing(CutSearch cut) {
      this.cut = cut;
    }

    @Override
    public @Nullable CountPiece askOf(int partition) {
      List<Long> places = cut.places(partition);
      return places.isEmpty() ? null : new CountPiece.Probes(group, places);
    }

    @Override
    public void read(int partition, MessageReader reply) {
      MalformedMessageException.unless(
          cut.add(partition, FacetCodec.readSample(reply, List.of())),
          "has other matches than were probed");
    }

    @Override
    public @Nullable Step next(SearchContext context) {
      cut.narrow();
      return cut.isDone() ? nextFacets(cut, facets.size()) : this;
    }
  }

  /** Of the next few facets. */
  private final class Run implements Step {
    private final CutSearch cut;
    private final int from = results.size();
    private final int width;
    private final ValueLimit limit;
    private final List<FacetCounts> counts = new ArrayList<>();
    private boolean isTooWide;

    Run(CutSearch cut, int width, ValueLimit limit) {
      this.cut = cut;
      this.width = width;
      this.limit = limit;
    }

    @Override
    public @Nullable CountPiece askOf(int partition) {
      long share = cut.shareOf(partition);
      FacetPart.Ask ask = new FacetPart.Ask(share, share, limit);
      return share == 0 ? null : new CountPiece.Facets(group, from, from + width, ask);
    }

    @Override
    public void read(int partition, MessageReader reply) {
      if (reply.flag()) {
        counts.add(requireShare(FacetCodec.read(reply, own()), cut.shareOf(partition)));
      } else {
        isTooWide = true;
      }
    }

    @Override
    public @Nullable Step next(SearchContext context) {
      if (isTooWide) {
        return width > 1 ? nextFacets(cut, width / 2) : new Page(cut, new BytesRef(), null);
      }
      FacetMerge merge = sum(counts, own(), context);
      if (!merge.shortfalls().isEmpty()) {
        ValueLimit wider = CountGather.wider(limit);
        MalformedMessageException.unless(!wider.equals(limit), "has less than was asked for");
        return new Run(cut, width, wider);
      }
      for (FacetResult result : merge.counts().facets()) {
        results.add(ValuePages.join(facets.get(results.size()), null, result, BUDGET));
      }
      return nextFacets(cut, 2 * width);
    }

    private List<Facet> own() {
      return facets.subList(from, from + width);
    }
  }

  /** Of the next facet's values. It ends where the shortest of the partitions' pages does. */
  private final class Page implements Step {
    private final CutSearch cut;
    private final Facet facet = facets.get(results.size());
    private final BytesRef start;
    private final @Nullable FacetResult before;
    private final List<FacetCounts> counts = new ArrayList<>();
    private @Nullable BytesRef end;

    Page(CutSearch cut, BytesRef start, @Nullable FacetResult before) {
      this.cut = cut;
      this.start = start;
      this.before = before;
    }

    @Override
    public @Nullable CountPiece askOf(int partition) {
      long share = cut.shareOf(partition);
      return share == 0 ? null : new CountPiece.Page(group, results.size(), share, start);
    }

    @Override
    public void read(int partition, MessageReader reply) {
      counts.add(requireShare(FacetCodec.read(reply, List.of(facet)), cut.shareOf(partition)));
      BytesRef own = reply.optional(reply::bytes);
      if (own != null && (end == null || own.compareTo(end) < 0)) {
        MalformedMessageException.unless(own.compareTo(start) > 0, "has an empty page");
        end = BytesRef.deepCopyOf(own);
      }
    }

    @Override
    public @Nullable Step next(SearchContext context) {
      counts.replaceAll(own -> ValuePages.page(facet, own, start, end, BUDGET));
      FacetMerge merge = sum(counts, List.of(facet), context);
      MalformedMessageException.unless(merge.shortfalls().isEmpty(), "leaves values out");
      FacetResult joined =
          ValuePages.join(facet, before, merge.counts().facets().getFirst(), BUDGET);
      if (end != null) {
        return new Page(cut, end, joined);
      }
      results.add(joined);
      return nextFacets(cut, 1);
    }
  }
}

package tessera.index.search.gather;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.memory.HeapBudget;
import tessera.index.search.facet.FacetCounts;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.facet.FacetMerge;
import tessera.index.search.facet.FacetPart;
import tessera.index.search.facet.ValueLimit;
import tessera.index.search.request.SearchRequest;

/** Gathers the total and the facets of one {@link FacetGroup}. */
final class CountGather {
  /** A partition that falls short is asked for so many times as much. */
  private static final int GROWTH = 16;

  /** A partition lists its commonest values: so many for each that is wanted, and then so many. */
  private static final int LISTED_PER_VALUE = 4;

  private static final int SPARE_VALUES = 24;

  /** It lists all of them if they are at most so many times that. */
  private static final int ALL_VALUES_RATIO = 8;

  /** Choosing more would take a partition longer than listing all. */
  private static final int MAX_CHOSEN = 4_096;

  private final FacetGroup group;
  private final SearchRequest request;
  private final long bound;

  // By partition: what it was last asked for, and what it gave, unless that was too wide.
  private final FacetPart.Ask[] asks;
  private final @Nullable FacetPart[] parts;

  private final BitSet toAsk = new BitSet();
  private boolean isTooWide;
  private @Nullable FacetCounts counts;

  CountGather(FacetGroup group, SearchRequest request, Share share) {
    this.group = group;
    this.request = request;
    bound = Math.min(request.countUpTo, FacetCodec.MAX_COUNT);
    asks = new FacetPart.Ask[share.partitions()];
    parts = new FacetPart[share.partitions()];
    ValueLimit values = firstLimit(request);
    Arrays.fill(asks, new FacetPart.Ask(share.atLeast(bound), share.atMost(bound), values));
  }

  FacetPart.Ask askOf(int partition) {
    return asks[partition];
  }

  void readReply(int partition, MessageReader reply) {
    parts[partition] = reply.flag() ? FacetCodec.read(reply, group.facets()) : null;
  }

  /** Puts the parts together, or else widens the asks of those that fall short. */
  void merge(SearchContext context) {
    toAsk.clear();
    isTooWide = Arrays.asList(parts).contains(null);
    if (counts != null || isTooWide) {
      return;
    }
    FacetMerge merge =
        new FacetMerge(List.of(parts), group.facets(), request, HeapBudget.OF_THIS_JVM, context);
    merge.shortfalls().forEach(this::widen);
    counts = toAsk.isEmpty() ? merge.counts() : null;
  }

  boolean mustAsk(int partition) {
    return toAsk.get(partition);
  }

  /** Whether a {@link PiecewiseCount} must take its place. */
  boolean isTooWide() {
    return isTooWide;
  }

  FacetCounts counts() {
    return Objects.requireNonNull(counts);
  }

  private void widen(int partition, FacetMerge.Shortfall shortfall) {
    FacetPart.Ask last = asks[partition];
    long step = GROWTH * (last.most() - last.sure() + GROWTH);
    asks[partition] =
        switch (shortfall) {
          case COUNTED_TOO_MANY -> {
            long counted =
                Math.min(
                    last.sure(), Objects.requireNonNull(parts[partition]).counted().matchCount());
            yield new FacetPart.Ask(Math.max(0, counted - step), last.most(), last.values());
          }
          case COVERED_TOO_FEW ->
              new FacetPart.Ask(last.sure(), Math.min(bound, last.most() + step), last.values());
          case LISTED_TOO_FEW -> new FacetPart.Ask(last.sure(), last.most(), wider(last.values()));
        };
    MalformedMessageException.unless(!asks[partition].equals(last), "has less than was asked for");
    toAsk.set(partition);
  }

  static ValueLimit firstLimit(SearchRequest request) {
    return listing(LISTED_PER_VALUE * request.facetLimit + SPARE_VALUES);
  }

  static ValueLimit wider(ValueLimit last) {
    return listing(GROWTH * last.best());
  }

  private static ValueLimit listing(int best) {
    return best > MAX_CHOSEN
        ? new ValueLimit(MAX_CHOSEN, Integer.MAX_VALUE)
        : new ValueLimit(best, ALL_VALUES_RATIO * best);
  }
}

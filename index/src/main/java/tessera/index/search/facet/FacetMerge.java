package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.memory.HeapBudget;
import tessera.index.search.request.Facet;
import tessera.index.search.request.SearchRequest;

/**
 * Puts the partitions' {@link FacetPart}s together, or says which of them do not suffice for that.
 */
public final class FacetMerge {
  /** How a part falls short. */
  public enum Shortfall {
    /** It may have counted matches that lie past the cut. */
    COUNTED_TOO_MANY,
    /** Its further matches may lie before the cut. */
    COVERED_TOO_FEW,
    /** A value that it did not list may be among the commonest. */
    LISTED_TOO_FEW
  }

  private record Row(int part, int index, BytesRef id) {}

  private final List<FacetPart> parts;
  private final Map<Integer, Shortfall> shortfalls = new TreeMap<>();
  private final List<FacetResult> results = new ArrayList<>();

  /** For each part, the matches of its sample that lie before the cut. */
  private final List<BitSet> taken = new ArrayList<>();

  private long total;

  public FacetMerge(
      List<FacetPart> parts,
      List<Facet> facets,
      SearchRequest request,
      HeapBudget budget,
      SearchContext context) {
    this.parts = parts;
    parts.forEach(part -> total += part.leastTotal());
    if (!facets.isEmpty() || total <= request.countUpTo) {
      cut(request.countUpTo);
    }
    for (int i = 0; i < facets.size() && shortfalls.isEmpty(); i++) {
      Facet facet = facets.get(i);
      if (facet.buckets() > 0) {
        results.add(sumHistograms(i));
      } else if (facet.isDerived()) {
        results.add(joinPairs(i, new GroupedValues(facet, budget)));
      } else if (facet.ranges().isEmpty()) {
        results.add(sumValues(i, new ValueSums(facet, budget), facet.limit(), context));
      } else {
        results.add(sumRanges(i, facet.ranges().size()));
      }
    }
  }

  /** By partition. */
  public Map<Integer, Shortfall> shortfalls() {
    return shortfalls;
  }

  /** As {@link FacetCollector#count} gives them, if nothing falls short. */
  public FacetCounts counts() {
    return new FacetCounts(results, total);
  }

  private void cut(long bound) {
    long wanted = bound;
    for (FacetPart part : parts) {
      wanted -= part.counted().matchCount();
      taken.add(new BitSet(part.sample().size()));
    }
    takeFirst(wanted);
    for (int i = 0; i < parts.size(); i++) {
      FacetPart part = parts.get(i);
      long counted = part.counted().matchCount();
      int own = taken.get(i).cardinality();
      boolean fillsTheBound = counted + own >= bound && total > bound;
      if (total > bound && counted > 0 && own == 0) {
        shortfalls.put(i, Shortfall.COUNTED_TOO_MANY);
      } else if (part.hasMore() && own == part.sample().size() && !fillsTheBound) {
        shortfalls.put(i, Shortfall.COVERED_TOO_FEW);
      }
    }
  }

  /** Of all the samples, in rank order. Ids are compared only at the last rank. */
  private void takeFirst(long wanted) {
    long[] ranks = new long[parts.stream().mapToInt(part -> part.sample().size()).sum()];
    if (wanted <= 0 || wanted >= ranks.length) {
      for (int part = 0; part < parts.size() && wanted > 0; part++) {
        taken.get(part).set(0, parts.get(part).sample().size());
      }
      return;
    }
    for (int part = 0, at = 0; part < parts.size(); at += parts.get(part++).sample().size()) {
      long[] own = parts.get(part).sample().ranks();
      System.arraycopy(own, 0, ranks, at, own.length);
    }
    Arrays.sort(ranks);
    int left = (int) wanted;
    long last = ranks[ranks.length - left];
    List<Row> ties = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      FacetSample sample = parts.get(part).sample();
      for (int i = 0; i < sample.size(); i++) {
        if (sample.ranks()[i] > last) {
          taken.get(part).set(i);
          left--;
        } else if (sample.ranks()[i] == last) {
          ties.add(new Row(part, i, sample.ids().get(i)));
        }
      }
    }
    ties.sort(Comparator.comparing(Row::id));
    ties.subList(0, left).forEach(row -> taken.get(row.part).set(row.index));
  }

  private FacetResult sumRanges(int facet, int rangeCount) {
    long[] sums = new long[rangeCount];
    for (int part = 0; part < parts.size(); part++) {
      if (counted(part, facet) instanceof FacetResult.Ranges(long[] counts)) {
        Arrays.setAll(sums, range -> sums[range] + counts[range]);
      }
      if (!taken.get(part).isEmpty()) {
        int[] counts = countTaken(part, facet, rangeCount);
        Arrays.setAll(sums, range -> sums[range] + counts[range]);
      }
    }
    return new FacetResult.Ranges(sums);
  }

  private FacetResult sumValues(int facet, ValueSums sums, int limit, SearchContext context) {
    List<Integer> incomplete = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      context.check();
      if (counted(part, facet) instanceof FacetResult.Values listed) {
        sums.add(listed);
        if (listed.unlisted() > 0) {
          incomplete.add(part);
        }
      }
      if (!taken.get(part).isEmpty()) {
        List<BytesRef> values = parts.get(part).sample().columns().get(facet).values();
        sums.add(values, countTaken(part, facet, values.size()));
      }
    }
    Optional<List<Bucket>> commonest = sums.commonest(limit);
    if (commonest.isEmpty()) {
      incomplete.forEach(part -> shortfalls.put(part, Shortfall.LISTED_TOO_FEW));
    }
    return new FacetResult.Values(commonest.orElse(List.of()), 0);
  }

  private FacetResult sumHistograms(int facet) {
    Histogram sum = new Histogram();
    for (int part = 0; part < parts.size(); part++) {
      if (counted(part, facet) instanceof Histogram own) {
        sum.add(own);
      }
      forEachTaken(
          part,
          facet,
          (value, count) ->
              sum.add(NumericUtils.sortableBytesToLong(value.bytes, value.offset), count));
    }
    return sum;
  }

  private FacetResult joinPairs(int facet, GroupedValues all) {
    for (int part = 0; part < parts.size(); part++) {
      if (counted(part, facet) instanceof GroupedValues own) {
        own.pairs().forEach(all::add);
      }
      forEachTaken(part, facet, (pair, _) -> all.add(pair));
    }
    return all;
  }

  /** Gives each value of a part's sample that occurs before the cut, and how often. */
  private void forEachTaken(int part, int facet, ObjIntConsumer<BytesRef> taker) {
    if (taken.get(part).isEmpty()) {
      return;
    }
    List<BytesRef> values = parts.get(part).sample().columns().get(facet).values();
    int[] counts = countTaken(part, facet, values.size());
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] > 0) {
        taker.accept(values.get(i), counts[i]);
      }
    }
  }

  private @Nullable FacetResult counted(int part, int facet) {
    List<FacetResult> all = parts.get(part).counted().facets();
    return all.isEmpty() ? null : all.get(facet);
  }

  private int[] countTaken(int part, int facet, int slotCount) {
    FacetSample.Column column = parts.get(part).sample().columns().get(facet);
    BitSet before = taken.get(part);
    int[] counts = new int[slotCount];
    for (int match = 0, at = 0; match < column.lengths().length; match++) {
      int weight = before.get(match) ? 1 : 0;
      for (int end = at + column.lengths()[match]; at < end; at++) {
        counts[column.slots()[at]] += weight;
      }
    }
    return counts;
  }
}

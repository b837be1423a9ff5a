package tessera.index.search.facet;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.columns.KeywordColumn;
import tessera.index.search.request.Facet;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.OrdinalRange;
import tessera.index.segment.Segment;

/**
 * Makes the {@link SlotCounts} of a segment that has many matches. Counting by the segment's own
 * ordinals spares each match the way through an {@link OrdinalMap}. One thread reuses it.
 */
final class SegmentCounter {
  private final long[] values;
  private final IntsRefBuilder ordinals = new IntsRefBuilder();

  private List<Facet> facets = List.of();

  /** The first slot of each facet, and the end of the last. */
  private int[] bases = {};

  private int[] bySlot = {};
  private int matchCount;

  /** Takes room for a batch's values. */
  SegmentCounter(long[] values) {
    this.values = values;
  }

  static long slotCount(List<Facet> facets, Segment segment) {
    long count = 0;
    for (Facet facet : facets) {
      count += slotCount(facet, segment);
    }
    return count;
  }

  static int slotCount(Facet facet, Segment segment) {
    return facet.ranges().isEmpty()
        ? OrdinalRange.of(segment, facet.field()).size()
        : facet.ranges().size();
  }

  void start(List<Facet> counted, Segment segment) {
    facets = counted;
    bases = ArrayUtil.growNoCopy(bases, facets.size() + 1);
    for (int i = 0; i < facets.size(); i++) {
      bases[i + 1] = bases[i] + slotCount(facets.get(i), segment);
    }
    bySlot = ArrayUtil.growNoCopy(bySlot, bases[facets.size()]);
    Arrays.fill(bySlot, 0, bases[facets.size()], 0);
    matchCount = 0;
  }

  void add(SlotCounts earlier) {
    earlier.addTo(bySlot);
    matchCount += earlier.matchCount;
  }

  /** Counts docs as a snapshot sees them. A weight of -1 takes them back. */
  void add(LiveSegment live, int[] docs, int count, int weight) {
    matchCount += weight * count;
    for (int i = 0; i < facets.size() && count > 0; i++) {
      Facet facet = facets.get(i);
      if (facet.ranges().isEmpty()) {
        KeywordColumn column = live.segment().keywords(facet.field());
        column.locate(docs, 0, count, values);
        ordinals.clear();
        OrdinalRange range = OrdinalRange.of(live.segment(), facet.field());
        range.read(column, values, 0, count, ordinals);
        add(ordinals.ints(), ordinals.length(), bases[i] - range.first(), weight);
      } else {
        RangeCounts.add(facet, live, docs, count, weight, values, bySlot, bases[i]);
      }
    }
  }

  SlotCounts finish() {
    return new SlotCounts(matchCount, bySlot, bases[facets.size()]);
  }

  private void add(int[] found, int count, int base, int weight) {
    int[] counts = bySlot;
    for (int i = 0; i < count; i++) {
      counts[base + found[i]] += weight;
    }
  }
}

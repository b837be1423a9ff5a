package tessera.index.search.facet;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.search.request.Facet;
import tessera.index.segment.OrdinalRange;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;

/**
 * Watches which facets are counted in one segment, and gives it {@link FacetRows} once those would
 * have paid for themselves. Memory is given back only with the segment, so it chooses just once.
 */
final class RowDemand {
  private static final SegmentCache.Key<RowDemand> KEY = new SegmentCache.Key<>();

  /** Fewer searches are a poor guide to which fields are asked for. */
  private static final int MIN_SEARCHES = 128;

  /** Writing so many rows costs about what reading one doc through the columns does. */
  private static final int ROWS_PER_DOC = 4;

  /** A field that fewer than one in so many searches ask for gets no cell. */
  private static final int MIN_SHARE = 32;

  /** So rows cost at most 24 bytes a listing. */
  private static final int MAX_FIELDS = 8;

  /** A field with more values would fill the {@link ValueTable} with ones that nobody asks for. */
  private static final int MAX_VALUES = 1 << 18;

  /** Requests may name any number of attributes. */
  private static final int MAX_WATCHED = 256;

  private final ReentrantLock lock = new ReentrantLock();
  private final Map<Field, Long> timesAsked = new LinkedHashMap<>();

  private long searches;
  private long docsCounted;

  private volatile boolean hasChosen;
  private volatile @Nullable FacetRows rows;

  /** Hears that some facets are counted over so many docs. Returns the segment's rows, if any. */
  static @Nullable FacetRows rowsOf(Segment segment, List<Facet> facets, int docCount) {
    if (!segment.bytes().isLasting()) {
      return null;
    }
    RowDemand demand = segment.cache().get(KEY, RowDemand::new);
    if (!demand.hasChosen && demand.lock.tryLock()) {
      try {
        demand.note(segment, facets, docCount);
      } finally {
        demand.lock.unlock();
      }
    }
    return demand.rows;
  }

  private void note(Segment segment, List<Facet> facets, int docCount) {
    for (Facet facet : facets) {
      if (facet.ranges().isEmpty()
          && (timesAsked.size() < MAX_WATCHED || timesAsked.containsKey(facet.field()))) {
        timesAsked.merge(facet.field(), 1L, Long::sum);
      }
    }
    searches++;
    docsCounted += (long) docCount * segment.cache().searchWeight();
    if (!hasChosen && searches >= MIN_SEARCHES && docsCounted * ROWS_PER_DOC >= segment.size()) {
      hasChosen = true;
      List<Field> fields = mostAsked(segment);
      rows = fields.isEmpty() ? null : FacetRows.allocate(segment, fields);
    }
  }

  private List<Field> mostAsked(Segment segment) {
    return timesAsked.entrySet().stream()
        .filter(asked -> asked.getValue() * MIN_SHARE >= searches)
        .sorted(Map.Entry.<Field, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .filter(field -> OrdinalRange.of(segment, field).size() <= MAX_VALUES)
        .limit(MAX_FIELDS)
        .toList();
  }
}

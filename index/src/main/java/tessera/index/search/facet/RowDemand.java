package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.search.request.Facet;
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

  /** A field that fewer than one in so many searches ask for gets no cells. */
  private static final int MIN_SHARE = 32;

  private static final class Asked {
    final Field field;
    long times;

    Asked(Field field) {
      this.field = field;
    }
  }

  private final ReentrantLock lock = new ReentrantLock();

  /** By a field's ordinal. */
  private @Nullable Asked[] asked = {};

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
      if (facet.field().type() == FieldType.KEYWORD) {
        askedOf(facet.field()).times++;
      }
    }
    searches++;
    docsCounted += docCount;
    if (!hasChosen && searches >= MIN_SEARCHES && docsCounted * ROWS_PER_DOC >= segment.size()) {
      hasChosen = true;
      RowLayout layout = new RowLayout(segment, mostAsked());
      rows = layout.fields().isEmpty() ? null : FacetRows.allocate(segment, layout);
    }
  }

  private Asked askedOf(Field field) {
    if (asked.length <= field.ordinal()) {
      asked = Arrays.copyOf(asked, field.ordinal() + 1);
    }
    Asked own = asked[field.ordinal()];
    if (own == null) {
      own = new Asked(field);
      asked[field.ordinal()] = own;
    }
    return own;
  }

  private List<Field> mostAsked() {
    List<Asked> often = new ArrayList<>();
    for (Asked one : asked) {
      if (one != null && one.times * MIN_SHARE >= searches) {
        often.add(one);
      }
    }
    often.sort(Comparator.comparingLong(one -> -one.times));
    return often.stream().map(one -> one.field).toList();
  }
}

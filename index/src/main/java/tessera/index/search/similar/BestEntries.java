package tessera.index.search.similar;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.PrefetchBatch;
import tessera.index.schema.Field;
import tessera.index.search.collect.Ranked;
import tessera.index.segment.Segment;
import tessera.index.vector.QueryVector;

/**
 * So many entries of one index with the highest estimates, and under {@code distinct} the {@link
 * BestGroups} too. Ties are in rank order.
 */
final class BestEntries {
  record Listing(Segment segment, int doc) implements Ranked {
    @Override
    public long rank() {
      return segment.rank(doc);
    }

    @Override
    public BytesRef id() {
      BytesRefBuilder id = new BytesRefBuilder();
      segment.id(doc, id);
      return id.get();
    }
  }

  /** What is fetched for so many stays in the processor's first cache. */
  private static final int GROUP = 32;

  private final List<Segment> segments;
  private final @Nullable BestGroups groups;

  // A heap with the worst on top. A place is a segment's index and a doc.
  private long[] estimates;
  private long[] places;
  private int size;

  /** Nothing lower can be among them. */
  private long floor = Long.MIN_VALUE;

  BestEntries(List<Segment> segments, int most, @Nullable BestGroups groups) {
    this.groups = groups;
    this.segments = segments;
    estimates = new long[most];
    places = new long[most];
  }

  boolean mayTake(long estimate) {
    return estimate >= floor || (groups != null && groups.mayTake(estimate));
  }

  void offer(long estimate, int segment, int doc) {
    if (estimate >= floor) {
      insert(estimate, placeOf(segment, doc));
    }
    if (groups != null && groups.mayTake(estimate)) {
      groups.offer(estimate, segment, doc);
    }
  }

  /** In no order. Call it last. */
  List<Neighbour> measured(Field field, QueryVector query) {
    if (groups != null && size == estimates.length) {
      groups.entries().forEach(this::appendIfLeftOut);
    }
    List<Neighbour> all = new ArrayList<>(size);
    PrefetchBatch prefetch = new PrefetchBatch();
    for (int i = 0; i < size; i++) {
      if (i % GROUP == 0) {
        fetch(field, i, Math.min(size, i + GROUP), prefetch);
      }
      Segment segment = segmentOf(places[i]);
      int doc = (int) places[i];
      int cosine = segment.vectors(field).cosine(query, doc);
      BytesRef group =
          groups == null ? null : groups.groupOf((int) (places[i] >>> Integer.SIZE), doc);
      all.add(new Neighbour(estimates[i], cosine, new Listing(segment, doc), group));
    }
    return all;
  }

  private void appendIfLeftOut(BestGroups.Entry entry) {
    long place = placeOf(entry.segment(), entry.doc());
    if (isWorse(entry.estimate(), place, 0)) {
      estimates = ArrayUtil.grow(estimates, size + 1);
      places = ArrayUtil.grow(places, size + 1);
      set(size++, entry.estimate(), place);
    }
  }

  private static long placeOf(int segment, int doc) {
    return ((long) segment << Integer.SIZE) | doc;
  }

  private void fetch(Field field, int from, int to, PrefetchBatch prefetch) {
    for (int i = from; i < to; i++) {
      segmentOf(places[i]).vectors(field).addStart((int) places[i], prefetch);
    }
    prefetch.fetch();
    for (int i = from; i < to; i++) {
      segmentOf(places[i]).vectors(field).addCode((int) places[i], prefetch);
    }
    prefetch.fetch();
  }

  private void insert(long estimate, long place) {
    int at = 0;
    if (size < estimates.length) {
      for (at = size++; at > 0 && isWorse(estimate, place, (at - 1) / 2); at = (at - 1) / 2) {
        set(at, estimates[(at - 1) / 2], places[(at - 1) / 2]);
      }
    } else if (isWorse(estimate, place, 0)) {
      return;
    } else {
      for (int child = 1; child < size; at = child, child = 2 * at + 1) {
        child +=
            child + 1 < size && isWorse(estimates[child + 1], places[child + 1], child) ? 1 : 0;
        if (isWorse(estimate, place, child)) {
          break;
        }
        set(at, estimates[child], places[child]);
      }
    }
    set(at, estimate, place);
    floor = size < estimates.length ? floor : estimates[0];
  }

  private void set(int at, long estimate, long place) {
    estimates[at] = estimate;
    places[at] = place;
  }

  private boolean isWorse(long estimate, long place, int than) {
    if (estimate != estimates[than]) {
      return estimate < estimates[than];
    }
    long other = places[than];
    return Segment.compareRankOrder(segmentOf(place), (int) place, segmentOf(other), (int) other)
        > 0;
  }

  private Segment segmentOf(long place) {
    return segments.get((int) (place >>> Integer.SIZE));
  }
}

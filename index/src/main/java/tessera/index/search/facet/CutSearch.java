package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.lucene.util.BytesRef;

/**
 * Finds how many of the catalogue's first matches each partition has, however unevenly they lie.
 * Each round probes a few places in every partition's doubtful range. The order of those matches
 * leaves about an eighth of the doubt.
 */
public final class CutSearch {
  public static final int MAX_PROBES = 16;

  private record Probe(int partition, long place, long rank, BytesRef id) {}

  private static final Comparator<Probe> RANK_ORDER =
      Comparator.comparingLong(Probe::rank).reversed().thenComparing(Probe::id);

  private final long wanted;
  private final List<Probe> probes = new ArrayList<>();

  // By partition, the bounds on its share.
  private final long[] least;
  private final long[] most;

  /** Takes the number of each partition's matches, which need not be exact past the bound. */
  public CutSearch(long[] totals, long bound) {
    wanted = bound;
    most = totals.clone();
    least = Arrays.stream(totals).sum() <= bound ? totals.clone() : new long[totals.length];
  }

  public boolean isDone() {
    return Arrays.equals(least, most);
  }

  /** Once it is done. */
  public long shareOf(int partition) {
    return least[partition];
  }

  /** The places to probe next, in rising order. A partition's first match is at 0. */
  public List<Long> places(int partition) {
    long doubt = most[partition] - least[partition];
    long count = Math.min(doubt, MAX_PROBES);
    return LongStream.rangeClosed(1, count)
        .mapToObj(i -> least[partition] + i * doubt / (count + 1))
        .toList();
  }

  /** Takes the matches at those places, and says whether they could be. */
  public boolean add(int partition, FacetSample found) {
    List<Long> places = places(partition);
    if (found.size() != places.size()) {
      return false;
    }
    for (int i = 0; i < found.size(); i++) {
      Probe probe = new Probe(partition, places.get(i), found.ranks()[i], found.ids().get(i));
      if (i > 0 && RANK_ORDER.compare(probes.getLast(), probe) >= 0) {
        return false;
      }
      probes.add(probe);
    }
    return true;
  }

  /** Ends a round. */
  public void narrow() {
    probes.sort(RANK_ORDER);
    long[] ifTaken = least.clone();
    long[] ifLeft = most.clone();
    // A cut that took a probe would take all the earlier ones too.
    long sum = Arrays.stream(ifTaken).sum();
    for (Probe probe : probes) {
      sum += probe.place + 1 - ifTaken[probe.partition];
      ifTaken[probe.partition] = probe.place + 1;
      if (sum > wanted) {
        most[probe.partition] = Math.min(most[probe.partition], probe.place);
      }
    }
    sum = Arrays.stream(ifLeft).sum();
    for (Probe probe : probes.reversed()) {
      sum -= ifLeft[probe.partition] - probe.place;
      ifLeft[probe.partition] = probe.place;
      if (sum < wanted) {
        least[probe.partition] = Math.max(least[probe.partition], probe.place + 1);
      }
    }
    probes.clear();
  }
}

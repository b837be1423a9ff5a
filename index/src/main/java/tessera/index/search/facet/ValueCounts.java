package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.search.request.Facet;

/**
 * A counter for each id of a {@link ValueTable}, which the facets of one pass share. Each facet has
 * a list of the ids that it has met, so that choosing among them and clearing them cost nothing for
 * the others. One thread reuses it.
 */
final class ValueCounts {
  private final TopValues topValues = new TopValues();
  private int[] counts = {};

  /** By the number of a set. All are 0 between calls. */
  private int[] setCounts = {};

  /** For each id just added, its count before. */
  private int[] before = {};

  /** Counts each id once. */
  void add(IntsRefBuilder ids, ValueTable table, IntsRefBuilder met) {
    makeRoom(ids.length(), table, met);
    int[] each = ids.ints();
    for (int i = 0, count = ids.length(); i < count; i++) {
      before[i] = counts[each[i]]++;
    }
    listNew(ids, met);
  }

  /** Counts each id as often as the slice says. */
  void add(IntsRefBuilder ids, SlotCounts.Slice slice, ValueTable table, IntsRefBuilder met) {
    makeRoom(ids.length(), table, met);
    int[] each = ids.ints();
    for (int i = 0, count = ids.length(); i < count; i++) {
      before[i] = counts[each[i]];
      counts[each[i]] += slice.count(i);
    }
    listNew(ids, met);
  }

  /** Counts the members of each set once. It overwrites the sets' numbers. */
  void addSets(IntsRefBuilder numbers, int[][] members, ValueTable table, IntsRefBuilder met) {
    setCounts = ArrayUtil.growNoCopy(setCounts, members.length);
    int[] sets = numbers.ints();
    int distinct = 0;
    for (int i = 0, count = numbers.length(); i < count; i++) {
      int set = sets[i];
      sets[distinct] = set;
      distinct += (setCounts[set]++ - 1) >>> (Integer.SIZE - 1);
    }
    int memberCount = 0;
    for (int i = 0; i < distinct; i++) {
      memberCount += members[sets[i]].length;
    }
    makeRoom(memberCount, table, met);
    int[] metIds = met.ints();
    int metCount = met.length();
    for (int i = 0; i < distinct; i++) {
      int times = setCounts[sets[i]];
      setCounts[sets[i]] = 0;
      for (int id : members[sets[i]]) {
        metIds[metCount] = id;
        metCount += (counts[id] - 1) >>> (Integer.SIZE - 1);
        counts[id] += times;
      }
    }
    met.setLength(metCount);
  }

  /** The commonest of the values that a facet has met, whose counters it then clears. */
  FacetResult.Values take(Facet facet, IntsRefBuilder met, ValueLimit limit, ValueTable table) {
    if (!facet.sieve().passesAll()) {
      dropUnlisted(facet, met, table);
    }
    if (met.length() <= limit.allUpTo()) {
      List<Bucket> all = new ArrayList<>(met.length());
      for (int i = 0; i < met.length(); i++) {
        all.add(new Bucket(table.value(met.intAt(i)), counts[met.intAt(i)]));
      }
      clear(met);
      return new FacetResult.Values(all, 0);
    }
    Bucket[] best = topValues.take(met.ints(), met.length(), counts, limit.best(), table);
    long unlisted = best.length < met.length() ? best[best.length - 1].count() : 0;
    met.clear();
    return new FacetResult.Values(Arrays.asList(best), unlisted);
  }

  /** Clears what a facet that was cut short has counted. */
  void clear(IntsRefBuilder met) {
    for (int i = 0; i < met.length(); i++) {
      counts[met.intAt(i)] = 0;
    }
    met.clear();
  }

  private void dropUnlisted(Facet facet, IntsRefBuilder met, ValueTable table) {
    int kept = 0;
    for (int i = 0; i < met.length(); i++) {
      int id = met.intAt(i);
      if (facet.lists(table.value(id))) {
        met.setIntAt(kept++, id);
      } else {
        counts[id] = 0;
      }
    }
    met.setLength(kept);
  }

  private void makeRoom(int idCount, ValueTable table, IntsRefBuilder met) {
    int size = table.size();
    if (counts.length < size) {
      counts = Arrays.copyOf(counts, Integer.highestOneBit(2 * size - 1));
    }
    before = ArrayUtil.growNoCopy(before, idCount);
    met.grow(Math.min(size, met.length() + idCount) + 1);
  }

  /** Apart from the counting, where a store that waited for a counter would hold up later loads. */
  private void listNew(IntsRefBuilder ids, IntsRefBuilder met) {
    int[] each = ids.ints();
    int[] metIds = met.ints();
    int metCount = met.length();
    for (int i = 0, count = ids.length(); i < count; i++) {
      metIds[metCount] = each[i];
      metCount += (before[i] - 1) >>> (Integer.SIZE - 1);
    }
    met.setLength(metCount);
  }
}

package tessera.bench.search.lucene;

import static tessera.bench.search.lucene.TunedLucene.COUNT;
import static tessera.bench.search.lucene.TunedLucene.append;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntroSelector;

/** Counts ordinals of the whole index, among the first matches in rank order. */
final class Facets extends IntroSelector {
  private static final int LIMIT = 10;

  private final List<BytesRef[]> values;
  private final int[] counts;
  private final int[] touched = new int[COUNT + 1];

  /** Each is a count above an inverted ordinal, so the greatest is the best. */
  private final long[] commonest = new long[LIMIT];

  /** Each is a match's rank above the index of its leaf. */
  private long[] matches = {};

  private long pivot;

  Facets(List<BytesRef[]> values) {
    this.values = values;
    counts = new int[values.stream().mapToInt(all -> all.length).max().orElseThrow()];
  }

  void write(List<Leaf> leaves, BytesRefBuilder json) {
    dropLaterMatches(leaves);
    for (int facet = 0; facet < values.size(); facet++) {
      count(leaves, facet);
      append((facet == 0 ? ",\"facets\":{\"" : "],\"") + Builder.FACETS.get(facet) + "\":[", json);
      for (int i = 0; i < LIMIT && commonest[i] != 0; i++) {
        append(i == 0 ? "{\"value\":\"" : ",{\"value\":\"", json);
        json.append(values.get(facet)[Integer.MAX_VALUE - (int) commonest[i]]);
        append("\",\"count\":" + (commonest[i] >>> Integer.SIZE) + "}", json);
      }
    }
    append("]}", json);
  }

  @Override
  protected void setPivot(int i) {
    pivot = matches[i];
  }

  @Override
  protected int comparePivot(int j) {
    return Long.compare(pivot, matches[j]);
  }

  @Override
  protected void swap(int i, int j) {
    long other = matches[i];
    matches[i] = matches[j];
    matches[j] = other;
  }

  private void dropLaterMatches(List<Leaf> leaves) {
    int total = 0;
    for (Leaf leaf : leaves) {
      leaf.found.setLength(Math.min(COUNT, leaf.found.length()));
      total += leaf.found.length();
    }
    if (total <= COUNT) {
      return;
    }
    matches = ArrayUtil.growNoCopy(matches, total);
    for (int i = 0, at = 0; i < leaves.size(); i++) {
      Leaf leaf = leaves.get(i);
      for (int j = 0; j < leaf.found.length(); j++) {
        matches[at++] = ((long) leaf.columns.ranks[leaf.found.intAt(j)] << Integer.SIZE) | i;
      }
    }
    select(0, total, COUNT);
    for (int j = COUNT; j < total; j++) {
      Leaf leaf = leaves.get((int) matches[j]);
      leaf.found.setLength(leaf.found.length() - 1);
    }
  }

  private void count(List<Leaf> leaves, int facet) {
    int distinct = 0;
    for (Leaf leaf : leaves) {
      int[] ordinals = leaf.columns.ordinals[facet];
      for (int i = 0; i < leaf.found.length(); i++) {
        int ordinal = ordinals[leaf.found.intAt(i)];
        touched[distinct] = ordinal;
        distinct += (counts[ordinal]++ - 1) >>> (Integer.SIZE - 1);
      }
    }
    Arrays.fill(commonest, 0);
    for (int i = 0; i < distinct; i++) {
      long key = ((long) counts[touched[i]] << Integer.SIZE) | (Integer.MAX_VALUE - touched[i]);
      counts[touched[i]] = 0;
      if (key > commonest[LIMIT - 1]) {
        int at = LIMIT - 1;
        for (; at > 0 && commonest[at - 1] < key; at--) {
          commonest[at] = commonest[at - 1];
        }
        commonest[at] = key;
      }
    }
  }
}

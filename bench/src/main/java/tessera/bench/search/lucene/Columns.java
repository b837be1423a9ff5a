package tessera.bench.search.lucene;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** One segment's values as flat arrays. */
final class Columns {
  /** One key in so many is kept, sorted, to judge how many listings a range holds. */
  static final int SAMPLE_STEP = 32;

  /** Each listing's place in the rank order of the whole index. */
  final int[] ranks;

  final int[] cents;
  final int[] created;

  /** For each facet, ordinals of the whole index. */
  final int[][] ordinals = new int[Builder.FACETS.size()][];

  final Map<Ask.Order, int[]> sampledKeys = new EnumMap<>(Ask.Order.class);
  final FixedBitSet liveInStock;

  Columns(LeafReader reader, int[] ranks, List<BytesRef[]> facetValues) throws IOException {
    this.ranks = ranks;
    cents = numbers(reader, "price");
    created = numbers(reader, "created");
    for (int facet = 0; facet < ordinals.length; facet++) {
      ordinals[facet] = ordinals(reader, Builder.FACETS.get(facet), facetValues.get(facet));
    }
    for (Ask.Order order : Ask.Order.values()) {
      int[] keys = new int[Math.ceilDiv(reader.maxDoc(), SAMPLE_STEP)];
      Arrays.setAll(keys, i -> order.key(values(order)[i * SAMPLE_STEP]));
      Arrays.sort(keys);
      sampledKeys.put(order, keys);
    }
    liveInStock = new FixedBitSet(reader.maxDoc());
    PostingsEnum inStock = reader.postings(Builder.IN_STOCK, PostingsEnum.NONE);
    if (inStock != null) {
      liveInStock.or(inStock);
    }
    if (reader.hasDeletions()) {
      reader.getLiveDocs().applyMask(liveInStock, 0);
    }
  }

  int[] values(Ask.Order order) {
    return order == Ask.Order.NEWEST ? created : cents;
  }

  /** Merges the segments. A hit's JSON starts with its id, so it breaks ties as the id does. */
  static List<int[]> ranks(List<LeafReader> readers) throws IOException {
    List<int[]> ranks = new ArrayList<>();
    PriorityQueue<Head> heads =
        new PriorityQueue<>(
            Comparator.comparingInt((Head head) -> -head.popularity[head.doc])
                .thenComparing(head -> head.hit));
    for (LeafReader reader : readers) {
      Head head = new Head(reader);
      ranks.add(head.ranks);
      head.advanceIn(heads);
    }
    for (int rank = 0; !heads.isEmpty(); rank++) {
      Head head = heads.remove();
      head.ranks[head.doc] = rank;
      head.advanceIn(heads);
    }
    return ranks;
  }

  private static final class Head {
    final int[] ranks;
    final int[] popularity;
    final BinaryDocValues hits;
    int doc = -1;
    BytesRef hit = new BytesRef();

    Head(LeafReader reader) throws IOException {
      ranks = new int[reader.maxDoc()];
      popularity = numbers(reader, "popularity");
      hits = reader.getBinaryDocValues("hit");
    }

    void advanceIn(PriorityQueue<Head> heads) throws IOException {
      if (++doc < ranks.length) {
        hits.advanceExact(doc);
        hit = hits.binaryValue();
        heads.add(this);
      }
    }
  }

  private static int[] numbers(LeafReader reader, String field) throws IOException {
    NumericDocValues column = reader.getNumericDocValues(field);
    int[] values = new int[reader.maxDoc()];
    for (int doc = 0; doc < values.length; doc++) {
      column.advanceExact(doc);
      values[doc] = (int) column.longValue();
    }
    return values;
  }

  private static int[] ordinals(LeafReader reader, String field, BytesRef[] allValues)
      throws IOException {
    SortedDocValues column = reader.getSortedDocValues(field);
    int[] global = new int[column.getValueCount()];
    for (int local = 0; local < global.length; local++) {
      global[local] = Arrays.binarySearch(allValues, column.lookupOrd(local));
    }
    int[] ordinals = new int[reader.maxDoc()];
    for (int doc = 0; doc < ordinals.length; doc++) {
      column.advanceExact(doc);
      ordinals[doc] = global[column.ordValue()];
    }
    return ordinals;
  }
}

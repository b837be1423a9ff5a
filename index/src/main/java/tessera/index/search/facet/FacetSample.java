package tessera.index.search.facet;

import java.util.List;
import org.apache.lucene.util.BytesRef;

/** Some matches, in no order, each with its rank, its id and its values for each facet. */
@SuppressWarnings("ArrayRecordComponent") // They last for one search, and are never compared.
public record FacetSample(long[] ranks, List<BytesRef> ids, List<Column> columns) {
  public static final FacetSample NONE = new FacetSample(new long[0], List.of(), List.of());

  /**
   * One facet's.
   *
   * @param values the distinct ones, or none for a facet of ranges
   * @param lengths how many slots each match has
   * @param slots those of each match in turn, as indexes of values or of ranges
   */
  public record Column(List<BytesRef> values, int[] lengths, int[] slots) {}

  public int size() {
    return ranks.length;
  }
}

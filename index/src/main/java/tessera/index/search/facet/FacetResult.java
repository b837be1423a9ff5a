package tessera.index.search.facet;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import tessera.index.schema.Attributes;
import tessera.index.schema.FieldType;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.request.Facet;

/** One facet's counts. */
@SuppressWarnings("ArrayRecordComponent") // They last for one search, and are never compared.
public sealed interface FacetResult
    permits FacetResult.Values, FacetResult.Ranges, Histogram, GroupedValues {
  /** Appends the members of the facet's list. */
  void write(Facet facet, JsonOutput out);

  /**
   * Those of some values.
   *
   * @param unlisted no other value has a greater count
   */
  record Values(List<Bucket> buckets, long unlisted) implements FacetResult {
    @Override
    public void write(Facet facet, JsonOutput out) {
      int prefixBytes = Attributes.prefix(facet.field()).length;
      for (int i = 0; i < Math.min(facet.limit(), buckets.size()); i++) {
        BytesRef value = buckets.get(i).value();
        out.raw(i == 0 ? "{\"value\":" : ",{\"value\":")
            .string(value.bytes, value.offset + prefixBytes, value.offset + value.length);
        out.raw(",\"count\":").number(buckets.get(i).count()).raw("}").requireRoom();
      }
    }
  }

  /** A count for each of the facet's ranges. */
  record Ranges(long[] counts) implements FacetResult {
    static Ranges of(int[] counts) {
      long[] wide = new long[counts.length];
      Arrays.setAll(wide, i -> counts[i]);
      return new Ranges(wide);
    }

    @Override
    public void write(Facet facet, JsonOutput out) {
      int[] listed = listed(facet).toArray();
      for (int i = 0; i < listed.length; i++) {
        out.commaUnlessFirst(i).raw("{\"value\":").raw(facet.ranges().get(listed[i]).json());
        out.raw(",\"count\":").number(counts[listed[i]]).raw("}").requireRoom();
      }
    }

    /** A boolean's two values are listed as keywords are: the commonest first, if they occur. */
    private IntStream listed(Facet facet) {
      if (facet.field().type() != FieldType.BOOLEAN) {
        return IntStream.range(0, counts.length);
      }
      return (counts[0] >= counts[1] ? IntStream.of(0, 1) : IntStream.of(1, 0))
          .filter(value -> counts[value] > 0)
          .limit(facet.limit());
    }
  }
}

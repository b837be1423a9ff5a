package tessera.index.search.facet;

import java.util.Arrays;
import java.util.List;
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
      boolean isBoolean = facet.field().type() == FieldType.BOOLEAN;
      // A boolean's two values are listed as keywords are: the commonest first, if they occur.
      int flip = isBoolean && counts[0] < counts[1] ? 1 : 0;
      for (int i = 0; i < counts.length; i++) {
        if (!isBoolean || (i < facet.limit() && counts[i ^ flip] > 0)) {
          out.commaUnlessFirst(i).raw("{\"value\":").raw(facet.ranges().get(i ^ flip).json());
          out.raw(",\"count\":").number(counts[i ^ flip]).raw("}").requireRoom();
        }
      }
    }
  }
}

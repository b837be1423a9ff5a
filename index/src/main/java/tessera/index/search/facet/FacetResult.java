package tessera.index.search.facet;

import java.util.List;
import java.util.stream.IntStream;
import tessera.index.schema.Attributes;
import tessera.index.schema.FieldType;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.request.Facet;
import tessera.index.terms.Term;

/** One facet's answer. */
@SuppressWarnings("ArrayRecordComponent") // They last for one search, and are never compared.
sealed interface FacetResult {
  /** Appends the members of the facet's list. */
  void write(JsonOutput out);

  /** Each value is what follows so many bytes of its key. */
  record Values(Bucket[] buckets, int prefixBytes) implements FacetResult {
    static Values of(Facet facet, Bucket[] buckets) {
      return new Values(buckets, Term.KIND_BYTES + Attributes.prefix(facet.field()).length);
    }

    @Override
    public void write(JsonOutput out) {
      for (int i = 0; i < buckets.length; i++) {
        byte[] key = buckets[i].key();
        out.raw(i == 0 ? "{\"value\":" : ",{\"value\":").string(key, prefixBytes, key.length);
        out.raw(",\"count\":").number(buckets[i].count()).raw("}").requireRoom();
      }
    }
  }

  record Ranges(List<Facet.Range> ranges, int[] counts) implements FacetResult {
    /** A boolean's two values are listed as keywords are: the commonest first, if they occur. */
    static Ranges of(Facet facet, int[] counts, int limit) {
      if (facet.field().type() != FieldType.BOOLEAN) {
        return new Ranges(facet.ranges(), counts);
      }
      int[] listed =
          (counts[0] >= counts[1] ? IntStream.of(0, 1) : IntStream.of(1, 0))
              .filter(value -> counts[value] > 0)
              .limit(limit)
              .toArray();
      return new Ranges(
          IntStream.of(listed).mapToObj(facet.ranges()::get).toList(),
          IntStream.of(listed).map(value -> counts[value]).toArray());
    }

    @Override
    public void write(JsonOutput out) {
      for (int i = 0; i < counts.length; i++) {
        out.commaUnlessFirst(i).raw("{\"value\":").raw(ranges.get(i).json());
        out.raw(",\"count\":").number(counts[i]).raw("}").requireRoom();
      }
    }
  }
}

package tessera.index.search.facet;

import java.util.List;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.request.Facet;
import tessera.index.terms.Term;

/** One facet's answer. */
@SuppressWarnings("ArrayRecordComponent") // They last for one search, and are never compared.
sealed interface Counted {
  /** Appends the members of the facet's list. */
  void write(JsonOutput out);

  record Values(Bucket[] buckets) implements Counted {
    @Override
    public void write(JsonOutput out) {
      for (int i = 0; i < buckets.length; i++) {
        byte[] key = buckets[i].key();
        out.raw(i == 0 ? "{\"value\":" : ",{\"value\":").string(key, Term.KIND_BYTES, key.length);
        out.raw(",\"count\":").number(buckets[i].count()).raw("}").requireRoom();
      }
    }
  }

  record Ranges(List<Facet.Range> ranges, int[] counts) implements Counted {
    @Override
    public void write(JsonOutput out) {
      for (int i = 0; i < counts.length; i++) {
        out.commaUnlessFirst(i).raw("{\"value\":").raw(ranges.get(i).json());
        out.raw(",\"count\":").number(counts[i]).raw("}").requireRoom();
      }
    }
  }
}

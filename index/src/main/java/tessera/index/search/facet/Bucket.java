package tessera.index.search.facet;

import java.util.Comparator;
import org.apache.lucene.util.BytesRef;

/** A value, after the name of its attribute if it has one, and how many matches have it. */
public record Bucket(BytesRef value, long count) {
  static final Comparator<Bucket> COMMONEST_FIRST =
      Comparator.comparingLong(Bucket::count).reversed().thenComparing(Bucket::value);
}

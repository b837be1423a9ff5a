package tessera.index.search.request;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import tessera.index.schema.Field;
import tessera.index.terms.Term;

/** One entry of {@code filter} or {@code exclude}. It holds if a listing has any of its values. */
public sealed interface Condition {
  Field field();

  int valueCount();

  void addTo(Fingerprint fingerprint);

  record Ids(Field field, Set<BytesRef> ids, List<byte[]> arrays) implements Condition {
    public Ids(Field field, Set<BytesRef> ids) {
      this(field, ids, ids.stream().map(id -> BytesRef.deepCopyOf(id).bytes).toList());
    }

    @Override
    public int valueCount() {
      return ids.size();
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(ids);
    }
  }

  record Keywords(Field field, Set<BytesRef> values, List<Term> terms) implements Condition {
    public Keywords(Field field, Set<BytesRef> values) {
      List<Term> terms = new ArrayList<>(values.size());
      for (BytesRef value : values) {
        terms.add(Term.keyword(field, value));
      }
      this(field, values, terms);
    }

    @Override
    public int valueCount() {
      return values.size();
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(values);
    }
  }

  /** Inclusive ranges of sortable values: ascending, disjoint, and none of them empty. */
  record Ranges(Field field, long[] mins, long[] maxes) implements Condition {
    @Override
    public int valueCount() {
      return mins.length;
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      for (int i = 0; i < mins.length; i++) {
        fingerprint.add(mins[i]);
        fingerprint.add(maxes[i]);
      }
    }

    /** The least value in any range, of which there must be one. */
    public long min() {
      return mins[0];
    }

    public long max() {
      return maxes[maxes.length - 1];
    }

    public boolean contains(long value) {
      int found = Arrays.binarySearch(mins, value);
      int below = found >= 0 ? found : -found - 2;
      return below >= 0 && value <= maxes[below];
    }
  }
}

package tessera.index.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import tessera.index.schema.Field;
import tessera.index.segment.Postings;
import tessera.index.segment.Segment;
import tessera.index.segment.Term;

/** One entry of {@code filter} or {@code exclude}. It holds if a listing has any of its values. */
sealed interface Condition {
  Field field();

  int valueCount();

  void addTo(Fingerprint fingerprint);

  record Ids(Field field, Set<BytesRef> ids) implements Condition {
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
    Keywords(Field field, Set<BytesRef> values) {
      this(field, values, values.stream().map(value -> Term.keyword(field, value)).toList());
    }

    @Override
    public int valueCount() {
      return values.size();
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(values);
    }

    /** The lists of those values that the segment has. */
    List<Postings> listsIn(Segment segment) {
      List<Postings> lists = new ArrayList<>(1);
      for (Term term : terms) {
        Postings postings = segment.postings(term);
        if (postings != null) {
          lists.add(postings);
        }
      }
      return lists;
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
    long min() {
      return mins[0];
    }

    long max() {
      return maxes[maxes.length - 1];
    }

    boolean contains(long value) {
      int found = Arrays.binarySearch(mins, value);
      int below = found >= 0 ? found : -found - 2;
      return below >= 0 && value <= maxes[below];
    }
  }
}

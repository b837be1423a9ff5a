package tessera.index.search.page;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Hit;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SortKey;

/** A hit, with all the keys that put it in a {@link HitSequence}. */
public record SortedHit(List<SortKey> keys, Hit hit) {
  /** Takes a key that counts before the others. */
  static SortedHit of(SortKey first, List<SortKey> others, Hit hit) {
    List<SortKey> keys = new ArrayList<>(1 + others.size());
    keys.add(first);
    keys.addAll(others);
    return new SortedHit(keys, hit);
  }

  /** The same hit in an order where a further key counts first. */
  SortedHit under(SortKey first) {
    return of(first, keys, hit);
  }

  /** Where the next page of the request with this fingerprint starts. */
  public SearchAfter place(long fingerprint) {
    return new SearchAfter(fingerprint, keys, hit.segment().rank(hit.doc()), idOf(hit));
  }

  /** The same, for use within the search. */
  SearchAfter place() {
    return place(0);
  }

  /** The end of a list, in order, that comes after a place. */
  static List<SortedHit> after(@Nullable SearchAfter place, List<SortedHit> entries) {
    int low = 0;
    for (int high = place == null ? 0 : entries.size(); place != null && low < high; ) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).place().compareTo(place) > 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return entries.subList(low, entries.size());
  }

  /** The start of a list. */
  static List<SortedHit> upTo(int count, List<SortedHit> entries) {
    return entries.subList(0, Math.min(count, entries.size()));
  }

  static BytesRef idOf(Hit hit) {
    BytesRefBuilder id = new BytesRefBuilder();
    hit.segment().id(hit.doc(), id);
    return id.get();
  }
}

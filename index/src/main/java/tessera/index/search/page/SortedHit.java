package tessera.index.search.page;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.ShownHits;
import tessera.index.search.request.SortKey;

/** A hit, with all the keys that put it in a {@link HitSequence}. */
public record SortedHit<H extends Ranked>(List<SortKey> keys, H hit) {
  /** Takes a key that counts before the others. */
  static <H extends Ranked> SortedHit<H> of(SortKey first, List<SortKey> others, H hit) {
    List<SortKey> keys = new ArrayList<>(1 + others.size());
    keys.add(first);
    keys.addAll(others);
    return new SortedHit<>(keys, hit);
  }

  /** The same hit in an order where a further key counts first. */
  SortedHit<H> under(SortKey first) {
    return of(first, keys, hit);
  }

  /** Where the next page of the request with this fingerprint starts. */
  public SearchAfter place(long fingerprint) {
    return place(fingerprint, ShownHits.NONE);
  }

  /** The same for a composed page. */
  public SearchAfter place(long fingerprint, ShownHits shown) {
    return new SearchAfter(fingerprint, keys, hit.rank(), hit.id(), shown);
  }

  /** The same, for use within the search. */
  SearchAfter place() {
    return place(0);
  }

  /** The end of a list, in order, that comes after a place. */
  static <H extends Ranked> List<SortedHit<H>> after(
      @Nullable SearchAfter place, List<SortedHit<H>> entries) {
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

  /** Those of a list that no earlier page has shown. */
  static <H extends Ranked> List<SortedHit<H>> less(ShownHits shown, List<SortedHit<H>> entries) {
    return shown.size() == 0
        ? entries
        : entries.stream().filter(entry -> shown.indexOf(entry.hit.id()) < 0).toList();
  }

  /** The start of a list. */
  static <H extends Ranked> List<SortedHit<H>> upTo(int count, List<SortedHit<H>> entries) {
    return entries.subList(0, Math.min(count, entries.size()));
  }
}

package tessera.index.search.page;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Hit;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SortKey;

/** An order of one index in which a listing's keys do not depend on what else matches. */
interface Sort {
  /**
   * As {@link HitSequence#first}, from any place.
   *
   * @param matches the search's own, or some of them
   */
  List<SortedHit<Hit>> first(int count, MatchSet matches, @Nullable SearchAfter after);

  /** The keys of each of some matches, in their order. */
  List<List<SortKey>> keysOf(List<Hit> hits, MatchSet matches);
}

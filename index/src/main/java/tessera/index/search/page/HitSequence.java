package tessera.index.search.page;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.request.SearchAfter;

/** An order of hits. */
public interface HitSequence {
  /**
   * The first hits after a place: fewer than were asked for only if there are no more.
   *
   * @param count from 1 to about {@link tessera.index.search.request.SearchRequest#MAX_HITS}
   * @param matches the search's own, or some of them
   */
  List<SortedHit> first(int count, MatchSet matches, @Nullable SearchAfter after);
}

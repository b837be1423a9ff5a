package tessera.index.search.page;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.request.SearchAfter;

/** An order of hits. */
public interface HitSequence<H extends Ranked> {
  /**
   * The first hits after a place: fewer than were asked for only if there are no more. No call's
   * place lies before that of an earlier call.
   *
   * @param count from 1 to about {@link tessera.index.search.request.SearchRequest#MAX_HITS}
   * @param skipped listings with these values may be left out, in this call and the later ones
   */
  List<SortedHit<H>> first(int count, SkippedValues skipped, @Nullable SearchAfter after);
}

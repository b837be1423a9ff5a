package tessera.index.search.page;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.search.collect.Ranked;
import tessera.index.search.request.SearchAfter;

/**
 * Finds the window of a search with {@code distinct}: a source's first so many hits, and its first
 * so many <i>leaders</i>, which are those that {@code distinct} would leave of it. See
 * journal/variants.md.
 */
public final class GroupWindow<H extends Ranked> {
  /** A guess at how many hits it reads for each leader. */
  public static final int LIKELY_VARIANTS = 3;

  private final HitSource<H> source;
  private final int size;
  private final ShownValues shown;
  private final DistinctSequence<H> distinct;
  private final List<SortedHit<H>> first = new ArrayList<>();
  private List<SortedHit<H>> leaders = List.of();

  GroupWindow(HitSource<H> source, int size, HeapBudget budget) {
    this.source = source;
    this.size = size;
    shown = new ShownValues(budget);
    distinct = new DistinctSequence<>(this::read, source, shown);
    distinct.startWith(LIKELY_VARIANTS * size);
  }

  /** The first hits. If the source throws, the same call goes on from there. */
  List<SortedHit<H>> first() {
    leaders = distinct.first(size, null, 0);
    return first;
  }

  /** The leaders that come after a place. */
  List<SortedHit<H>> leadersAfter(SearchAfter place) {
    return SortedHit.after(place, leaders);
  }

  /**
   * Where the hits that are outside the window and can yet be shown begin; null if there are none.
   *
   * @param edge the place of the last of the first hits
   */
  @Nullable SearchAfter rest(SearchAfter edge) {
    if (shown.hasHitWithSeveral()) {
      // Its scores may leave such a leader out, and so free the hits that it had stood for.
      source.rewind(edge);
      return edge;
    }
    return leaders.size() < size ? null : leaders.getLast().place();
  }

  private List<SortedHit<H>> read(int count, SkippedValues skipped, @Nullable SearchAfter after) {
    List<SortedHit<H>> read =
        source.first(count, first.size() < size ? SkippedValues.NONE : skipped, after);
    first.addAll(SortedHit.upTo(size - first.size(), read));
    return read;
  }
}

package tessera.index.search.page;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.Window;
import tessera.index.search.plan.ConditionTester;

/**
 * The first matches of a search's order. A list of candidates in the same order often lies among
 * them, and then takes no second search. See journal/cheaper-candidates.md.
 *
 * @param size they are the window's first so many rows
 * @param areAll whether there is no other match
 */
record LeadingHits(Window window, int size, boolean areAll) {
  /** Takes a window that has been filled as far as the matches go. */
  LeadingHits(Window window) {
    this(window, window.size(), window.lacking() > 0);
  }

  /**
   * The first so many of all the matches that pass a test, or nothing if these cannot tell.
   *
   * @param kept room for a batch of docs
   */
  Optional<List<SortedHit<Hit>>> firstThatPass(int count, ConditionTester test, int[] kept) {
    List<Integer> passing = new ArrayList<>();
    window.bySegment(
        (live, rows, docs, length) -> {
          System.arraycopy(docs, 0, kept, 0, length);
          for (int i = 0, next = 0, end = test.keep(live, kept, length); next < end; i++) {
            if (docs[i] == kept[next]) {
              passing.add(rows[i]);
              next++;
            }
          }
        });
    passing.removeIf(row -> row >= size);
    if (passing.size() < count && !areAll) {
      return Optional.empty();
    }
    passing.sort(window::compare);
    return Optional.of(
        passing.stream().limit(count).map(row -> SingleKeySort.entryOf(window.hit(row))).toList());
  }
}

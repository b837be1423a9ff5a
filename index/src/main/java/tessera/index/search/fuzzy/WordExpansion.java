package tessera.index.search.fuzzy;

import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.UnionScratch;
import tessera.index.segment.IndexView;

/**
 * The many words that one query word stands for. One search uses it.
 *
 * <p>Finding their lists is most of such a search's work. So it is put off in each segment until a
 * doc needs them, and a plan goes by what the largest segment had.
 */
abstract sealed class WordExpansion permits Completions, DigitlessCompletions, TypoCandidates {
  /** Finding a word's list costs about as much as trying so many candidates. */
  private static final int CANDIDATES_PER_WORD = 8;

  final IndexView view;
  final UnionScratch scratch;
  private double share = 1;
  private int wordCount;

  WordExpansion(IndexView view, UnionScratch scratch) {
    this.scratch = scratch;
    this.view = view;
  }

  /** Their lists in the segment at an index. */
  abstract WordLists find(int index);

  final void addLater(UnionPostings union, int index) {
    int size = view.segments().get(index).segment().size();
    long guess = (long) (share * size) + 1 + (long) CANDIDATES_PER_WORD * wordCount;
    union.addLater(
        later -> {
          WordLists found = find(index);
          found.addTo(later);
          if (index == 0) {
            wordCount = found.wordCount();
            share = (double) found.postingCount() / size;
          }
        },
        guess);
  }
}

package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.terms.Term;
import tessera.index.text.QueryWord;

/** Finds one search's typos in all the segments of its snapshot at once. */
final class TypoFinder {
  private final IndexView view;
  private final Runnable checkpoint;

  /** Between them they cover every segment. Usually there is one. */
  private final List<WordFilter> filters = new ArrayList<>(2);

  TypoFinder(IndexView view, Runnable checkpoint) {
    this.view = view;
    this.checkpoint = checkpoint;
  }

  /** The terms of every word in the snapshot that this may be a slip for, and perhaps of others. */
  Set<Term> typosOf(QueryWord word) {
    if (filters.isEmpty()) {
      chooseFilters();
    }
    Set<Term> found = new LinkedHashSet<>();
    for (WordFilter filter : filters) {
      checkpoint.run();
      Typos.find(word, filter, found);
    }
    return found;
  }

  private void chooseFilters() {
    Vocabulary.of(view).learn(view.segments());
    for (LiveSegment live : view.segments()) {
      KnownWords known = Vocabulary.covering(live.segment());
      if (known == null) {
        filters.add(new DictionaryFilter(live));
      } else if (!filters.contains(known)) {
        filters.add(known);
      }
    }
  }
}

package tessera.index.search.fuzzy;

import static tessera.index.search.fuzzy.Vocabulary.LESSON_WORDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tessera.index.SearchContext;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.terms.Term;
import tessera.index.text.QueryWord;

/** Finds one search's typos in all the segments of its snapshot at once. */
final class TypoFinder {
  // What asking a segment's own dictionary about a word costs, in words learnt.
  private static final int COST_OF_ONE_EDIT = 2_000;
  private static final int COST_OF_TWO_EDITS = 32_000;

  private final IndexView view;
  private final SearchContext context;

  /** Between them they cover every segment. Usually there is one. */
  private final List<WordFilter> filters = new ArrayList<>(2);

  private int unlearntCount;

  TypoFinder(IndexView view, SearchContext context) {
    this.view = view;
    this.context = context;
  }

  /** The terms of every word in the snapshot that this may be a slip for, and perhaps of others. */
  Set<Term> typosOf(QueryWord word) {
    if (filters.isEmpty()) {
      learn();
    }
    // A search that is slowed by unlearnt segments spends as long again on learning them.
    int cost = word.maxTypos() < 2 ? COST_OF_ONE_EDIT : COST_OF_TWO_EDITS;
    for (long done = LESSON_WORDS; done <= (long) cost * unlearntCount; done += LESSON_WORDS) {
      learn();
    }
    Set<Term> found = new LinkedHashSet<>();
    for (WordFilter filter : filters) {
      context.check();
      filter.findTypos(word, found);
    }
    return found;
  }

  /** Starts that between them cover all those that are one edit from an unfinished word. */
  List<String> startsNear(QueryWord word) {
    if (filters.isEmpty()) {
      learn();
    }
    Set<String> found = new TreeSet<>();
    for (WordFilter filter : filters) {
      context.check();
      StartTypos.find(word.typed(), filter, found);
    }
    List<String> shortest = new ArrayList<>();
    for (String start : found) {
      if (shortest.isEmpty() || !start.startsWith(shortest.getLast())) {
        shortest.add(start);
      }
    }
    return shortest;
  }

  private void learn() {
    context.check();
    Vocabulary.of(view).learn(view.segments(), LESSON_WORDS);
    filters.clear();
    unlearntCount = 0;
    for (LiveSegment live : view.segments()) {
      KnownWords known = Vocabulary.covering(live.segment());
      if (known == null) {
        filters.add(new DictionaryFilter(live));
        unlearntCount += live.segment().bytes().isLasting() ? 1 : 0;
      } else if (!filters.contains(known)) {
        filters.add(known);
      }
    }
  }
}

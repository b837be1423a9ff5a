package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.segment.IndexView;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;

/**
 * The words and starts that one search's {@link WordForms} name. Synonyms and guesses name the same
 * ones many times, and each is looked up once. That happens when one is first read, in every
 * segment and together with those named about then, so that the cache misses overlap.
 */
final class SoughtTerms {
  /** As many as the cache of terms learns at once. A long query then has steps that are short. */
  private static final int MAX_FOUND_TOGETHER = Long.SIZE;

  final IndexView view;

  private final Map<String, Sought> words = new HashMap<>();
  private final Map<Term, Sought> starts = new HashMap<>(0);
  private Group newest = new Group();

  SoughtTerms(IndexView view) {
    this.view = view;
  }

  Sought word(String folded) {
    return words.computeIfAbsent(folded, _ -> add(Term.word(new BytesRef(folded))));
  }

  Sought start(String typed) {
    return starts.computeIfAbsent(Term.start(new BytesRef(typed)), this::add);
  }

  private Sought add(Term term) {
    if (newest.finder != null || newest.terms.size() == MAX_FOUND_TOGETHER) {
      newest = new Group();
    }
    newest.terms.add(term);
    return new Sought(term, newest, newest.terms.size() - 1);
  }

  /** One term, in all the segments. */
  record Sought(Term term, Group group, int place) {
    /** Its list in the segment at an index, if it has one there. */
    @Nullable Postings in(int segment) {
      return group.postings(segment, place);
    }
  }

  /** Terms that are looked up together. */
  private final class Group {
    private static final Postings[] NONE = {};

    final List<Term> terms = new ArrayList<>();
    @Nullable TermFinder finder;

    /** By segment and term. */
    private @Nullable Postings[] opened = NONE;

    @Nullable Postings postings(int segment, int place) {
      if (finder == null) {
        finder = TermFinder.ofEach(view, terms);
        opened = new Postings[view.segments().size() * terms.size()];
      }
      int at = segment * terms.size() + place;
      if (opened[at] == null) {
        opened[at] = finder.postings(segment, place);
      }
      return opened[at];
    }
  }
}

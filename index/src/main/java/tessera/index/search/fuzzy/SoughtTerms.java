package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.schema.SearchedFields;
import tessera.index.search.plan.MatchCache;
import tessera.index.search.plan.MatchKey;
import tessera.index.segment.IndexView;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;
import tessera.index.text.Language;

/**
 * The words and starts that one search's {@link WordForms} name. Synonyms and guesses name the same
 * ones many times, and each is looked up once. That happens when one is first read, in every
 * segment and together with those named about then, so that the cache misses overlap.
 */
final class SoughtTerms {
  /** As many as the cache of terms learns at once. A long query then has steps that are short. */
  private static final int MAX_FOUND_TOGETHER = Long.SIZE;

  final IndexView view;
  final SearchedFields searched;

  private final Map<String, Sought> words = new HashMap<>();
  private final Map<Term, Sought> starts = new HashMap<>(0);
  private Group newest = new Group();

  SoughtTerms(IndexView view, SearchedFields searched) {
    this.searched = searched;
    this.view = view;
  }

  /** Whether the segment at an index is among some {@linkplain Sought#segments segments}. */
  static boolean includes(long segments, int index) {
    return index >= Long.SIZE || (segments >>> index & 1) != 0;
  }

  /** Whether the {@link MatchCache} serves any of the segments. */
  boolean areAnyKept() {
    for (int i = 0; i < view.segments().size(); i++) {
      if (MatchCache.serves(view.segments().get(i).segment())) {
        return true;
      }
    }
    return false;
  }

  /** Appends the terms under which the searched fields have a word. */
  void addWord(String folded, List<Sought> into) {
    if (searched.areAll() && !Language.isStem(folded)) {
      into.add(word(folded));
    } else {
      searched.indexed(folded).forEach(own -> into.add(word(own)));
    }
  }

  /** The same for words that are not looked up here. */
  List<Term> indexed(List<Term> plain) {
    return searched.lists != SearchedFields.Lists.OWN
        ? plain
        : plain.stream()
            .flatMap(term -> searched.indexed(TypoCandidates.textOf(term)).stream())
            .map(own -> Term.word(new BytesRef(own)))
            .toList();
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

    /** A bit for each of the first 64 segments that has it. Any later one may. */
    long segments() {
      return group.finder().segmentsWith(place);
    }

    void spell(MatchKey.Builder spelling) {
      spelling.add(term.key(), 0, term.key().length);
    }
  }

  /** Terms that are looked up together. */
  private final class Group {
    private static final Postings[] NONE = {};

    final List<Term> terms = new ArrayList<>();
    @Nullable TermFinder finder;

    /** By segment and term. */
    private @Nullable Postings[] opened = NONE;

    TermFinder finder() {
      if (finder == null) {
        finder = TermFinder.ofEach(view, terms);
        opened = new Postings[view.segments().size() * terms.size()];
      }
      return finder;
    }

    @Nullable Postings postings(int segment, int place) {
      TermFinder found = finder();
      int at = segment * terms.size() + place;
      if (opened[at] == null) {
        opened[at] = found.postings(segment, place);
      }
      return opened[at];
    }
  }
}

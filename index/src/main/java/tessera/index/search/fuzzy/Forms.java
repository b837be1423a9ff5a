package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.UnionPostings;
import tessera.index.segment.IndexView;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;
import tessera.index.text.Alternative;

/**
 * Some ways to have one word of a query: all the words of a phrase, any word with a start, or being
 * a listing whose id was typed. One search uses it, and adds them all before it reads any.
 */
final class Forms {
  /** A live listing, by its segment's place in the view. */
  record Listing(int segment, int doc) {}

  private final IndexView view;
  private final Set<List<String>> phrases = new LinkedHashSet<>(2);
  private final List<Term> starts = new ArrayList<>(0);
  private List<Listing> named = List.of();

  // Each is made on first use, for all segments.

  /** The words of the phrases, in order, and then the starts. */
  private @Nullable TermFinder finder;

  private boolean isFoundEverywhere;

  /** By start. */
  private final List<@Nullable Completions> completions = new ArrayList<>(0);

  Forms(IndexView view) {
    this.view = view;
  }

  /** Those of some alternatives whose first word is in some segment. */
  static List<Alternative> thatMayBeIn(IndexView view, List<Alternative> alternatives) {
    List<Term> terms = new ArrayList<>(alternatives.size());
    alternatives.forEach(other -> terms.add(Term.word(new BytesRef(other.words().getFirst()))));
    // Most of these are no words, and would only crowd the cache of terms.
    TermFinder finder = TermFinder.ofEach(view.segments(), terms);
    List<Alternative> found = new ArrayList<>(0);
    for (int term = 0; term < terms.size(); term++) {
      for (int index = 0; index < view.segments().size(); index++) {
        if (finder.postings(index, term) != null) {
          found.add(alternatives.get(term));
          break;
        }
      }
    }
    return found;
  }

  void add(List<String> phrase) {
    phrases.add(phrase);
  }

  void addStart(String start) {
    starts.add(Term.start(new BytesRef(start)));
    completions.add(null);
  }

  void name(List<Listing> listings) {
    named = listings;
  }

  /**
   * Adds those of the words of one of a listing's texts that have a start, or are of a phrase that
   * the listing has whole.
   */
  void addAmong(Set<String> ofText, Listing listing, Set<String> found) {
    int term = 0;
    for (List<String> phrase : phrases) {
      List<String> here = phrase.stream().filter(ofText::contains).toList();
      if (here.size() == phrase.size() || (!here.isEmpty() && has(listing, term, phrase.size()))) {
        found.addAll(here);
      }
      term += phrase.size();
    }
    if (!starts.isEmpty()) {
      ofText.stream().filter(word -> hasStartOf(Term.word(new BytesRef(word)))).forEach(found::add);
    }
  }

  boolean hasStartOf(Term word) {
    for (Term start : starts) {
      if (start.covers(word)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the segment at an index has all the words of any phrase. */
  boolean hasPhraseIn(int index) {
    int term = 0;
    for (List<String> phrase : phrases) {
      if (!listsOf(index, term, phrase.size()).isEmpty()) {
        return true;
      }
      term += phrase.size();
    }
    return false;
  }

  /** Adds the listings of the segment at an index that have any of them. */
  void addTo(UnionPostings holders, int index, DocBatch batch) {
    int term = 0;
    for (List<String> phrase : phrases) {
      List<Postings> lists = listsOf(index, term, phrase.size());
      if (lists.size() == 1) {
        holders.add(lists.getFirst());
      } else if (!lists.isEmpty()) {
        holders.addIntersection(lists);
      }
      term += phrase.size();
    }
    for (int start = 0; start < starts.size(); start++) {
      Postings written = finderFor(index).postings(index, term + start);
      if (written == null) {
        completionsOf(start, batch).addLater(holders, index);
      } else {
        holders.add(written);
      }
    }
    for (Listing listing : named) {
      if (listing.segment == index) {
        holders.addPool(new IntsRef(new int[] {PostingList.posting(listing.doc, 1)}, 0, 1));
      }
    }
  }

  private boolean has(Listing listing, int firstTerm, int length) {
    List<Postings> lists = listsOf(listing.segment, firstTerm, length);
    return !lists.isEmpty()
        && lists.stream().allMatch(list -> list.keep(new int[] {listing.doc}, 1) == 1);
  }

  /** Those of a phrase's words, or none if the segment lacks one. */
  private List<Postings> listsOf(int index, int firstTerm, int length) {
    List<Postings> lists = new ArrayList<>(length);
    for (int term = firstTerm; term < firstTerm + length; term++) {
      Postings list = finderFor(index).postings(index, term);
      if (list == null) {
        return List.of();
      }
      lists.add(list);
    }
    return lists;
  }

  private Completions completionsOf(int start, DocBatch batch) {
    Completions known = completions.get(start);
    if (known == null) {
      known = new Completions(view, starts.get(start), batch.aside());
      completions.set(start, known);
    }
    return known;
  }

  /** Whether a word is in any listing is usually settled by the largest segment alone. */
  private TermFinder finderFor(int index) {
    if (finder == null) {
      List<Term> terms = new ArrayList<>();
      for (List<String> phrase : phrases) {
        phrase.forEach(form -> terms.add(Term.word(new BytesRef(form))));
      }
      terms.addAll(starts);
      finder = TermFinder.of(view, terms);
      finder.findEachIn(0);
    }
    if (index > 0 && !isFoundEverywhere) {
      finder.findEach();
      isFoundEverywhere = true;
    }
    return finder;
  }
}

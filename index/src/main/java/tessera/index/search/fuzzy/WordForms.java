package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.schema.Field;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.UnionPostings;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;
import tessera.index.text.Alternative;

/**
 * Some ways to have one word of a query: all the words of a phrase, any word with a start, each
 * word of a synonym in any of its own forms, or being a listing whose id was typed. One search uses
 * it, and adds them all before it reads any.
 */
final class WordForms {
  /** A live listing, by its segment's place in the view. */
  record Listing(int segment, int doc) {}

  private final IndexView view;
  private final Set<List<String>> phrases = new LinkedHashSet<>(2);
  private final List<Term> starts = new ArrayList<>(0);
  private List<Listing> named = List.of();

  /** Whether the phrases count only in the headline. */
  private final boolean needsHeadline;

  /** The further phrases that do. */
  private @Nullable WordForms inHeadline;

  /** A listing needs all the forms of one of these lists. Those forms have only phrases. */
  private Set<List<WordForms>> conjunctions = Set.of();

  /** Those of the phrases that are a synonym's, and so not the parts of the word itself. */
  private Set<List<String>> ofSynonyms = Set.of();

  // Each is made on first use, for all segments.

  /** The words of the phrases, in order, and then the starts. */
  private @Nullable TermFinder finder;

  private boolean isFoundEverywhere;

  /** By start. */
  private final List<@Nullable Completions> completions = new ArrayList<>(0);

  WordForms(IndexView view) {
    this(view, false);
  }

  private WordForms(IndexView view, boolean needsHeadline) {
    this.view = view;
    this.needsHeadline = needsHeadline;
  }

  void add(List<String> phrase) {
    phrases.add(phrase);
  }

  void add(Alternative other) {
    boolean confined =
        other.needsHeadline() && view.schema().fields().stream().anyMatch(Field::headline);
    (confined ? inHeadline() : this).add(other.words());
  }

  void addConjunction(List<WordForms> all) {
    if (conjunctions.isEmpty()) {
      conjunctions = new LinkedHashSet<>();
    }
    conjunctions.add(all);
  }

  /** Takes those of a synonym, which have no starts and name no listing. */
  void addAll(WordForms others) {
    phrases.addAll(others.phrases);
    if (ofSynonyms.isEmpty()) {
      ofSynonyms = new LinkedHashSet<>();
    }
    ofSynonyms.addAll(others.phrases);
    if (others.inHeadline != null) {
      inHeadline().addAll(others.inHeadline);
    }
    others.conjunctions.forEach(this::addConjunction);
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
   *
   * @param inParts false if only synonyms and phrases of one distinct word count
   */
  void addAmong(Set<String> ofText, Listing listing, boolean inParts, Set<String> found) {
    int term = 0;
    for (List<String> phrase : phrases) {
      List<String> here = phrase.stream().filter(ofText::contains).toList();
      boolean isAllHere = here.size() == phrase.size() && !needsHeadline;
      if ((inParts || ofSynonyms.contains(phrase) || Set.copyOf(phrase).size() == 1)
          && (isAllHere || (!here.isEmpty() && has(listing, term, phrase.size())))) {
        found.addAll(here);
      }
      term += phrase.size();
    }
    if (!starts.isEmpty()) {
      ofText.stream().filter(word -> hasStartOf(Term.word(new BytesRef(word)))).forEach(found::add);
    }
    if (inHeadline != null) {
      inHeadline.addAmong(ofText, listing, inParts, found);
    }
    for (List<WordForms> all : conjunctions) {
      if (all.stream().allMatch(word -> word.isIn(listing))) {
        all.forEach(word -> word.addAmong(ofText, listing, true, found));
      }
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
    for (List<WordForms> all : conjunctions) {
      if (all.stream().allMatch(word -> word.hasPhraseIn(index))) {
        return true;
      }
    }
    return inHeadline != null && inHeadline.hasPhraseIn(index);
  }

  /** Adds the listings of the segment at an index that have any of them. */
  void addTo(UnionPostings holders, int index, DocBatch batch) {
    int term = 0;
    for (List<String> phrase : phrases) {
      List<Postings> lists = listsOf(index, term, phrase.size());
      if (lists.size() == 1 && !needsHeadline) {
        holders.add(lists.getFirst());
      } else if (!lists.isEmpty()) {
        holders.addIntersection(lists, needsHeadline);
      }
      term += phrase.size();
    }
    if (inHeadline != null) {
      inHeadline.addTo(holders, index, batch);
    }
    for (List<WordForms> all : conjunctions) {
      List<UnionPostings> each = new ArrayList<>(all.size());
      all.forEach(word -> each.add(word.holdersIn(index, batch)));
      holders.addIntersectionOfUnions(each);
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

  /** The listings of the segment at an index that have any of them. */
  UnionPostings holdersIn(int index, DocBatch batch) {
    UnionPostings holders = new UnionPostings(view.segments().get(index).segment().size(), batch);
    addTo(holders, index, batch);
    return holders;
  }

  /** Whether at least so many listings that are not deleted have any of them. */
  boolean haveHolders(int wanted, DocBatch batch, SearchContext context) {
    int count = 0;
    for (int index = 0; index < view.segments().size() && count < wanted; index++) {
      LiveSegment live = view.segments().get(index);
      count += holdersIn(index, batch).countLive(live, wanted - count, batch, context);
    }
    return count >= wanted;
  }

  private WordForms inHeadline() {
    if (inHeadline == null) {
      inHeadline = new WordForms(view, true);
    }
    return inHeadline;
  }

  /** Whether a listing has any of the phrases. */
  private boolean isIn(Listing listing) {
    int term = 0;
    for (List<String> phrase : phrases) {
      if (has(listing, term, phrase.size())) {
        return true;
      }
      term += phrase.size();
    }
    return inHeadline != null && inHeadline.isIn(listing);
  }

  private boolean has(Listing listing, int firstTerm, int length) {
    List<Postings> lists = listsOf(listing.segment, firstTerm, length);
    int[] doc = {listing.doc};
    return !lists.isEmpty()
        && lists.stream()
            .allMatch(list -> (needsHeadline ? list.keepHeadline(doc, 1) : list.keep(doc, 1)) == 1);
  }

  /** Those of a phrase's words, or none if the segment lacks one. */
  private List<Postings> listsOf(int index, int firstTerm, int length) {
    List<Postings> lists = new ArrayList<>(length);
    for (int term = firstTerm; term < firstTerm + length; term++) {
      Postings list = finderFor(index).postings(index, term);
      if (list == null || (needsHeadline && !list.hasHeadline())) {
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

package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.schema.Field;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.UnionPostings;
import tessera.index.segment.IndexView;
import tessera.index.segment.Segment;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;
import tessera.index.text.Alternative;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;

/**
 * Some ways to have one word of a query: all the words of a phrase, any word with a start, each
 * word of a synonym in any of its own forms, or being a listing whose id was typed. One search uses
 * it, and adds them all before it reads any.
 */
final class WordForms {
  /** A live listing, by its segment's place in the view. */
  record Listing(int segment, int doc) {}

  /**
   * A listing needs some form of each.
   *
   * @param isSplit whether they are the parts of the word itself, and not a synonym's words
   */
  private record Conjunction(List<WordForms> all, boolean isSplit) {}

  /** Shorter starts would surprise: "mic" is not on the way to "mouse" for most shoppers. */
  private static final int MIN_PLURAL_START = 4;

  private static final int MAX_FOUND_TOGETHER = 32;

  private final IndexView view;
  private final Set<List<String>> phrases = new LinkedHashSet<>(2);
  private final List<Term> starts = new ArrayList<>(0);
  private final List<DigitlessCompletions> guessedStarts = new ArrayList<>(0);
  private List<Listing> named = List.of();

  /** Whether these count only in the headline. */
  private final boolean needsHeadline;

  /** The further forms that do. */
  private @Nullable WordForms inHeadline;

  private Set<Conjunction> conjunctions = Set.of();

  /** Those of the phrases that are a synonym's, and so not the parts of the word itself. */
  private Set<List<String>> ofSynonyms = Set.of();

  // Each is made on first use, for all segments.

  /** The words of the phrases, in order, and then the starts. */
  private @Nullable TermFinder finder;

  /** Those of other forms, with which it shares the finder. */
  private int termsBefore;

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
    confined(other.needsHeadline()).add(other.words());
  }

  void add(DigitlessCompletions words) {
    guessedStarts.add(words);
  }

  /**
   * @param ownStarts none, unless it is unfinished
   */
  void addWord(QueryWord word, List<String> ownStarts) {
    ownStarts.forEach(this::addStart);
    if (ownStarts.isEmpty() || !word.word().startsWith(word.typed())) {
      add(List.of(word.word()));
    }
    if (!ownStarts.isEmpty()) {
      addHiddenCompletions(word.typed());
    }
  }

  void addHiddenCompletions(String start) {
    if (start.codePointCount(0, start.length()) >= MIN_PLURAL_START) {
      Plurals.hiddenCompletions(start).forEach(form -> add(List.of(form)));
    }
  }

  /** Where to add forms that may have to be in the headline, if the schema has one. */
  WordForms confined(boolean toHeadline) {
    return toHeadline && view.schema().fields().stream().anyMatch(Field::headline)
        ? inHeadline()
        : this;
  }

  /** Takes the words of a synonym. */
  void addConjunction(List<WordForms> all) {
    add(new Conjunction(all, false));
  }

  /** Takes the parts of a split. The first has no start. */
  void addParts(List<WordForms> all) {
    add(new Conjunction(all, true));
  }

  private void add(Conjunction conjunction) {
    if (conjunctions.isEmpty()) {
      conjunctions = new LinkedHashSet<>();
    }
    conjunctions.add(conjunction);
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
    others.conjunctions.forEach(this::add);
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
  void addAmong(
      Set<String> ofText, Listing listing, boolean inParts, DocBatch batch, Set<String> found) {
    int term = 0;
    for (List<String> phrase : phrases) {
      List<String> here = new ArrayList<>(phrase);
      here.retainAll(ofText);
      boolean isAllHere = here.size() == phrase.size() && !needsHeadline;
      if ((inParts || ofSynonyms.contains(phrase) || Set.copyOf(phrase).size() == 1)
          && (isAllHere || (!here.isEmpty() && has(listing, term, phrase.size())))) {
        found.addAll(here);
      }
      term += phrase.size();
    }
    if (!starts.isEmpty() || !guessedStarts.isEmpty()) {
      List<String> here = ofText.stream().filter(this::isCompletion).toList();
      if (!here.isEmpty() && (!needsHeadline || isIn(listing, true, batch))) {
        found.addAll(here);
      }
    }
    if (inHeadline != null) {
      inHeadline.addAmong(ofText, listing, inParts, batch, found);
    }
    for (Conjunction conjunction : conjunctions) {
      Set<String> here = new HashSet<>();
      if (inParts || !conjunction.isSplit) {
        conjunction.all.forEach(word -> word.addAmong(ofText, listing, true, batch, here));
      }
      if (!here.isEmpty()
          && conjunction.all.stream().allMatch(word -> word.isIn(listing, needsHeadline, batch))) {
        found.addAll(here);
      }
    }
  }

  private boolean isCompletion(String word) {
    return hasStartOf(Term.word(new BytesRef(word)))
        || guessedStarts.stream().anyMatch(words -> words.includes(word));
  }

  boolean isEmpty() {
    return phrases.isEmpty()
        && starts.isEmpty()
        && guessedStarts.isEmpty()
        && inHeadline == null
        && conjunctions.isEmpty()
        && named.isEmpty();
  }

  boolean hasStartOf(Term word) {
    for (Term start : starts) {
      if (start.covers(word)) {
        return true;
      }
    }
    return false;
  }

  /** Adds the listings of the segment at an index that have any of them. */
  void addTo(UnionPostings holders, int index, DocBatch batch) {
    int term = 0;
    for (List<String> phrase : phrases) {
      List<Postings> lists = listsOf(index, term, phrase.size());
      if (lists.size() == 1 && !needsHeadline) {
        holders.add(lists.getFirst());
      } else if (!lists.isEmpty()) {
        Segment segment = view.segments().get(index).segment();
        PhraseCache.add(segment, phrase, lists, needsHeadline, holders, batch.aside());
      }
      term += phrase.size();
    }
    if (inHeadline != null) {
      inHeadline.addTo(holders, index, batch);
    }
    for (Conjunction conjunction : conjunctions) {
      List<UnionPostings> each = new ArrayList<>(conjunction.all.size());
      conjunction.all.forEach(word -> each.add(word.holdersIn(index, batch)));
      holders.addIntersectionOfUnions(each, needsHeadline);
    }
    if (!needsHeadline) {
      addCompletions(holders, index, term, batch);
    } else if (!starts.isEmpty() || !guessedStarts.isEmpty()) {
      UnionPostings anywhere = emptyUnion(index, batch);
      addCompletions(anywhere, index, term, batch);
      holders.addHeadlinesOf(anywhere);
    }
    for (Listing listing : named) {
      if (listing.segment == index) {
        holders.addPool(new IntsRef(new int[] {PostingList.posting(listing.doc, 1)}, 0, 1));
      }
    }
  }

  /** The listings of the segment at an index that have any of them. */
  UnionPostings holdersIn(int index, DocBatch batch) {
    UnionPostings holders = emptyUnion(index, batch);
    addTo(holders, index, batch);
    return holders;
  }

  private WordForms inHeadline() {
    if (inHeadline == null) {
      inHeadline = new WordForms(view, true);
    }
    return inHeadline;
  }

  private UnionPostings emptyUnion(int index, DocBatch batch) {
    return new UnionPostings(view.segments().get(index).segment().size(), batch);
  }

  private void addCompletions(UnionPostings holders, int index, int firstTerm, DocBatch batch) {
    for (int start = 0; start < starts.size(); start++) {
      Postings written = postings(index, firstTerm + start);
      if (written == null) {
        completionsOf(start, batch).addLater(holders, index);
      } else {
        holders.add(written);
      }
    }
    for (int start = 0; start < guessedStarts.size(); start++) {
      guessedStarts.get(start).addLater(holders, index);
    }
  }

  /** Whether a listing has any of them. */
  private boolean isIn(Listing listing, boolean inItsHeadline, DocBatch batch) {
    UnionPostings holders = holdersIn(listing.segment, batch);
    int[] doc = {listing.doc};
    return (inItsHeadline ? holders.keepHeadline(doc, 1) : holders.keep(doc, 1)) == 1;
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
      Postings list = postings(index, term);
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

  /**
   * Looks up those that have not been read yet in every segment at once, so that misses overlap.
   */
  static void findTogether(IndexView view, List<WordForms> all) {
    List<WordForms> sharing = new ArrayList<>(all.size());
    List<Term> terms = new ArrayList<>();
    for (WordForms outer : all) {
      for (WordForms forms = outer; forms != null; forms = forms.inHeadline) {
        if (forms.finder == null
            && !forms.phrases.isEmpty()
            && terms.size() + forms.phrases.size() <= MAX_FOUND_TOGETHER) {
          sharing.add(forms);
          forms.addTermsTo(terms);
        }
      }
    }
    TermFinder finder = terms.isEmpty() ? null : TermFinder.ofEach(view, terms);
    for (WordForms forms : sharing) {
      forms.finder = finder;
      forms.isFoundEverywhere = true;
    }
  }

  private void addTermsTo(List<Term> terms) {
    termsBefore = terms.size();
    for (List<String> phrase : phrases) {
      phrase.forEach(form -> terms.add(Term.word(new BytesRef(form))));
    }
    terms.addAll(starts);
  }

  private @Nullable Postings postings(int index, int term) {
    TermFinder found = finderFor(index);
    return found.postings(index, termsBefore + term);
  }

  /** Whether a word is in any listing is usually settled by the largest segment alone. */
  private TermFinder finderFor(int index) {
    if (finder == null) {
      List<Term> terms = new ArrayList<>();
      addTermsTo(terms);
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

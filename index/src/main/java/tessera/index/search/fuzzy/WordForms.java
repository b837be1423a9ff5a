package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.schema.SearchedFields;
import tessera.index.search.fuzzy.SoughtTerms.Sought;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.MatchKey;
import tessera.index.search.plan.UnionPostings;
import tessera.index.segment.IndexView;
import tessera.index.terms.Term;
import tessera.index.text.Alternative;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;
import tessera.index.text.SoughtWords;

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

  private final IndexView view;
  private final SoughtTerms terms;
  private final Map<List<String>, List<Sought>> phrases = new LinkedHashMap<>(2);
  private final List<Sought> starts = new ArrayList<>(0);
  private final List<String> startTexts = new ArrayList<>(0);
  private final List<DigitlessCompletions> guessedStarts = new ArrayList<>(0);
  private List<Listing> named = List.of();

  /** Whether these count only in the headline. */
  private final boolean needsHeadline;

  /** The further forms that do. */
  private @Nullable WordForms inHeadline;

  private Set<Conjunction> conjunctions = Set.of();

  /** Those of the phrases that are a synonym's, and so not the parts of the word itself. */
  private Set<List<String>> ofSynonyms = Set.of();

  /** By segment. Each is made on first use. */
  private @Nullable UnionPostings @Nullable [] holdersBySegment;

  /** By start. Each is made on first use, for all segments. */
  private final List<@Nullable Completions> completions = new ArrayList<>(0);

  // Each is made on first use.
  private @Nullable List<Form> forms;
  private @Nullable MatchKey key;
  private boolean hasKey;

  WordForms(SoughtTerms terms) {
    this(terms, terms.searched.lists == SearchedFields.Lists.HEADLINE);
  }

  private WordForms(SoughtTerms terms, boolean needsHeadline) {
    this.terms = terms;
    view = terms.view;
    this.needsHeadline = needsHeadline;
  }

  /** Just one word. */
  static WordForms of(SoughtTerms terms, String word) {
    WordForms forms = new WordForms(terms);
    forms.add(List.of(word));
    return forms;
  }

  void add(List<String> phrase) {
    if (!phrases.containsKey(phrase)) {
      List<Sought> words = new ArrayList<>(phrase.size());
      phrase.forEach(word -> terms.addWord(word, words));
      phrases.put(phrase, words);
    }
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

  /** Where to add forms that may have to be in the headline, if that is searched. */
  WordForms confined(boolean toHeadline) {
    return toHeadline && terms.searched.hasHeadline ? inHeadline() : this;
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
    phrases.putAll(others.phrases);
    if (ofSynonyms.isEmpty()) {
      ofSynonyms = new LinkedHashSet<>();
    }
    ofSynonyms.addAll(others.phrases.keySet());
    if (others.inHeadline != null) {
      inHeadline().addAll(others.inHeadline);
    }
    others.conjunctions.forEach(this::add);
  }

  void addStart(String start) {
    startTexts.add(start);
    for (String own : terms.searched.indexed(start)) {
      starts.add(terms.start(own));
      completions.add(null);
    }
  }

  void name(List<Listing> listings) {
    named = listings;
  }

  /** Adds all that {@link #addAmong} may find. */
  void addTo(SoughtWords sought) {
    phrases.keySet().forEach(phrase -> phrase.forEach(sought::add));
    startTexts.forEach(sought::addStart);
    guessedStarts.forEach(words -> words.addTo(sought));
    if (inHeadline != null) {
      inHeadline.addTo(sought);
    }
    conjunctions.forEach(conjunction -> conjunction.all.forEach(word -> word.addTo(sought)));
  }

  /**
   * Adds those of the words of one of a listing's texts that have a start, or are of a phrase that
   * the listing has whole.
   *
   * @param inParts false if only synonyms and phrases of one distinct word count
   */
  void addAmong(
      Set<String> ofText, Listing listing, boolean inParts, DocBatch batch, Set<String> found) {
    for (List<String> phrase : phrases.keySet()) {
      if (Collections.disjoint(ofText, phrase)) {
        continue;
      }
      List<String> here = new ArrayList<>(phrase);
      here.retainAll(ofText);
      boolean isAllHere = here.size() == phrase.size() && !needsHeadline;
      if ((inParts || ofSynonyms.contains(phrase) || Set.copyOf(phrase).size() == 1)
          && (isAllHere || has(listing, phrase, batch))) {
        found.addAll(here);
      }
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
    return hasStartOf(word) || guessedStarts.stream().anyMatch(words -> words.includes(word));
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
    return !startTexts.isEmpty() && hasStartOf(TypoCandidates.textOf(word));
  }

  private boolean hasStartOf(String word) {
    for (String start : startTexts) {
      if (word.startsWith(start)) {
        return true;
      }
    }
    return false;
  }

  /** All but its completions and named listings, which are <i>unlisted</i>. */
  List<Form> forms() {
    if (forms == null) {
      List<Form> all = new ArrayList<>(phrases.size() + conjunctions.size());
      phrases.forEach((phrase, words) -> addForms(phrase, words, all));
      for (Conjunction conjunction : conjunctions) {
        all.add(new Form(List.of(), conjunction.all, needsHeadline));
      }
      if (inHeadline != null) {
        all.addAll(inHeadline.forms());
      }
      forms = all;
    }
    return forms;
  }

  /** A word has a term for each field that has lists of its own, and a phrase may span fields. */
  private void addForms(List<String> phrase, List<Sought> words, List<Form> all) {
    if (words.size() == phrase.size()) {
      all.add(new Form(words, List.of(), needsHeadline));
    } else if (phrase.size() == 1) {
      words.forEach(word -> all.add(new Form(List.of(word), List.of(), needsHeadline)));
    } else {
      all.add(
          new Form(
              List.of(), phrase.stream().map(word -> of(terms, word)).toList(), needsHeadline));
    }
  }

  boolean hasUnlisted() {
    return !starts.isEmpty()
        || !guessedStarts.isEmpty()
        || !named.isEmpty()
        || (inHeadline != null && inHeadline.hasUnlisted());
  }

  /** See {@link Form#isSpeltOut}. */
  boolean isSpeltOut() {
    return !hasUnlisted() && forms().stream().allMatch(form -> form.isSpeltOut);
  }

  /** See {@link Sought#segments}. */
  long segments() {
    long inAny = hasUnlisted() ? -1 : 0;
    for (Form form : forms()) {
      inAny |= form.segments;
    }
    return inAny;
  }

  /** Forms with the same have the same holders. Null if it is too long, or names a listing. */
  @Nullable MatchKey key() {
    if (!hasKey) {
      MatchKey.Builder spelling =
          MatchKey.of(MatchKey.Kind.FORMS).add(2 * forms().size() + (needsHeadline ? 1 : 0));
      forms().forEach(form -> spelling.add(form.key));
      spellStarts(spelling);
      if (inHeadline != null) {
        inHeadline.spellStarts(spelling);
      }
      key = named.isEmpty() ? spelling.build() : null;
      hasKey = true;
    }
    return key;
  }

  /** Adds the listings of the segment at an index that have any of the unlisted forms. */
  void addUnlisted(UnionPostings holders, int index, DocBatch batch) {
    if (inHeadline != null) {
      inHeadline.addUnlisted(holders, index, batch);
    }
    if (!needsHeadline) {
      addCompletions(holders, index, batch);
    } else if (!starts.isEmpty() || !guessedStarts.isEmpty()) {
      UnionPostings anywhere = emptyUnion(index, batch);
      addCompletions(anywhere, index, batch);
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
    if (holdersBySegment == null) {
      holdersBySegment = new UnionPostings[view.segments().size()];
    }
    UnionPostings holders = holdersBySegment[index];
    if (holders == null) {
      holders = emptyUnion(index, batch);
      holdersBySegment[index] = holders;
      for (Form form : forms()) {
        form.addTo(holders, index, batch);
      }
      addUnlisted(holders, index, batch);
    }
    return holders;
  }

  private void spellStarts(MatchKey.Builder spelling) {
    spelling.add(starts.size()).add(guessedStarts.size());
    starts.forEach(start -> start.spell(spelling));
    guessedStarts.forEach(words -> words.spell(spelling));
  }

  private WordForms inHeadline() {
    if (inHeadline == null) {
      inHeadline = new WordForms(terms, true);
    }
    return inHeadline;
  }

  private UnionPostings emptyUnion(int index, DocBatch batch) {
    return new UnionPostings(view.segments().get(index).segment().size(), batch);
  }

  private void addCompletions(UnionPostings holders, int index, DocBatch batch) {
    for (int start = 0; start < starts.size(); start++) {
      Postings written = starts.get(start).in(index);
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

  private boolean has(Listing listing, List<String> phrase, DocBatch batch) {
    List<Sought> words = phrases.getOrDefault(phrase, List.of());
    if (words.size() > phrase.size()) {
      return phrase.stream().allMatch(word -> of(terms, word).isIn(listing, needsHeadline, batch));
    }
    List<Postings> lists = Form.listsOf(words, listing.segment, needsHeadline);
    int[] doc = {listing.doc};
    return !lists.isEmpty()
        && lists.stream()
            .allMatch(list -> (needsHeadline ? list.keepHeadline(doc, 1) : list.keep(doc, 1)) == 1);
  }

  private Completions completionsOf(int start, DocBatch batch) {
    Completions known = completions.get(start);
    if (known == null) {
      known = new Completions(view, starts.get(start).term(), batch.aside());
      completions.set(start, known);
    }
    return known;
  }
}

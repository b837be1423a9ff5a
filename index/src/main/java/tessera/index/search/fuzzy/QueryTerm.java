package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.request.Leniency;
import tessera.index.segment.IndexView;
import tessera.index.segment.Segment;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;
import tessera.index.text.Synonyms;

/** One distinct word of a query, and all the ways in which a listing may have it. */
final class QueryTerm {
  /** Shorter starts would surprise: "mic" is not on the way to "mouse" for most shoppers. */
  private static final int MIN_PLURAL_START = 4;

  private final IndexView view;
  private final TypoFinder typoFinder;
  private final QueryWord word;
  private final int letters;
  private final boolean mayHaveTypos;

  /** A listing has the word if it has all the words of any of these. */
  private final List<List<String>> phrases = new ArrayList<>(1);

  /** Null unless it is unfinished. */
  private final @Nullable Term start;

  // Each is made on first use, for all segments. Many searches never come to their typos.

  /** The words of the phrases, in order, and then the start. */
  private @Nullable TermFinder exactTerms;

  private @Nullable Completions completions;
  private @Nullable Slips slips;

  private QueryTerm(
      IndexView view, TypoFinder typoFinder, QueryWord word, boolean unfinished, boolean typos) {
    this.view = view;
    this.typoFinder = typoFinder;
    this.word = word;
    String typed = word.typed();
    letters = word.word().codePointCount(0, word.word().length());
    start = unfinished ? Term.start(new BytesRef(typed)) : null;
    mayHaveTypos = typos;
    if (!unfinished || !word.word().startsWith(typed)) {
      add(List.of(word.word()));
    }
    if (unfinished && typed.codePointCount(0, typed.length()) >= MIN_PLURAL_START) {
      Plurals.hiddenCompletions(typed).forEach(form -> add(List.of(form)));
    }
  }

  /**
   * A synonym of a phrase stands in for each word of that phrase. So phrases may overlap, and a
   * listing with part of one still has those words.
   */
  static List<QueryTerm> allOf(
      IndexView view, String text, Leniency leniency, Synonyms synonyms, Runnable checkpoint) {
    TypoFinder typoFinder = new TypoFinder(view, checkpoint);
    List<QueryWord> typed = QueryWord.allOf(text);
    boolean endsUnfinished = leniency.unfinished(text, typed) != null;
    Map<String, QueryTerm> distinct = new LinkedHashMap<>();
    List<QueryTerm> byPlace = new ArrayList<>(typed.size());
    for (QueryWord word : typed) {
      boolean unfinished = endsUnfinished && byPlace.size() == typed.size() - 1;
      byPlace.add(
          distinct.computeIfAbsent(
              unfinished ? "" : word.word(),
              _ -> new QueryTerm(view, typoFinder, word, unfinished, leniency.typos())));
    }
    List<String> words = typed.stream().map(QueryWord::word).toList();
    for (int from = 0; from < words.size(); from++) {
      int end = Math.min(words.size(), from + Synonyms.MAX_PHRASE_WORDS);
      for (int to = from + 1; to <= end; to++) {
        for (List<String> synonym : synonyms.of(words.subList(from, to))) {
          byPlace.subList(from, to).forEach(sought -> sought.add(synonym));
        }
      }
    }
    return List.copyOf(distinct.values());
  }

  int letters() {
    return letters;
  }

  /** The listings of the segment at an index that have it without a typo. */
  UnionPostings exactlyIn(int index, DocBatch batch) {
    Segment segment = view.segments().get(index).segment();
    TermFinder finder = exactTerms();
    UnionPostings holders = new UnionPostings(segment.size(), batch);
    int term = 0;
    for (List<String> phrase : phrases) {
      addPhrase(finder, index, term, phrase.size(), holders);
      term += phrase.size();
    }
    if (start != null) {
      Postings written = finder.postings(index, term);
      if (written == null) {
        completions =
            completions == null ? new Completions(view, start, batch.aside()) : completions;
        completions.addLater(holders, index);
      } else {
        holders.add(written);
      }
    }
    return holders;
  }

  /** Adds those that have it with a typo. If there are none, returns {@code exact} itself. */
  UnionPostings looselyIn(int index, UnionPostings exact, DocBatch batch) {
    if (!mayHaveTypos) {
      return exact;
    }
    if (slips == null) {
      slips = new Slips(view, typos(), batch.aside());
    }
    return slips.with(exact, index);
  }

  private void add(List<String> phrase) {
    if (!phrases.contains(phrase)) {
      phrases.add(phrase);
    }
  }

  private TermFinder exactTerms() {
    if (exactTerms == null) {
      List<Term> terms = new ArrayList<>();
      for (List<String> phrase : phrases) {
        phrase.forEach(form -> terms.add(Term.word(new BytesRef(form))));
      }
      if (start != null) {
        terms.add(start);
      }
      exactTerms = TermFinder.ofEach(view, terms);
    }
    return exactTerms;
  }

  /** Leaves out what counts as having the word exactly. */
  private List<Term> typos() {
    List<Term> terms = new ArrayList<>();
    if (word.maxTypos() > 0) {
      Term itself = Term.word(new BytesRef(word.word()));
      for (Term typo : typoFinder.typosOf(word)) {
        if (!typo.equals(itself) && !(start != null && start.covers(typo))) {
          terms.add(typo);
        }
      }
    }
    return terms;
  }

  private static void addPhrase(
      TermFinder finder, int index, int firstTerm, int length, UnionPostings holders) {
    List<Postings> lists = new ArrayList<>(length);
    for (int term = firstTerm; term < firstTerm + length; term++) {
      Postings list = finder.postings(index, term);
      if (list == null) {
        return;
      }
      lists.add(list);
    }
    if (length == 1) {
      holders.add(lists.getFirst());
    } else {
      holders.addIntersection(lists);
    }
  }
}

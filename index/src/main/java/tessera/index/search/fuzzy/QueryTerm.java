package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.SearchedFields;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.MatchKey;
import tessera.index.search.plan.UnionPostings;
import tessera.index.terms.Term;
import tessera.index.text.QueryWord;
import tessera.index.text.SoughtWords;

/** One distinct word of a query, and all the ways in which a listing may have it. */
final class QueryTerm {

  final QueryWord word;

  /** What counts as having it exactly. */
  final WordForms exact;

  /** What else counts, as a typo does. */
  final WordForms guessed;

  /** Whether a rule applies to it as it was typed. */
  boolean hasSynonym;

  /** Whether it stands anywhere as more than a link between other words. */
  boolean isTelling;

  private final SoughtTerms terms;
  private final TypoFinder typoFinder;
  private final int letters;
  private final boolean unfinished;
  private boolean mayHaveTypos;
  private @Nullable DigitlessCompletions nearStarts;

  /** Whoever has that word, in any way, has this one loosely. */
  private @Nullable QueryTerm standIn;

  /** Made on first use, for all segments. Many searches never come to their typos. */
  private @Nullable TypoCandidates slips;

  // Each is made once all its forms have been added.
  private @Nullable SettledForms settledExact;
  private @Nullable SettledForms settledGuesses;

  /**
   * @param starts none, unless it is unfinished
   */
  QueryTerm(SoughtTerms terms, TypoFinder typoFinder, QueryWord word, List<String> starts) {
    this.terms = terms;
    this.typoFinder = typoFinder;
    this.word = word;
    exact = new WordForms(terms);
    guessed = new WordForms(terms);
    letters = word.word().codePointCount(0, word.word().length());
    unfinished = !starts.isEmpty();

    exact.addWord(word, starts);
  }

  int letters() {
    return letters;
  }

  void allowTypos() {
    mayHaveTypos = word.maxTypos() > 0;
  }

  boolean mayHaveTypos() {
    return mayHaveTypos;
  }

  /** Adds all that decides who has it loosely, given who has it exactly and its stand-in's. */
  void spellInexact(MatchKey.Builder spelling, List<QueryTerm> all) {
    spelling.add(letters).add(guessed.key()).add(all.indexOf(standIn));
    spelling.add(mayHaveTypos).add(nearStarts != null);
    if (mayHaveTypos) {
      spelling.add(word.word()).add(word.typed());
    }
    if (nearStarts != null) {
      nearStarts.spell(spelling);
    }
  }

  /** False if no listing of the segment at an index has it exactly. */
  boolean mayBeExactlyIn(int index) {
    return SoughtTerms.includes(settledExact().segments, index);
  }

  /** Whether anything but its exact forms counts. */
  boolean hasInexact() {
    return standIn != null || nearStarts != null || mayHaveTypos || !guessed.isEmpty();
  }

  /** False if {@link #addInexact} would add nothing. */
  boolean mayBeInexactlyIn(int index) {
    return standIn != null
        || nearStarts != null
        || mayHaveTypos
        || (!guessed.isEmpty() && SoughtTerms.includes(settledGuesses().segments, index));
  }

  /**
   * Allows the typos that are tried only for a word that no listing has.
   *
   * @param inShortStarts whether a start of four letters may have one too
   */
  void allowTyposOfUnknown(boolean inShortStarts, DocBatch batch) {
    mayHaveTypos = word.mayHaveTypoIfUnknown();
    if (unfinished && (inShortStarts ? mayHaveTypos : word.maxTypos() > 0)) {
      List<String> starts = typoFinder.startsNear(word);
      nearStarts = starts.isEmpty() ? null : new DigitlessCompletions(terms, starts, batch.aside());
    }
  }

  /** Lets a listing lack this word, which only links, if it has another. */
  void giveUpFor(QueryTerm other) {
    standIn = other.equals(this) ? null : other;
  }

  /** The listings of the segment at an index that have it without a typo. */
  UnionPostings exactlyIn(int index, DocBatch batch) {
    return settledExact().holdersIn(index, batch);
  }

  /**
   * Adds those that have it with a typo, or in any way that counts as one. It may leave out those
   * that also have it exactly, and are no less in the headline so.
   */
  void addInexact(UnionPostings holders, int index, DocBatch batch) {
    if (standIn != null) {
      holders.addAll(standIn.exactlyIn(index, batch));
      standIn.addInexact(holders, index, batch);
    }
    if (!guessed.isEmpty()) {
      settledGuesses().addTo(holders, index, batch);
    }
    if (terms.searched.lists != SearchedFields.Lists.HEADLINE) {
      addTypos(holders, index, batch);
    } else if (nearStarts != null || mayHaveTypos) {
      UnionPostings anywhere =
          new UnionPostings(terms.view.segments().get(index).segment().size(), batch);
      addTypos(anywhere, index, batch);
      holders.addHeadlinesOf(anywhere);
    }
  }

  private void addTypos(UnionPostings holders, int index, DocBatch batch) {
    if (nearStarts != null) {
      nearStarts.addLater(holders, index);
    }
    if (mayHaveTypos) {
      slips(batch).addTo(holders, index);
    }
  }

  /**
   * Those of the words of one of a listing's texts that count towards having it.
   *
   * @param hasExactly whether the listing has the word itself. Its parts then count for nothing.
   */
  Set<String> formsAmong(
      Set<String> ofText, WordForms.Listing listing, boolean hasExactly, DocBatch batch) {
    Set<String> found = new HashSet<>();
    exact.addAmong(ofText, listing, true, batch, found);
    guessed.addAmong(ofText, listing, !hasExactly, batch, found);
    if (mayHaveTypos || nearStarts != null) {
      for (String other : ofText) {
        if (isTypoOf(other, batch)) {
          found.add(other);
        }
      }
    }
    return found;
  }

  /** Adds all that {@link #formsAmong} may find. */
  void addTo(SoughtWords sought, DocBatch batch) {
    exact.addTo(sought);
    guessed.addTo(sought);
    if (mayHaveTypos) {
      slips(batch).addTo(sought);
    }
    if (nearStarts != null) {
      nearStarts.addTo(sought);
    }
  }

  boolean isTypoOf(String other, DocBatch batch) {
    return (mayHaveTypos && slips(batch).includes(other))
        || (nearStarts != null && nearStarts.includes(other));
  }

  private SettledForms settledExact() {
    settledExact = settledExact == null ? new SettledForms(terms, exact, null) : settledExact;
    return settledExact;
  }

  private SettledForms settledGuesses() {
    if (settledGuesses == null) {
      settledGuesses = new SettledForms(terms, guessed, settledExact());
    }
    return settledGuesses;
  }

  private TypoCandidates slips(DocBatch batch) {
    if (slips == null) {
      slips = new TypoCandidates(terms, typos(), batch.aside());
    }
    return slips;
  }

  /** Leaves out what counts as having the word exactly. */
  private List<Term> typos() {
    List<Term> others = new ArrayList<>();
    Term itself = Term.word(new BytesRef(word.word()));
    for (Term typo : typoFinder.typosOf(word)) {
      if (!typo.equals(itself) && !exact.hasStartOf(typo)) {
        others.add(typo);
      }
    }
    return others;
  }
}

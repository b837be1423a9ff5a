package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tessera.index.SearchContext;
import tessera.index.terms.Term;
import tessera.index.text.Alternative;
import tessera.index.text.QueryWord;
import tessera.index.text.Synonym;
import tessera.index.text.SynonymPhrase;

/**
 * The ways in which a listing may have each synonym of one search: all those that count when the
 * synonym is typed. Each is worked out once, however often the query has its phrase.
 */
final class SynonymForms {
  private enum Degree {
    EXACT,
    GUESSED,
    MISTYPED
  }

  private record Key(String text, String beside, Degree degree) {}

  /** The query's own guesses go through it too. */
  final GuessFilter guesses;

  private final SoughtTerms terms;
  private final List<String> typed;
  private final TypoFinder typoFinder;
  private final Census census;
  private final HolderCounter holders;
  private final SearchContext context;
  private final Map<String, SynonymPhrase> phrases = new HashMap<>();
  private final Map<Key, WordForms> made = new HashMap<>();
  private boolean hasLooseForms;

  SynonymForms(
      SoughtTerms terms,
      List<String> typed,
      TypoFinder typoFinder,
      Census census,
      HolderCounter holders,
      SearchContext context) {
    this.terms = terms;
    guesses = new GuessFilter(terms.view, terms.searched.analysis);
    this.typed = typed;
    this.typoFinder = typoFinder;
    this.census = census;
    this.holders = holders;
    this.context = context;
  }

  WordForms exactly(Synonym synonym) {
    return of(synonym, Degree.EXACT);
  }

  /** The further ways, which rank as typos do. */
  WordForms loosely(Synonym synonym, boolean typos) {
    return of(synonym, typos ? Degree.MISTYPED : Degree.GUESSED);
  }

  /** Whether {@link #loosely} has given any. */
  boolean hasLooseForms() {
    return hasLooseForms;
  }

  Stream<Alternative> wholeSpellings(Synonym synonym) {
    return phraseOf(synonym.text()).wholeSpellings().stream()
        .map(words -> new Alternative(synonym.from(), synonym.to(), words));
  }

  private WordForms of(Synonym synonym, Degree degree) {
    return made.computeIfAbsent(new Key(synonym.text(), synonym.beside(), degree), this::make);
  }

  private WordForms make(Key key) {
    context.check();
    SynonymPhrase phrase = phraseOf(key.text);
    List<Alternative> others = new ArrayList<>(0);
    WordForms forms = new WordForms(terms);
    if (key.degree != Degree.EXACT) {
      others.addAll(guesses.guessesAt(phrase.query()));
      if (key.degree == Degree.MISTYPED) {
        addTypos(phrase.query().words(), others);
      }
      if (others.isEmpty()) {
        return forms;
      }
      hasLooseForms = true;
    }
    others.addAll(phrase.query().alternatives());
    phrase.written().forEach(words -> forms.add(with(key.beside, words)));
    List<Alternative> partial = new ArrayList<>(0);
    for (Alternative other : others) {
      if (phrase.isAll(other)) {
        forms.add(new Alternative(0, 1, with(key.beside, other.words()), other.needsHeadline()));
      } else {
        partial.add(other);
      }
    }
    if (!partial.isEmpty()) {
      List<WordForms> each =
          with(key.beside, phrase.query().forms()).stream().map(this::justWord).toList();
      partial.forEach(other -> each.subList(other.from(), other.to()).forEach(w -> w.add(other)));
      forms.addConjunction(each);
    }
    return forms;
  }

  /**
   * A word that enough listings have is spelt right, as it would be if it were typed alone. One of
   * the query's own has been decided on already.
   */
  private void addTypos(List<QueryWord> words, List<Alternative> others) {
    for (int place = 0; place < words.size(); place++) {
      QueryWord word = words.get(place);
      int enough = word.maxTypos() > 0 ? MatchTiers.ENOUGH : 1;
      if (word.mayHaveTypoIfUnknown()
          && !typed.contains(word.word())
          && !census.hasAtLeast(
              new Census.Question(Census.Kind.HOLDERS_OF_SYNONYM, word.word(), enough),
              holders.listed(justWord(word.word())))) {
        for (Term typo : typoFinder.typosOf(word)) {
          others.add(new Alternative(place, place + 1, List.of(TypoCandidates.textOf(typo))));
        }
      }
    }
  }

  private SynonymPhrase phraseOf(String text) {
    return phrases.computeIfAbsent(text, _ -> SynonymPhrase.of(text, terms.searched.analysis));
  }

  private WordForms justWord(String word) {
    return WordForms.of(terms, word);
  }

  private static List<String> with(String beside, List<String> words) {
    return beside.isEmpty() ? words : Stream.concat(words.stream(), Stream.of(beside)).toList();
  }
}

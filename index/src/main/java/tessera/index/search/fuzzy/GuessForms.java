package tessera.index.search.fuzzy;

import java.util.List;
import tessera.index.search.plan.DocBatch;
import tessera.index.text.HalfTypedGuess;
import tessera.index.text.PartSynonym;
import tessera.index.text.QueryWord;
import tessera.index.text.Synonym;
import tessera.index.text.WordGuesses;
import tessera.index.text.WordSplit;

/** Gives {@link WordForms} the guesses that are more than a phrase. */
record GuessForms(SoughtTerms terms, DocBatch batch) {
  void addHalfTyped(HalfTypedGuess guess, WordForms forms) {
    switch (guess) {
      case HalfTypedGuess.Joined joined -> {
        WordForms place = forms.confined(joined.needsHeadline());
        place.addHiddenCompletions(joined.start());
        if (joined.hasDigit()) {
          place.addStart(joined.start());
        } else {
          place.add(new DigitlessCompletions(terms, List.of(joined.start()), batch.aside()));
        }
      }
      case HalfTypedGuess.Split(int _, WordSplit parts) ->
          forms.confined(!parts.hasTellingStart()).addParts(partsOf(parts, true));
    }
  }

  /** Adds each split of a word of which a part has synonyms. Takes just that word's. */
  void addWithSynonyms(
      QueryWord word,
      boolean unfinished,
      List<PartSynonym> synonyms,
      SynonymForms synonymForms,
      WordForms forms) {
    for (WordSplit split : WordGuesses.splitsForRules(word)) {
      List<PartSynonym> own =
          synonyms.stream().filter(one -> one.first().equals(split.first().typed())).toList();
      if (!own.isEmpty()) {
        List<WordForms> parts = partsOf(split, unfinished && split.hasTellingStart());
        for (PartSynonym synonym : own) {
          parts
              .get(synonym.isOfFirst() ? 0 : 1)
              .addAll(synonymForms.exactly(new Synonym(0, 1, synonym.text(), "")));
        }
        forms.addParts(parts);
      }
    }
  }

  private List<WordForms> partsOf(WordSplit split, boolean unfinished) {
    WordForms first = new WordForms(terms);
    WordForms second = new WordForms(terms);
    first.addWord(split.first(), List.of());
    second.addWord(split.second(), unfinished ? List.of(split.second().typed()) : List.of());
    split.firstStems(terms.searched.analysis).forEach(stem -> first.add(List.of(stem)));
    split.secondStems(terms.searched.analysis).forEach(stem -> second.add(List.of(stem)));
    return List.of(first, second);
  }
}

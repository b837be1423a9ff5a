package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the text of a query asks for, whatever the listings are.
 *
 * @param words in order, repeats included, stop words left out
 * @param typed the same with the stop words
 * @param runs those of unspaced scripts, from analysis 2 on
 * @param starts if the last word is unfinished, what it may be the start of: first of all, as typed
 * @param alternatives other spellings, which count as the words themselves do
 * @param completions like those, but the one word of each is the start of any word
 * @param fallbacks the {@link WordGuesses} that cannot be made from the words alone, with any
 *     plural
 * @param links the places of the stop words that are none in some text field. If no listing has
 *     every word, one has each of these if it has the {@linkplain #firstTellingPlace first other
 *     word} in any way. One that has only these is no match, whatever the fields' languages.
 * @param wholeWords a listing is a better match if its headline has all these too: each code that
 *     was typed with links, as one word, and its {@link WholeMeasures}, or else the unfinished word
 *     as it stands
 * @param ids a listing with one of these ids has every word
 */
public record ParsedQuery(
    List<QueryWord> words,
    List<TypedWord> typed,
    List<UnspacedRun> runs,
    List<String> starts,
    List<Alternative> alternatives,
    List<Alternative> completions,
    List<Alternative> fallbacks,
    List<Integer> links,
    List<Alternative> wholeWords,
    List<String> ids) {

  /** A part of a split word as a finished query. */
  public static ParsedQuery ofPart(QueryWord part, Analysis analysis) {
    return new ParsedQuery(
        List.of(part),
        List.of(new TypedWord(part, 0, true, false)),
        List.of(),
        List.of(),
        Stems.ofWord(part.typed(), analysis).stream()
            .map(stem -> new Alternative(0, 1, List.of(stem)))
            .toList(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }

  /**
   * The same, unless it is an id that holds no word, such as "-----". That gets a word which no
   * text has, so only the listing with the id matches.
   */
  public ParsedQuery withWordForId() {
    return words.isEmpty() && !ids.isEmpty()
        ? new ParsedQuery(
            List.of(new QueryWord("-", "-", false)),
            typed,
            runs,
            starts,
            alternatives,
            completions,
            fallbacks,
            links,
            wholeWords,
            ids)
        : this;
  }

  /** A finished query of which each word that has stems is found only by those. */
  ParsedQuery byStems() {
    List<Alternative> stems =
        alternatives.stream().filter(other -> Language.isStem(other.words().getFirst())).toList();
    List<QueryWord> stemmed = new ArrayList<>(words);
    for (Alternative stem : stems) {
      String word = stem.words().getFirst();
      stemmed.set(stem.from(), new QueryWord(word, word, false));
    }
    return new ParsedQuery(
        stemmed,
        IntStream.range(0, stemmed.size())
            .mapToObj(place -> new TypedWord(stemmed.get(place), place, true, false))
            .toList(),
        List.of(),
        List.of(),
        stems,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }

  /** The last word, if it may be just the start of one. */
  public @Nullable QueryWord unfinished() {
    return starts.isEmpty() ? null : words.getLast();
  }

  /** The first that is not among the links. The last word is never one. */
  public int firstTellingPlace() {
    int place = 0;
    while (place < links.size() && links.get(place) == place) {
      place++;
    }
    return place;
  }

  /** Whether a headline may have every word, and yet have one only as a piece of 1-1/2. */
  public boolean hasMeasure() {
    return wholeWords.stream().anyMatch(whole -> WholeMeasures.isOne(whole.words().getFirst()));
  }

  /** The {@link QueryWord#word} of each. */
  public List<String> forms() {
    List<String> forms = new ArrayList<>(words.size());
    words.forEach(word -> forms.add(word.word()));
    return forms;
  }

  /**
   * Whether another spelling or a synonym may stand for one of the {@link #wholeWords}: it covers
   * all of that, and is not just the query's own words. Nor may it have a measure's number, which
   * could be a piece of another.
   */
  public boolean standsFor(Alternative whole, Alternative other) {
    return other.from() <= whole.from()
        && whole.to() <= other.to()
        && !(WholeMeasures.isOne(whole.words().getFirst())
            && other.words().stream().anyMatch(word -> word.contains(numberAt(whole.from()))))
        && !QueryWord.haveForms(words.subList(other.from(), other.to()), other.words());
  }

  private String numberAt(int place) {
    return words.get(place).word().replaceFirst("\\D+$", "");
  }
}

package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the text of a query asks for, whatever the listings are.
 *
 * @param words in order, repeats included, stop words left out
 * @param typed the same with the stop words
 * @param starts if the last word is unfinished, what it may be the start of: first of all, as typed
 * @param alternatives other spellings, which count as the words themselves do
 * @param completions like those, but the one word of each is the start of any word
 * @param fallbacks those that count only if no listing matches without them, besides the joined
 *     words of {@link #allFallbacks}
 * @param links the places of other languages' stop words. When the fallbacks count, a listing has
 *     each of these if it has the {@linkplain #firstTellingPlace first other word} in any way.
 * @param wholeWords a listing is a better match if its headline has all these too: each code that
 *     was typed with links, as one word, or else the unfinished word as it stands
 * @param ids a listing with one of these ids has every word
 */
public record ParsedQuery(
    List<QueryWord> words,
    List<TypedWord> typed,
    List<String> starts,
    List<Alternative> alternatives,
    List<Alternative> completions,
    List<Alternative> fallbacks,
    List<Integer> links,
    List<Alternative> wholeWords,
    List<String> ids) {
  private static final int MIN_JOINED_LETTERS = 5;

  /**
   * The same, unless it is an id that holds no word, such as "-----". That gets a word which no
   * text has, so only the listing with the id matches.
   */
  public ParsedQuery withWordForId() {
    return words.isEmpty() && !ids.isEmpty()
        ? new ParsedQuery(
            List.of(new QueryWord("-", "-", false)),
            typed,
            starts,
            alternatives,
            completions,
            fallbacks,
            links,
            wholeWords,
            ids)
        : this;
  }

  /** The same, as if each word and the next might be one. */
  ParsedQuery withoutBreaks() {
    List<TypedWord> bound =
        typed.stream()
            .map(word -> new TypedWord(word.word(), word.place(), word.counts(), true))
            .toList();
    return new ParsedQuery(
        words, bound, starts, alternatives, completions, fallbacks, links, wholeWords, ids);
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

  /** The {@link QueryWord#word} of each. */
  public List<String> forms() {
    List<String> forms = new ArrayList<>(words.size());
    words.forEach(word -> forms.add(word.word()));
    return forms;
  }

  /**
   * Whether another spelling or a synonym may stand for one of the {@link #wholeWords}: it covers
   * all of that, and is not just the query's own words.
   */
  public boolean standsFor(Alternative whole, Alternative other) {
    return other.from() <= whole.from()
        && whole.to() <= other.to()
        && !words.subList(other.from(), other.to()).stream()
            .map(QueryWord::word)
            .toList()
            .equals(other.words());
  }

  /** With each pair of neighbours as one word. Few searches come to need these. */
  public List<Alternative> allFallbacks() {
    List<Alternative> all = new ArrayList<>(fallbacks);
    for (int i = 0; i + 1 < words.size(); i++) {
      QueryWord left = words.get(i);
      QueryWord right = words.get(i + 1);
      String joined = left.typed() + right.typed();
      if (left.spelt()
          && right.spelt()
          && joined.length() >= MIN_JOINED_LETTERS
          && !Ascii.hasDigit(joined)) {
        all.add(new Alternative(i, i + 2, List.of(Plurals.fold(joined))));
      }
    }
    return all;
  }
}

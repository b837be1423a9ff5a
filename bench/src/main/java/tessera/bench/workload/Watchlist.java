package tessera.bench.workload;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The few listings of a {@link Market} that an oracle need hold to know the whole answer to some of
 * its searches. They are those of a few categories and a few sellers. They alone use certain words,
 * so a search for one of those is confined to them whatever else it asks.
 */
public final class Watchlist {
  static final String ID_MARK = "W";

  /** For the categories and the sellers each. */
  private static final int WANTED_LISTINGS = 30_000;

  private static final List<String> OWNERS =
      List.of("\"filter\":{\"category\":\"c", "\"filter\":{\"seller\":\"s");

  private final long oneIn;

  Watchlist(long listings) {
    oneIn = Math.clamp(listings / WANTED_LISTINGS, 32, MarketListings.CATEGORIES);
  }

  /** Takes the number of a category or of a seller. */
  boolean has(long owner) {
    return owner % oneIn == oneIn / 2;
  }

  public boolean hasId(String id) {
    return id.endsWith(ID_MARK);
  }

  /**
   * Whether a search of the market's, as compact JSON, can match only watched listings.
   *
   * @param q its words, or an empty string
   */
  public boolean confines(String search, String q) {
    for (String opening : OWNERS) {
      int start = search.indexOf(opening) + opening.length();
      if (start >= opening.length()
          && has(Long.parseLong(search, start, search.indexOf('"', start), 10))) {
        return true;
      }
    }
    int length = 0;
    int watchedLetters = 0;
    for (int i = 0; i <= q.length(); i++) {
      if (i < q.length() && q.charAt(i) != ' ') {
        length++;
        watchedLetters += Vocabulary.WATCHED_LETTERS.indexOf(q.charAt(i)) < 0 ? 0 : 1;
      } else if (watchedLetters > 0 && watchedLetters > edits(search, length)) {
        return true;
      } else {
        length = 0;
        watchedLetters = 0;
      }
    }
    return false;
  }

  /**
   * Whether no other listing bears on a shop's search in any way: on its typos, on the words that
   * it gives up, on its scores or on a facet.
   */
  public boolean isolates(JsonNode search) {
    if (search.has("pinned") || search.has("explain")) {
      return false;
    }
    if (search.has("q")) {
      return Stream.of(search.path("q").asString().strip().split(" ", -1))
          .allMatch(Watchlist::isolatesWord);
    }
    return Stream.of("category", "seller")
        .filter(name -> search.path("filter").path(name).isString())
        .filter(name -> has(Long.parseLong(search.at("/filter/" + name).asString().substring(1))))
        .anyMatch(
            name ->
                search
                    .path("facets")
                    .valueStream()
                    .noneMatch(
                        facet ->
                            facet.path("field").asString("").equals(name)
                                && facet.path("ignore_own_filter").asBoolean(false)));
  }

  /** Whether it keeps a watched letter through any typos. */
  static boolean isolatesWord(String word) {
    return word.toLowerCase(Locale.ROOT).startsWith(Vocabulary.WATCHED_START) && word.length() < 9;
  }

  /** How many of a word's letters may be other ones in a listing that it matches. */
  private static int edits(String search, int length) {
    if (length < 4 || !search.contains("\"typos\"")) {
      return 0;
    }
    return length < 9 ? 1 : 2;
  }
}

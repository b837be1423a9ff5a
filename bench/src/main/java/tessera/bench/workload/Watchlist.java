package tessera.bench.workload;

import java.util.List;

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

  /** How many of a word's letters may be other ones in a listing that it matches. */
  private static int edits(String search, int length) {
    if (length < 4 || !search.contains("\"typos\"")) {
      return 0;
    }
    return length < 9 ? 1 : 2;
  }
}

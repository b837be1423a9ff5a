package tessera.index.search.request;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.text.ParsedQuery;
import tessera.index.text.QueryWord;
import tools.jackson.databind.JsonNode;

/**
 * How freely a request lets the words of {@code q} be matched.
 *
 * @param prefix the last word may be the start of a word
 * @param most listings that lack some words may match, if few have them all
 * @param candidatesIfShort see {@link #candidates}
 * @param shopper the text may have {@link QueryOperators}, and a start of four letters a typo
 */
public record MatchOptions(
    boolean prefix,
    boolean typos,
    boolean most,
    boolean synonyms,
    int candidatesIfShort,
    int candidatesIfLong,
    boolean shopper) {
  public static final int MAX_NEAR_WORDS = 64;
  private static final int MAX_WORDS_OF_TWO_EDITS = 16;

  /**
   * A longer query is often a pasted title, whose product lies deeper. See
   * journal/cheaper-pages.md.
   */
  private static final int MAX_SHORT_WORDS = 5;

  static MatchOptions read(RequestBody body) {
    return new MatchOptions(
        // Finds listings while the last word is being typed. Off, since a finished word would also
        // find longer ones: turn it on in a search box. Its gain in hits was not measured. See
        // journal/prefix-lists.md.
        body.read("prefix", RequestBody::flag).orElse(false),
        // Finds misspelt words. Off, since it adds listings that lack the words, and at 4M listings
        // a
        // node answered 10,100 such searches a second: turn it on for what shoppers type. Its gain
        // in hits was not measured. See journal/typo-look-up.md.
        body.read("typos", RequestBody::flag).orElse(false),
        // "most" finds a product despite stray words; by another shop's title, all words find it
        // only 27 to 52% of the time. Off, since its hits may lack words: turn it on for long or
        // pasted queries, and not to select listings. See journal/most-words.md.
        body.read("match", MatchOptions::isMost).orElse(false),
        body.read("synonyms", RequestBody::flag).orElse(true),
        Relevance.candidates(body, true),
        Relevance.candidates(body, false),
        Preset.isShopper(body));
  }

  /** Once one of so many words is given up, more are until this many listings have the rest. */
  public int candidates(int wordCount) {
    return wordCount <= MAX_SHORT_WORDS ? candidatesIfShort : candidatesIfLong;
  }

  /** Whether there may be matches that do not have every word exactly. */
  public boolean admitsNear() {
    return typos || most;
  }

  void requireFewEnough(ParsedQuery query, int wordCount) {
    if (admitsNear() && wordCount > MAX_NEAR_WORDS) {
      throw TOO_LARGE.because(
          "q: may hold up to %d distinct words with typos or match \"most\""
              .formatted(MAX_NEAR_WORDS));
    }
    if (typos
        && wordCount > MAX_WORDS_OF_TWO_EDITS
        && query.words().stream().distinct().filter(word -> word.maxTypos() == 2).count()
            > MAX_WORDS_OF_TWO_EDITS) {
      throw TOO_LARGE.because(
          "q: may hold up to %d distinct words of nine letters or more with typos"
              .formatted(MAX_WORDS_OF_TWO_EDITS));
    }
  }

  /** Adds what a text means beyond its words: starts and typos go by the words as typed. */
  void addTo(Fingerprint fingerprint, ParsedQuery query) {
    fingerprint.add((typos ? 1 : 0) | (most ? 2 : 0) | (synonyms ? 0 : 4));
    if (prefix || typos) {
      List<BytesRef> typed = new ArrayList<>(query.words().size());
      query.words().forEach(word -> typed.add(new BytesRef(word.typed())));
      fingerprint.add(typed);
      QueryWord unfinished = query.unfinished();
      fingerprint.add(unfinished == null ? 0 : unfinished.typed().hashCode());
      if (shopper && prefix && typos) {
        fingerprint.add(1);
      }
    }
  }

  private static boolean isMost(JsonNode value) {
    String match = value.isString() ? value.stringValue() : "";
    RequestBody.require(match.equals("all") || match.equals("most"), "must be \"all\" or \"most\"");
    return match.equals("most");
  }
}

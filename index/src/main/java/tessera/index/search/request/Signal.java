package tessera.index.search.request;

import java.util.Locale;

/** One part of a listing's score. Each is a share, from 0 to 1, and is multiplied by a weight. */
public enum Signal {
  /** Of the query's words, those that it has anywhere. */
  WORDS(40),
  /** Whether it has them all in its headline, in any way that counts as a match. */
  HEADLINE(20),
  /** Of the query, what its headline has as whole words, singular or plural. */
  WHOLE_WORD(50),
  /** Of the query, what its headline has just as it was typed. */
  EXACT_FORM(30),
  /** Of the query's pairs of neighbours, those that are neighbours in its title. */
  ADJACENT(15),
  /** Of its title's words, those that are in the query. */
  TITLE_SHARE(40),
  /** Of the others in the window, those with a lesser value in the rank field. */
  RANK(15);

  final int defaultWeight;
  public final String jsonName = name().toLowerCase(Locale.ROOT);

  Signal(int defaultWeight) {
    this.defaultWeight = defaultWeight;
  }
}

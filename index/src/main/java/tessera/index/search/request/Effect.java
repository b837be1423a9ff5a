package tessera.index.search.request;

/**
 * What becomes of a listing for which a condition holds. A guess at its words may show it or spare
 * it, but never hides it, and only the words as they were typed change it. See journal/guesses.md
 * and journal/typed-words.md.
 */
enum Effect {
  SHOWS,
  HIDES,
  CHANGES,
  SPARES;

  /** That of a condition under {@code $not}. */
  Effect negated() {
    return switch (this) {
      case SHOWS -> HIDES;
      case HIDES -> SHOWS;
      case CHANGES -> SPARES;
      case SPARES -> CHANGES;
    };
  }
}

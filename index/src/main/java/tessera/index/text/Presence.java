package tessera.index.text;

/** Whether a text has a word or a phrase. In ascending order. */
public enum Presence {
  ABSENT,
  /** Only by a guess, such as that the 4 of "A4" is a word. */
  GUESSED,
  /** It stands between spaces, and yet may be a piece, as the 1/2 of "1 1/2" is. */
  LIKELY,
  CERTAIN;

  boolean isInDoubt() {
    return this == GUESSED || this == LIKELY;
  }

  Presence and(Presence other) {
    return compareTo(other) <= 0 ? this : other;
  }

  Presence or(Presence other) {
    return compareTo(other) >= 0 ? this : other;
  }
}

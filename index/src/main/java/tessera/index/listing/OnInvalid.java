package tessera.index.listing;

/** What becomes of a batch that has invalid lines. */
public enum OnInvalid {
  REFUSE,
  /** Its {@link ValidLines} are the batch. */
  SKIP
}

package tessera.store.keys;

/**
 * Chooses the receipts that a look-up reads whole. The others come without their lists of ids,
 * counts and rejected lines, which can take megabytes however small the request for them is.
 */
public interface ListPolicy {
  ListPolicy NONE = (_, _, _) -> false;

  boolean wants(IdempotencyKey key, long digest, int storedBytes);

  /** Only a repeat is answered with the lists, and it has been charged for as many lines. */
  static ListPolicy forRepeatOf(long requestDigest) {
    return (_, digest, _) -> digest == requestDigest;
  }
}

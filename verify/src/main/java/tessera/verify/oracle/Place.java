package tessera.verify.oracle;

/** Where a page ended: the oracle's counterpart of a {@code next} cursor. */
public final class Place {
  final Placed lastHit;

  /** The snapshot of the first page, whose synonyms hold for all. */
  final long began;

  Place(Placed lastHit, long began) {
    this.began = began;
    this.lastHit = lastHit;
  }
}

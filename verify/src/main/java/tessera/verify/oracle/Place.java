package tessera.verify.oracle;

/** Where a page ended: the oracle's counterpart of a {@code next} cursor. */
public final class Place {
  final Placed lastHit;

  Place(Placed lastHit) {
    this.lastHit = lastHit;
  }
}

package tessera.verify.oracle;

/** Where a page ended: the oracle's counterpart of a {@code next} cursor. */
public final class Place {
  final Match lastHit;

  Place(Match lastHit) {
    this.lastHit = lastHit;
  }
}

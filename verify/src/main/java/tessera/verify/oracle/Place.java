package tessera.verify.oracle;

import java.util.List;

/** Where a page ended: the oracle's counterpart of a {@code next} cursor. */
public final class Place {
  final Placed lastHit;

  /** The snapshot of the first page, whose synonyms hold for all. */
  final long began;

  /**
   * The ids that composed pages have shown, in turn, less the unpinned ones that the pages have
   * since passed.
   */
  final List<String> shown;

  Place(Placed lastHit, long began, List<String> shown) {
    this.shown = shown;
    this.began = began;
    this.lastHit = lastHit;
  }
}

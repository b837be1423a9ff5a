package tessera.store.manifest;

import tessera.index.listing.FieldVersions;

/**
 * Which rows of versions a state has forgotten. Whatever reads rows asks this, so no answer depends
 * on whether a forgotten one has been removed yet. Both bounds only rise, and only with the seq.
 *
 * @param keptFromMillis see {@link Manifest#deletesKeptFromMillis}
 */
public record VersionRetention(long floor, long keptFromMillis) {
  public static VersionRetention of(Manifest state) {
    return new VersionRetention(
        state.config().limits().floor().value(), state.deletesKeptFromMillis());
  }

  /** Takes a row's rank, which is negative if its listing exists. */
  public boolean forgets(long deleteRank, FieldVersions versions) {
    return deleteRank >= 0 && (deleteRank < keptFromMillis || versions.newest() < floor);
  }
}

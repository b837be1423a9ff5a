package tessera.store.read;

import java.util.List;
import java.util.Optional;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.store.config.Config;
import tessera.store.id.Token;
import tessera.store.manifest.Manifest;

/**
 * One reader's pin on one committed state. Its memory stays mapped until it is closed. Any thread.
 */
public interface Snapshot extends AutoCloseable {
  /** Its name: the token's seq is the snapshot's number. */
  Token token();

  /** Whether its cluster was made from another, in which a seq may name another state. */
  default boolean hasAncestors() {
    return false;
  }

  IndexView index();

  /** The whole state, if this is a store's snapshot. */
  default Optional<Manifest> manifest() {
    return Optional.empty();
  }

  /**
   * The segments that hold the listings' versions and the remembered deletes, a row for each id.
   */
  List<LiveSegment> versions();

  /** A row of a delete before this time is forgotten, and only waits to be removed. */
  long deletesKeptFromMillis();

  /** The configuration that was in force in this state. */
  Config config();

  /** How many of its listings have yet to be indexed for the fields that are being added. */
  long listingsToIndex();

  /**
   * Whether this node has let the state go, so that the reader must close. The snapshot may live
   * on, after a merge or on another node: {@link Snapshots#at} pins it again or says why it cannot.
   */
  boolean isRevoked();

  /** Safe to repeat. */
  @Override
  void close();
}

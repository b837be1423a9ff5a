package tessera.cluster.fresh;

import java.util.Optional;

/** Whether reads may be served, and how far into this node's store they may see. Any thread. */
public interface ReadPoint {
  long NO_LIMIT = Long.MAX_VALUE;

  /** A read must ask before it takes its snapshot. */
  boolean isServing();

  /** The same for a read that names its snapshot. */
  default boolean servesNamedSnapshots() {
    return isServing();
  }

  /** What keeps it from serving, if that lies with other nodes. */
  default Optional<String> obstacle() {
    return Optional.empty();
  }

  /** The newest snapshot that a read may have, or {@link #NO_LIMIT} for the store's newest. */
  default long seqLimit() {
    return NO_LIMIT;
  }

  /** Call it on the loop when the node moves to a new cluster. */
  default void forgetSeqs() {}
}

package tessera.cluster.replication;

import java.util.List;
import tessera.cluster.group.Member;
import tessera.store.part.Blob;

/** Where a node's log comes from, as far as its children need to know. */
public interface LogSource {
  /** The names from the primary down to this node, as far as it knows them. */
  List<String> path();

  /** Merge outputs that are held here and should be copied ahead. */
  default List<Blob> offers() {
    return List.of();
  }

  /** Whether this node is behind because a large record is on its way, here or further up. */
  default boolean awaitsLargeRecord() {
    return false;
  }

  /** Whether this node writes the log. */
  default boolean leads() {
    return false;
  }

  /** Whether a child gets uncommitted records and must sync them. */
  default boolean isStandby(Member child) {
    return false;
  }
}

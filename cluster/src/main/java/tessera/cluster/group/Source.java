package tessera.cluster.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.store.id.Lineage;
import tessera.store.part.SourceShare;

/**
 * The cluster that a follower was made to follow, that it has handed over to, or that has deposed
 * it.
 *
 * @param peers HOST:PORT of some of its nodes, any one of which names the others
 * @param release if this cluster has handed the writes over to it, the last time that it did; or
 *     its deposing
 */
public record Source(
    long clusterId,
    long historyId,
    int partitions,
    List<String> peers,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Lineage release) {
  public Source(long clusterId, long historyId, int partitions, List<String> peers) {
    this(clusterId, historyId, partitions, peers, null);
  }

  public Source at(List<String> others) {
    return new Source(clusterId, historyId, partitions, others, release);
  }

  public Source after(Lineage released) {
    return new Source(clusterId, historyId, partitions, peers, released);
  }

  /** What a log begins as that is new, or has lost the release. */
  public Lineage firstLineage() {
    if (release == null) {
      return Lineage.copying(historyId, partitions);
    }
    return release.copies() ? release.following(Lineage.Role.COPYING, partitions) : release;
  }

  /** Why a cluster with so many partitions cannot follow it, if it cannot. */
  public Optional<String> objectionToFollowerOf(int own) {
    return SourceShare.isPossible(own, partitions)
        ? Optional.empty()
        : Optional.of(
            "a follower must have a multiple or a divisor of its source's partitions, which are "
                + partitions);
  }
}

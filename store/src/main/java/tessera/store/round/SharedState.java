package tessera.store.round;

import java.util.List;
import tessera.store.config.AncestorCluster;
import tessera.store.config.Config;

/** What every group of a partitioned cluster has alike, at the end of one round. */
public record SharedState(
    long round,
    long seq,
    long servedMillis,
    List<InheritedTerm> inherited,
    List<RoundTerm> terms,
    List<AncestorCluster> ancestors,
    Config config) {
  public List<Long> ancestorIds() {
    return ancestors.stream().map(AncestorCluster::clusterId).toList();
  }
}

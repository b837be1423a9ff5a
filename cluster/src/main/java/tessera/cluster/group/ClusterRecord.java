package tessera.cluster.group;

import tessera.store.Config;

/** The coordinator's one compare-and-set record. Only the roster changes after {@code init}. */
public record ClusterRecord(long clusterId, Config config, Roster roster) {
  public ClusterRecord with(Roster next) {
    return new ClusterRecord(clusterId, config, next);
  }
}

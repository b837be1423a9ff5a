package tessera.cluster.group;

import tessera.store.Config;
import tessera.store.Formats;

/** The coordinator's one compare-and-set record. Only the roster changes after {@code init}. */
public record ClusterRecord(long clusterId, Config config, Roster roster) {
  /** An earlier release's {@code init} writes a new cluster's record in place of a lost one too. */
  public boolean mayStandInForALostOne() {
    return roster.equals(Roster.INITIAL) && config.formats().log() <= Formats.SECOND_LOG;
  }

  public ClusterRecord with(Roster next) {
    return new ClusterRecord(clusterId, config, next);
  }
}

package tessera.cluster.api;

import java.util.Locale;
import tessera.store.id.GroupId;

/** What a node does for its group. */
public enum Role {
  PRIMARY,
  STANDBY,
  REPLICA;

  /** What clients are told. A cluster has one primary, so a partition's is called its builder. */
  public String nameIn(GroupId group) {
    return this == PRIMARY && !group.ordersWrites() ? "builder" : name().toLowerCase(Locale.ROOT);
  }
}

package tessera.cluster.api;

/** What a node does for the cluster, as clients are told. */
public enum Role {
  PRIMARY,
  STANDBY,
  REPLICA
}

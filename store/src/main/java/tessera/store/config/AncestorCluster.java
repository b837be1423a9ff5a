package tessera.store.config;

/**
 * A cluster whose log another has inherited, by a restore or a recovery.
 *
 * @param lastSeq the last that the two share. Each has its own seqs after that.
 */
public record AncestorCluster(long clusterId, long lastSeq) {}

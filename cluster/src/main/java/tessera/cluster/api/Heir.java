package tessera.cluster.api;

import tessera.store.id.Token;

/**
 * The cluster of another layout to which this one has handed over.
 *
 * @param last the newest snapshot that this node can have answered from by itself
 */
public record Heir(StandIns nodes, Token last, boolean isAnswering) {}

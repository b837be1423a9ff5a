package tessera.cluster.api;

/**
 * What a node has moved since its process started.
 *
 * @param writtenBytes to its files: the log, merged segments and checkpoints
 * @param receivedBytes from other nodes, framing included
 */
public record IoTotals(long writtenBytes, long receivedBytes) {}

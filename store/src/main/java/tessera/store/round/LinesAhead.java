package tessera.store.round;

import tessera.index.listing.BatchShare;
import tessera.store.id.Epoch;

/**
 * A queued batch's lines for one partition, which cross the network and are parsed while an earlier
 * round is open. They commit the builder to nothing.
 *
 * @param lastRound the builder keeps them until it has published a round after this one
 */
public record LinesAhead(Epoch primary, long batchId, long lastRound, BatchShare lines) {}

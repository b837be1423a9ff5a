package tessera.store.config;

import java.time.Duration;

/**
 * A lower lag limit that does not yet bind every replica. It takes a seq, so a replica that has not
 * replayed it can reach no later proof of freshness, and stops serving once the old limit has
 * passed.
 *
 * @param since the seq that it took
 */
public record PendingLag(Duration maxLag, long since) {}

package tessera.verify.check;

import java.time.Duration;
import tessera.index.schema.Schema;

/**
 * What the cluster was created with.
 *
 * @param diskLimitReachable whether pinned bytes may have passed their limit, which excuses the
 *     expiry of any snapshot but the newest
 */
public record Rules(
    Schema schema,
    Duration maxLag,
    Duration pinLease,
    Duration maxPinAge,
    boolean diskLimitReachable) {}

package tessera.bench.faults;

import java.time.Duration;
import java.util.Optional;

/**
 * The times that scripts go by.
 *
 * @param hold how long every fault lasts, in place of what its script would choose
 * @param healLimit the longest that the cluster may take over anything
 */
record Timing(Duration maxLag, Optional<Duration> hold, Duration healLimit) {}

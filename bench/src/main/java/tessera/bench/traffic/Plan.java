package tessera.bench.traffic;

import java.time.Duration;

/**
 * How much traffic to send. A rate or count of zero leaves that kind out.
 *
 * @param readsPerSecond searches and gets, over all nodes together
 * @param checkedShare the share of searches whose hits are kept for the checker
 * @param exports how many run at any time
 * @param exportTime how long the reading of each is spread over
 */
public record Plan(
    long seed,
    long listings,
    int updatesPerSecond,
    int batchLines,
    int readsPerSecond,
    double checkedShare,
    int exports,
    Duration exportTime,
    int probesPerSecond) {}

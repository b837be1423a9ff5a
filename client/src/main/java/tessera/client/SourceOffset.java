package tessera.client;

/**
 * How far a feed may have written the records of one of its own logs, such as a Kafka partition.
 *
 * @param log the feed's name for it, from 0 up
 * @param offset no record from this one on has been written
 * @param leaderEpoch those before it came from this leader of that log, or an earlier one
 */
public record SourceOffset(long log, long offset, long leaderEpoch) {}

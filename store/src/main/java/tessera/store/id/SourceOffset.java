package tessera.store.id;

/**
 * How far a feed may have written the records of one of its own logs, such as a Kafka partition.
 *
 * @param log as in an operation's origin
 * @param offset no record from this one on has been written
 * @param leaderEpoch those before it came from this leader of that log, or an earlier one
 */
public record SourceOffset(long log, long offset, long leaderEpoch) {}

package tessera.store.round;

import org.jspecify.annotations.Nullable;

/**
 * How far the rounds in a log go, committed or not.
 *
 * @param seq the last of that round
 * @param prepared in a partition, the attempt at the next round that it has prepared
 */
public record RoundsEnd(long round, long seq, @Nullable Attempt prepared) {}

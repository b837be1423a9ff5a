package tessera.store.id;

import org.jspecify.annotations.Nullable;

/**
 * How far a follower has come in the log of one of its source's groups.
 *
 * @param timeline the one whose owner has that log
 * @param after null before the timeline's first record, whose place only its owner knows
 */
public record StreamPosition(long timeline, @Nullable LogId after) {}

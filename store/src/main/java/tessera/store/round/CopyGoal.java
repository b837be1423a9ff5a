package tessera.store.round;

/**
 * What a follower's primary asks its builders to prepare: the source's state after one round.
 *
 * @param byImage whether they must take an image of it, and not the records that lead to it
 */
public record CopyGoal(RoundsEnd ofSource, boolean byImage) {}

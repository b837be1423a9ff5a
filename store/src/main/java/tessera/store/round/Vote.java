package tessera.store.round;

import java.util.List;

/**
 * A builder's answer to a {@link Proposal}.
 *
 * @param prepared whether its group has committed a {@code PREPARE} with just those batches that it
 *     accepted and that were not supposed refused
 * @param verdicts one for each entry
 */
public record Vote(Attempt attempt, boolean prepared, List<Verdict> verdicts) {}

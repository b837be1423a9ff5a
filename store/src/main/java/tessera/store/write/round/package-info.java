/**
 * How does a write cross partitions?
 *
 * <p>A <i>round</i> takes the place of a flush, by two-phase commit. The primary's {@code
 * RoundRunner} proposes it and logs the decision, and each builder works out its vote in a {@code
 * Ballot}. Batches get the verdicts that they would get one after another on the whole catalogue.
 * Belongs to the loop, but for parsing a builder's lines.
 */
@NullMarked
package tessera.store.write.round;

import org.jspecify.annotations.NullMarked;

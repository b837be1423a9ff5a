package tessera.store.round;

import tessera.store.id.Epoch;

/**
 * A primary's epoch, and the first seq that it gave or would have given.
 *
 * @param epoch {@link Epoch#NONE} for seqs whose writes some partition has lost
 */
public record RoundTerm(Epoch epoch, long firstSeq) {}

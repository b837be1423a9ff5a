package tessera.store.round;

import tessera.store.id.Epoch;

/**
 * An epoch from before a restored cluster's first round.
 *
 * @param openingSeq above {@code seqBefore} if it passed over seqs that were given up
 */
public record InheritedTerm(Epoch epoch, long seqBefore, long openingSeq) {}

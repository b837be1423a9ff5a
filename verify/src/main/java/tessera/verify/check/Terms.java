package tessera.verify.check;

import java.util.OptionalLong;

/**
 * Which snapshot a read asked for, with its token and cursor turned into seqs.
 *
 * @param exactly from {@code at} or a cursor; empty for a read of the newest snapshot
 * @param atUnnamedSeq whether {@code at} is a seq that no read had named, and so may be no snapshot
 * @param mayWait whether it asks for anything that a node may not have yet
 */
record Terms(
    long atLeast, OptionalLong exactly, boolean fresh, boolean atUnnamedSeq, boolean mayWait) {}

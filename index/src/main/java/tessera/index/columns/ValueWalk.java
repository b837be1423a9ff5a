package tessera.index.columns;

import tessera.index.updates.PatchIndex;

/**
 * A pass through candidates in order of one numeric field. A doc may come under a value that it no
 * longer has, or twice. It speaks of <i>keys</i>, which ascend in either direction: a key is a
 * value, with its bits flipped if the walk descends.
 */
public interface ValueWalk {
  /** A read may give this many docs more than were asked for. */
  int SLACK = PatchIndex.LEAF_SIZE + 1;

  /** Whether it has nothing more to give. */
  boolean isDone();

  /** Every doc whose key is from the first up to just before this one has been given. */
  long reachedKey();

  /** Of the docs with the reached key, those before this one have been given too. */
  default int reachedDoc() {
    return 0;
  }

  /**
   * Gives about so many more candidates, and returns how many. It may pass over those with a
   * greater key than the last that is wanted.
   */
  int read(long lastKey, int want, int[] docs);
}

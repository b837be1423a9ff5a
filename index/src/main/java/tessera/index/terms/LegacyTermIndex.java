package tessera.index.terms;

import java.util.function.IntPredicate;
import tessera.index.io.HashIndex;

/** That of formats 4 and 5, which takes three dependent reads to name a block. */
record LegacyTermIndex(HashIndex index) implements TermIndex {
  @Override
  public long homeOffset(int hash) {
    return index.bucketOffset(hash);
  }

  @Override
  public int likelyBlock(int hash) {
    int slot = index.likelySlot(hash, index.bucket(hash));
    return slot == HashIndex.NONE ? NONE : index.place(slot);
  }

  @Override
  public int firstBlock(int hash, IntPredicate test) {
    if (HashIndex.isCrowded(index.bucket(hash))) {
      return CROWDED;
    }
    for (int slot = HashIndex.NONE; (slot = index.nextSlot(hash, slot)) != HashIndex.NONE; ) {
      int block = index.place(slot);
      if (test.test(block)) {
        return block;
      }
    }
    return NONE;
  }
}

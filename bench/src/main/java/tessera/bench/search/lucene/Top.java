package tessera.bench.search.lucene;

/** The best hits so far. A key is a tier or a sort key, above the listing's rank. */
final class Top {
  static final int LIMIT = 20;

  final long[] keys = new long[LIMIT];
  final int[] docs = new int[LIMIT];
  final Leaf[] leaves = new Leaf[LIMIT];
  int count;

  boolean isFull() {
    return count == LIMIT;
  }

  int worstValue() {
    return isFull() ? value(LIMIT - 1) : Integer.MAX_VALUE;
  }

  int value(int index) {
    return (int) (keys[index] >>> Integer.SIZE);
  }

  /** No document of the leaf from here on can displace a hit of the worst one's tier. */
  int bound(Leaf leaf) {
    return isFull() ? leaf.bound((int) keys[LIMIT - 1]) : leaf.maxDoc;
  }

  /** A listing that is already here stays where it is. */
  void offer(int value, Leaf leaf, int doc) {
    int rank = leaf.columns.ranks[doc];
    long key = ((long) value << Integer.SIZE) | rank;
    if (isFull() && key >= keys[LIMIT - 1]) {
      return;
    }
    for (int i = 0; i < count; i++) {
      if ((int) keys[i] == rank) {
        return;
      }
    }
    int i = isFull() ? LIMIT - 1 : count++;
    for (; i > 0 && keys[i - 1] > key; i--) {
      keys[i] = keys[i - 1];
      docs[i] = docs[i - 1];
      leaves[i] = leaves[i - 1];
    }
    keys[i] = key;
    docs[i] = doc;
    leaves[i] = leaf;
  }
}

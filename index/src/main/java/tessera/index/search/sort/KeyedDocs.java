package tessera.index.search.sort;

import org.apache.lucene.util.IntroSorter;

/** Pairs of a key and a doc, which sort by key and then by doc. */
final class KeyedDocs extends IntroSorter {
  final long[] keys;
  final int[] docs;
  final int count;

  private long pivotKey;
  private int pivotDoc;

  /** Takes over the first so many of each array. */
  KeyedDocs(long[] keys, int[] docs, int count) {
    this.keys = keys;
    this.docs = docs;
    this.count = count;
  }

  KeyedDocs sorted() {
    sort(0, count);
    return this;
  }

  /** The first so many of two sorted sets. A pair that is in both comes once. */
  KeyedDocs union(KeyedDocs other, int most) {
    long[] allKeys = new long[Math.min(most, count + other.count)];
    int[] allDocs = new int[allKeys.length];
    int taken = 0;
    for (int i = 0, j = 0; taken < most && (i < count || j < other.count); taken++) {
      int order = i == count ? 1 : j == other.count ? -1 : compare(i, other.keys[j], other.docs[j]);
      allKeys[taken] = order <= 0 ? keys[i] : other.keys[j];
      allDocs[taken] = order <= 0 ? docs[i] : other.docs[j];
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
    }
    return new KeyedDocs(allKeys, allDocs, taken);
  }

  @Override
  protected void setPivot(int index) {
    pivotKey = keys[index];
    pivotDoc = docs[index];
  }

  @Override
  protected int comparePivot(int index) {
    return -compare(index, pivotKey, pivotDoc);
  }

  @Override
  protected void swap(int i, int j) {
    long key = keys[i];
    keys[i] = keys[j];
    keys[j] = key;
    int doc = docs[i];
    docs[i] = docs[j];
    docs[j] = doc;
  }

  private int compare(int index, long key, int doc) {
    return keys[index] == key ? Integer.compare(docs[index], doc) : Long.compare(keys[index], key);
  }
}

package tessera.index.search.relevance;

import tessera.index.io.PrefetchBatch;
import tessera.index.schema.Field;
import tessera.index.search.collect.Window;
import tessera.index.vector.QueryVector;
import tessera.index.vector.VectorColumn;

/** Each listing's cosine with a search's vector. It stays 0 for one that has none. */
record CosinePart(Field field, QueryVector vector) implements ScorePart {
  /** What is fetched for so many stays in the processor's first cache. */
  private static final int GROUP = 32;

  @Override
  public void score(Window window, Scores scores) {
    PrefetchBatch prefetch = new PrefetchBatch();
    for (int from = 0; from < window.size(); from += GROUP) {
      int to = Math.min(window.size(), from + GROUP);
      for (int row = from; row < to; row++) {
        vectorsOf(window, row).addStart(window.doc(row), prefetch);
      }
      prefetch.fetch();
      for (int row = from; row < to; row++) {
        vectorsOf(window, row).addCode(window.doc(row), prefetch);
      }
      prefetch.fetch();
      for (int row = from; row < to; row++) {
        if (vectorsOf(window, row).has(window.doc(row))) {
          scores.cosines()[row] = vectorsOf(window, row).cosine(vector, window.doc(row));
        }
      }
    }
  }

  private VectorColumn vectorsOf(Window window, int row) {
    return window.segment(row).vectors(field);
  }
}

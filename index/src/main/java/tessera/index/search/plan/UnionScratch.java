package tessera.index.search.plan;

import org.apache.lucene.util.IntsRefBuilder;

/** Room for the work of lenient searches, beside the {@link DocBatch} that they are working on. */
public final class UnionScratch {
  // For one step of a UnionPostings.
  final int[] docs = new int[DocBatch.CAPACITY];
  final IntsRefBuilder gathered = new IntsRefBuilder();
  final Candidates candidates = new Candidates();

  /** A number for each doc of a batch. */
  public final int[] scores = new int[DocBatch.CAPACITY];

  private final int[] passed = new int[DocBatch.CAPACITY + 1];

  /** Adds to the score of each doc that passes. */
  public void score(DocFilter filter, int[] batch, int count, int points) {
    System.arraycopy(batch, 0, passed, 0, count);
    passed[filter.keep(passed, count)] = -1;
    for (int i = 0, next = 0; i < count; i++) {
      int passes = batch[i] == passed[next] ? 1 : 0;
      scores[i] += passes * points;
      next += passes;
    }
  }
}

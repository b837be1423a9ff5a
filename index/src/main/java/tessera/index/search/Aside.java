package tessera.index.search;

import org.apache.lucene.util.IntsRefBuilder;

/** Room for the work of lenient searches, beside the {@link Batch} that they are working on. */
final class Aside {
  // For one step of a Holders.
  final int[] positions = new int[Batch.CAPACITY];
  final IntsRefBuilder gathered = new IntsRefBuilder();
  final Candidates candidates = new Candidates();

  /** A number for each position of a batch. */
  final int[] scores = new int[Batch.CAPACITY];

  private final int[] passed = new int[Batch.CAPACITY + 1];

  /** Adds to the score of each position that passes. */
  void score(Sieve sieve, int[] batch, int count, int points) {
    System.arraycopy(batch, 0, passed, 0, count);
    passed[sieve.keep(passed, count)] = -1;
    for (int i = 0, next = 0; i < count; i++) {
      int passes = batch[i] == passed[next] ? 1 : 0;
      scores[i] += passes * points;
      next += passes;
    }
  }
}

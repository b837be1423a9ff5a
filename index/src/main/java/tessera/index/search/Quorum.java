package tessera.index.search;

import java.util.Arrays;
import java.util.List;

/**
 * Keeps the positions that have exactly so many of some words.
 *
 * @param words rarest first, so that most positions are dropped early
 */
record Quorum(List<Holders> words, int wanted, Aside aside) implements Sieve {
  @Override
  public int keep(int[] positions, int count) {
    int[] held = aside.scores;
    Arrays.fill(held, 0, count, 0);
    int kept = count;
    for (int word = 0; word < words.size() && kept > 0; word++) {
      aside.score(words.get(word), positions, kept, 1);
      int least = wanted - (words.size() - 1 - word);
      int before = kept;
      kept = 0;
      for (int i = 0; i < before; i++) {
        int score = held[i];
        positions[kept] = positions[i];
        held[kept] = score;
        kept += score >= least && score <= wanted ? 1 : 0;
      }
    }
    return kept;
  }
}

package tessera.index.search.fuzzy;

import java.util.Arrays;
import java.util.List;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.UnionScratch;

/**
 * Keeps the docs that have exactly so many of some words.
 *
 * @param words rarest first, so that most docs are dropped early
 */
record MinimumMatch(List<UnionPostings> words, int wanted, UnionScratch aside)
    implements DocFilter {
  @Override
  public int keep(int[] docs, int count) {
    int[] held = aside.scores;
    Arrays.fill(held, 0, count, 0);
    int kept = count;
    for (int word = 0; word < words.size() && kept > 0; word++) {
      aside.score(words.get(word), docs, kept, 1);
      int least = wanted - (words.size() - 1 - word);
      int before = kept;
      kept = 0;
      for (int i = 0; i < before; i++) {
        int score = held[i];
        docs[kept] = docs[i];
        held[kept] = score;
        kept += score >= least && score <= wanted ? 1 : 0;
      }
    }
    return kept;
  }
}

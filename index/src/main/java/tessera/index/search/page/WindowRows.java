package tessera.index.search.page;

import tessera.index.search.collect.Ranked;
import tessera.index.search.relevance.Scores;

/** The hits that are to be scored, as rows in any order. Few of them ever become objects. */
public interface WindowRows<H extends Ranked> {
  int size();

  SortedHit<H> get(int row);

  /** In the order of their source. */
  int compare(int row, int other);

  /** Takes a hit that comes after all those that it has. */
  void add(SortedHit<H> later);

  /** The parts of each row's score that depend on no other hit. */
  Scores score();
}

package tessera.verify.oracle;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The live listings of one snapshot. */
interface Listings {
  /**
   * All that have a term of each required list, and of all but so many of the wanted ones, and
   * perhaps others.
   */
  Stream<Item> holding(List<List<Term>> required, List<List<Term>> wanted, int mayLack);

  /** A new term, which just the listing with this id is to have. */
  Optional<Term> termOfId(String id);

  /** What is supposed of further listings, if these are a sample. */
  Unheld unheld();
}

package tessera.verify.oracle;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The live listings of one snapshot. */
interface Listings {
  /** All that have any of some terms, and perhaps others. */
  Stream<Item> holding(List<Term> terms);

  /** A new term, which just the listing with this id is to have. */
  Optional<Term> termOfId(String id);

  /** What is supposed of further listings, if these are a sample. */
  Unheld unheld();
}

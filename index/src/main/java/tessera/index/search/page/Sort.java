package tessera.index.search.page;

import java.util.List;
import tessera.index.search.collect.Hit;
import tessera.index.search.request.SortKey;

/** An order in which a listing's keys do not depend on what else matches. */
interface Sort extends HitSequence {
  /** The keys of each of some matches, in their order. */
  List<List<SortKey>> keysOf(List<Hit> hits, MatchSet matches);
}

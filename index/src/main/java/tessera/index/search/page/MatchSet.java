package tessera.index.search.page;

import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Query;

/**
 * A query and its matches. A part of them is planned as a query of its own, so it gets whatever
 * lists, bitmaps and indexes a shopper's filter would.
 */
record MatchSet(Query query, MatchTiers tiers) {
  MatchSet and(Condition condition) {
    return under(query.and(condition));
  }

  MatchSet andNot(Condition condition) {
    return under(query.andNot(condition));
  }

  /** Those that pass narrower filters. */
  MatchSet under(Query narrower) {
    return new MatchSet(narrower, tiers.part(narrower));
  }
}

package tessera.verify.oracle;

import java.util.Comparator;

/** A listing that a request selects. */
record Match(Item item, Nearness nearness) {
  static final Comparator<Match> RANK_ORDER = Comparator.comparing(Match::item, Item.RANK_ORDER);
}

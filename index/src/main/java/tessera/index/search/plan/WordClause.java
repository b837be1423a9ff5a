package tessera.index.search.plan;

import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;

/** The docs that have a word of a query, or several words, in any of their forms. */
public interface WordClause extends Clause {

  /** False while reading even one member may take a walk through the segment's dictionary. */
  boolean isGauged();

  /** Its one list, if that is all there is to this and a plan can take it for a word's. */
  default @Nullable Postings asWord() {
    return null;
  }

  /** A guess at its members, as a share of its {@link #size}. */
  default double likelyShare() {
    return 1;
  }
}

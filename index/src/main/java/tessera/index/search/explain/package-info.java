/**
 * Where does a listing have a query's words, and why does it not match?
 *
 * <p>Both ask the search's own words and plans, so they cannot disagree with its hits. Everything
 * here belongs to one search.
 */
@NullMarked
package tessera.index.search.explain;

import org.jspecify.annotations.NullMarked;

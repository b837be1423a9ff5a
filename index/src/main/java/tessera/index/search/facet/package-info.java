/**
 * How often does each value occur among the matches?
 *
 * <p>Counts and their order do not depend on how the listings are divided among segments. One
 * thread reuses the counters.
 */
@NullMarked
package tessera.index.search.facet;

import org.jspecify.annotations.NullMarked;

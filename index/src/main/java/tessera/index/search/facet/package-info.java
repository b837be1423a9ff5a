/**
 * How often does each value occur among the matches?
 *
 * <p>Counts and their order do not depend on how the listings are divided among segments. A segment
 * numbers its values by ordinals of its own. An {@link tessera.index.search.facet.OrdinalMap} turns
 * those into the ids of the node's {@link tessera.index.search.facet.ValueTable}, which index one
 * array of counters.
 *
 * <p>The table, the maps, the {@link tessera.index.search.facet.FacetRows} and the {@link
 * tessera.index.search.facet.FacetCountCache} are shared by all threads, and are filled by the
 * searches that need them. One thread reuses everything else.
 */
@NullMarked
package tessera.index.search.facet;

import org.jspecify.annotations.NullMarked;

/**
 * Which matches come first in rank order, or by how near they are?
 *
 * <p>Order comes from values and ids, never from doc ids, so it does not depend on merges. {@code
 * RankOrder} reads all segments down a shared {@code RankPivots} until it knows enough matches, and
 * a {@code MatchWindow} finds exactly where the first so many end. An export, which has no such end
 * and must yield between batches, takes its matches one at a time from a {@code RankMerge}.
 *
 * <p>A collector belongs to one search. Where one set of pivots falls in a segment is shared.
 */
@NullMarked
package tessera.index.search.collect;

import org.jspecify.annotations.NullMarked;

/**
 * Which listings are nearest to a search's vector?
 *
 * <p>The definition names no segment and no partition:
 *
 * <ol>
 *   <li>Take the codebook's cells, level by level, until they hold {@code effort} entries of
 *       listings that pass the scope and the filters. Past 32 cells fewer will do, down to a
 *       quarter at 128.
 *   <li>Keep the best of those entries by their sign codes, and then by rank order.
 *   <li>Keep the {@code limit} best of their listings by cosine, and then by rank order.
 * </ol>
 *
 * Under {@code distinct} the last two steps also keep the best of each of as many groups. A facet
 * that ignores its own filter gets its own nearest. With no codebook, the last step alone takes
 * every listing that passes. The search then goes on as if its {@code also} had named them. One
 * thread uses each object.
 */
@NullMarked
package tessera.index.search.similar;

import org.jspecify.annotations.NullMarked;

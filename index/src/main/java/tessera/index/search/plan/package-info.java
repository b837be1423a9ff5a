/**
 * Which docs of one segment match?
 *
 * <p>A {@code SegmentShortlist} finds the segments that may have every required term. In the {@code
 * Plan} of each, the rarest {@code Clause} lists candidates a batch at a time, and each {@code
 * DocFilter} thins them; a {@code Mask} can also test 64 at a time. {@code Matches} remembers what
 * a plan has found, and a {@code Sweep} advances those of all segments together.
 *
 * <p>A new kind of condition is a {@code DocFilter}, and a {@code Clause} if it can list its docs.
 * Both may be made of others. Some of a segment's matches are again {@code Matches}, so a tier or a
 * later page is read like a search.
 *
 * <p>A plan belongs to one search. The {@code MatchCache} and each {@code RangeBitmap} are shared
 * by all threads and snapshots, and give exactly what the lists and the columns would.
 */
@NullMarked
package tessera.index.search.plan;

import org.jspecify.annotations.NullMarked;

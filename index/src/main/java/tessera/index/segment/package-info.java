/**
 * How is a set of listings laid out, so that it is searched in place?
 *
 * <p>A <i>position</i> is a listing's index in its segment, in rank order. A <i>batch</i> is the
 * first {@code count} entries of an {@code int[]} of positions, in any order; methods named {@code
 * keep} and {@code remove} compact it in place, keep its order and return its new count.
 *
 * <p>{@link tessera.index.segment.SegmentBuilder} and {@link tessera.index.segment.SegmentMerger}
 * each feed a {@code Source} to the one {@code SegmentWriter}, whose comment maps the format.
 * {@link tessera.index.segment.Segment} reads it. {@link tessera.index.segment.Deletes} and {@link
 * tessera.index.segment.Patches} are all that changes afterwards, and a {@link
 * tessera.index.segment.LiveSegment} fixes them at one snapshot.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A segment's bytes are a function of its listings, however they came together.
 *   <li>No two listings of a segment have the same id.
 *   <li>No damaged byte reaches an answer or a merge's output, whenever the damage is done: see
 *       {@link tessera.index.segment.CheckedBytes}.
 *   <li>Readers and merges hold nothing on the heap for each listing or term.
 * </ul>
 *
 * <p>A segment and all that it returns may be shared between threads, for as long as its memory
 * lives. A build or a merge runs on the calling thread.
 */
@NullMarked
package tessera.index.segment;

import org.jspecify.annotations.NullMarked;

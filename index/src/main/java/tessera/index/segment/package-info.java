/**
 * What does a snapshot see of one immutable set of listings?
 *
 * <p>A <i>doc</i> is a listing's index in its segment, in rank order. A <i>batch</i> is the first
 * {@code count} entries of an {@code int[]} of docs, in any order; methods named {@code keep} and
 * {@code remove} compact it in place, keep its order and return its new count.
 *
 * <p>{@link tessera.index.segment.Segment} opens the sections of a segment's bytes, and a {@link
 * tessera.index.segment.LiveSegment} adds the deletes and patches of one snapshot. No two listings
 * of a segment have the same id, and readers hold nothing on the heap for each listing or term.
 *
 * <p>A segment and all that it returns may be shared between threads, for as long as its memory
 * lives.
 */
@NullMarked
package tessera.index.segment;

import org.jspecify.annotations.NullMarked;

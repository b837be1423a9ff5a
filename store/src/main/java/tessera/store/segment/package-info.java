/**
 * What does the store keep of a segment besides its index?
 *
 * <p>A {@link tessera.store.segment.StoredSegment} is one manifest's view of it. Its deletes and
 * patches are in {@link tessera.store.segment.SegmentJournals}. Those that arrived while a merge
 * wrote it come from its {@link tessera.store.segment.SegmentTrailer} and its {@link
 * tessera.store.segment.CatchUpRound}s.
 */
@NullMarked
package tessera.store.segment;

import org.jspecify.annotations.NullMarked;

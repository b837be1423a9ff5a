/**
 * Which listings are on a page?
 *
 * <p>A {@code HitSequence} gives the first so many hits after a place. A {@code HitSource} has them
 * in the order of the request's {@code sort}, and each other sequence is built on an inner one:
 * {@code RerankedSequence} scores the first hits, {@code PinnedSequence} puts chosen listings
 * before all others, and {@code DistinctSequence} passes over listings whose value has been shown.
 * These read no segment, so they serve one index and the merged hits of partitions alike.
 *
 * <p>{@code IndexHits} is the source of one index. There {@code SingleKeySort} gets hits from the
 * collectors, and {@code MultiKeySort} orders the ties of a first key.
 *
 * <p>A place holds sort keys, a rank and an id, and nothing else is kept between pages. Everything
 * here belongs to one search.
 */
@NullMarked
package tessera.index.search.page;

import org.jspecify.annotations.NullMarked;

/**
 * Which listings are on a page?
 *
 * <p>A {@code HitSequence} gives the first so many hits after a place. {@code SingleKeySort} gets
 * them from the collectors. Each other sequence is built on an inner one, which it asks about all
 * the matches or about some, so it has no way of its own to read a list: {@code MultiKeySort}
 * orders the ties of a first key, {@code RerankedSequence} scores the first hits, {@code
 * PinnedSequence} puts chosen listings before all others, and {@code DistinctSequence} passes over
 * listings whose value has been shown.
 *
 * <p>A place holds sort keys, a rank and an id, and nothing else is kept between pages. Everything
 * here belongs to one search.
 */
@NullMarked
package tessera.index.search.page;

import org.jspecify.annotations.NullMarked;

/**
 * How is a set of listings laid out, so that it is searched in place?
 *
 * <p>A <i>position</i> is a listing's index in its segment, in rank order. A <i>batch</i> is the
 * first {@code count} entries of an {@code int[]} of positions, in any order; methods named {@code
 * keep} and {@code remove} compact it in place, keep its order and return its new count.
 */
@NullMarked
package tessera.index.segment;

import org.jspecify.annotations.NullMarked;

/**
 * How is a vector kept, compared, and placed in the cells of a codebook?
 *
 * <p>Every result is the same on every processor. Whatever is summed in lanes is an integer, so the
 * order of the sums cannot matter, and floats are scalar, which Java defines exactly. All that is
 * derived follows from a vector's bytes and the codebook, so nothing depends on the segments.
 */
@NullMarked
package tessera.index.vector;

import org.jspecify.annotations.NullMarked;

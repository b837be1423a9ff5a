/**
 * Which matches come first in order of a numeric field?
 *
 * <p>Ties go by rank order. A collector belongs to one search.
 */
@NullMarked
package tessera.index.search.sort;

import org.jspecify.annotations.NullMarked;

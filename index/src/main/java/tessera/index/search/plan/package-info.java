/**
 * Which docs of one segment match?
 *
 * <p>In a plan the rarest clause lists candidates a batch at a time, and each filter thins them. A
 * plan belongs to one search.
 */
@NullMarked
package tessera.index.search.plan;

import org.jspecify.annotations.NullMarked;

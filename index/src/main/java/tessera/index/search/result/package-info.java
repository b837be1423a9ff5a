/**
 * What has a search found, and how does that become its answer?
 *
 * <p>Everything here belongs to one search, but for the buffers, which one thread reuses.
 */
@NullMarked
package tessera.index.search.result;

import org.jspecify.annotations.NullMarked;

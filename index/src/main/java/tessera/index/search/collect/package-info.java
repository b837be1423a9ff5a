/**
 * Which matches come first in rank order, or by how near they are?
 *
 * <p>Order comes from values and ids, never from doc ids, so it does not depend on merges. A
 * collector belongs to one search.
 */
@NullMarked
package tessera.index.search.collect;

import org.jspecify.annotations.NullMarked;

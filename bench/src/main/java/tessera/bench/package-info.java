/**
 * What can {@code bin/tessera-bench} be asked to do? It knows the cluster only as a user does:
 * through {@code bin/tessera}, {@code cluster.json} and HTTP.
 */
@NullMarked
package tessera.bench;

import org.jspecify.annotations.NullMarked;

/**
 * Who belongs to the cluster, and what may a client do?
 *
 * <p>One file answers both. Its {@link tessera.cluster.secrets.Authority} is the identity that
 * every node and coordinator shows the others, and its {@link tessera.cluster.secrets.ApiKey}s
 * admit clients. No {@code toString} or exception message here holds a key or quotes the file.
 *
 * <p>The values are immutable, and any thread may use them.
 */
@NullMarked
package tessera.cluster.secrets;

import org.jspecify.annotations.NullMarked;

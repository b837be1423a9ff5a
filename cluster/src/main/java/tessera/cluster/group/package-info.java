/**
 * Who is in charge of the log, and what proves that a log is complete?
 *
 * <p>Immutable values, and the {@link tessera.cluster.group.Coordinator} that keeps them.
 */
@NullMarked
package tessera.cluster.group;

import org.jspecify.annotations.NullMarked;

/** Who is in charge of the log, and what proves that a log is complete. Immutable values only. */
@NullMarked
package tessera.cluster.group;

import org.jspecify.annotations.NullMarked;

/**
 * What do clients see? They write, read and export through the nodes' services, and record every
 * request and answer as a server would have given it, for the checker of the five promises. They
 * know nothing of faults but that answers do not come.
 */
@NullMarked
package tessera.sim.client;

import org.jspecify.annotations.NullMarked;

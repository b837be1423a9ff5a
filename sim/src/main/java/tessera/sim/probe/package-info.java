/**
 * What does a store hold? Reads its snapshots with the shipping search code, as a server does, and
 * looks over its files.
 */
@NullMarked
package tessera.sim.probe;

import org.jspecify.annotations.NullMarked;

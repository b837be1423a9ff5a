/**
 * What does a seed do to a cluster, and what must the cluster do afterwards? Each seed draws its
 * own layout, load and few kinds of fault, since a run with every kind at once spends its time
 * broken and reaches little. Disk faults stay within {@link tessera.sim.chaos.FaultModel}.
 */
@NullMarked
package tessera.sim.chaos;

import org.jspecify.annotations.NullMarked;

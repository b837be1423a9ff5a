/**
 * Does a cluster of real processes keep its promises while things are done to it, and how long is
 * it out? {@link tessera.bench.faults.FaultRun} plays one fault after another under traffic. Each
 * {@link tessera.bench.faults.Kind} is a short script that must end with evidence that it bit.
 *
 * <p>The servers are the shipping ones and know nothing of this. Firewall rules and mounts are made
 * only inside a {@link tessera.bench.faults.Sandbox}. One thread plays the faults.
 */
@NullMarked
package tessera.bench.faults;

import org.jspecify.annotations.NullMarked;

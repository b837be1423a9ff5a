/**
 * What does a whole cluster do? Real nodes on simulated machines, with the words that a scenario
 * needs to steer them: start at {@link tessera.sim.cluster.Cluster}. Every invariant is checked
 * after every task of every node, in scripted and random runs alike.
 *
 * <p>Faults are injected between events, never from inside a node's task: an observer that wants
 * one schedules it.
 */
@NullMarked
package tessera.sim.cluster;

import org.jspecify.annotations.NullMarked;

/**
 * What does a node run on, when it runs in a simulation? Time, loops, disks, a network and a
 * coordinator, each as hostile as its interface allows.
 *
 * <p>Everything that happens is an event of one {@link tessera.sim.world.World}, and every choice
 * is drawn from its seed, so one seed repeats one run. A world belongs to the thread that made it;
 * separate worlds share nothing and may run side by side.
 */
@NullMarked
package tessera.sim.world;

import org.jspecify.annotations.NullMarked;

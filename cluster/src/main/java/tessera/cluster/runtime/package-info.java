/**
 * How does the protocol become a process? {@link tessera.cluster.runtime.RunningNode} gives a node
 * a real disk, threads, sockets and coordinator, and takes them away again in a safe order.
 */
@NullMarked
package tessera.cluster.runtime;

import org.jspecify.annotations.NullMarked;

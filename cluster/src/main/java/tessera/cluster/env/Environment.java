package tessera.cluster.env;

import java.util.List;
import java.util.random.RandomGenerator;
import tessera.cluster.group.Coordinator;
import tessera.store.env.Disk;
import tessera.store.env.Loop;

/**
 * All that a node knows of the world. A simulation supplies its own.
 *
 * @param locks see {@link tessera.cluster.group.Member#locks}
 */
public record Environment(
    Loop loop,
    Disk disk,
    Network network,
    AskNetwork asks,
    Coordinator coordinator,
    RandomGenerator random,
    List<Integer> locks) {}

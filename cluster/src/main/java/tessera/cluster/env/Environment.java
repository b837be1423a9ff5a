package tessera.cluster.env;

import java.util.random.RandomGenerator;
import tessera.cluster.group.Coordinator;
import tessera.store.env.Disk;
import tessera.store.env.Loop;

/** All that a node knows of the world. A simulation supplies its own. */
public record Environment(
    Loop loop,
    Disk disk,
    Network network,
    AskNetwork asks,
    Coordinator coordinator,
    RandomGenerator random) {}

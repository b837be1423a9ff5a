package tessera.cluster;

import java.util.OptionalLong;
import tessera.store.Inventory;
import tessera.store.StoreStats;
import tessera.store.log.Epoch;

/** A node's account of itself. {@code lagMillis} is empty until it has first been fresh. */
public record NodeStatus(
    String name,
    Role role,
    Epoch epoch,
    boolean serving,
    OptionalLong lagMillis,
    StoreStats store,
    Inventory inventory,
    boolean reachesCoordinators) {}

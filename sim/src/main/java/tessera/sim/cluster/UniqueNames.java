package tessera.sim.cluster;

import java.util.HashMap;
import java.util.Map;
import tessera.store.id.GroupId;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.read.Snapshot;

/**
 * In all clusters of a chain that keeps its layout, a name in a group stands for one part. That is
 * more than the product needs, so it fails long before two such parts meet in one manifest.
 */
public final class UniqueNames {
  private record Name(GroupId group, PartId id) {}

  private final Map<Name, Integer> checksums = new HashMap<>();

  public void check(Cluster cluster) {
    for (SimulatedGroup group : cluster.groups()) {
      for (Machine node : group.machines()) {
        if (node.isUp() && node.store().config().isPresent()) {
          try (Snapshot newest = node.store().snapshots().newest()) {
            newest.manifest().stream()
                .flatMap(state -> state.parts().stream())
                .map(StoredPart::part)
                .forEach(part -> note(cluster, group.id(), part));
          }
        }
      }
    }
  }

  private void note(Cluster cluster, GroupId group, Part part) {
    if (checksums.computeIfAbsent(new Name(group, part.id()), _ -> part.checksum())
        != part.checksum()) {
      throw cluster.stuck("two parts of %s are called %s".formatted(group, part.id().name()));
    }
  }
}

package tessera.cluster.backup;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.store.checkpoint.Backup.BestEffort;
import tessera.store.checkpoint.Backup.Contents;
import tessera.store.checkpoint.GroupImages;
import tessera.store.checkpoint.Image;
import tessera.store.id.GroupId;
import tessera.store.round.Alignment;

/**
 * What the images of all groups hold between them.
 *
 * @param groups the primary's first
 */
record JointContents(List<Contents> groups) {
  /** Why they could not be restored together, if so. A restore indexes nothing. */
  Optional<String> objection() {
    if (!isBestEffort()) {
      return Optional.empty();
    }
    String schema = bestEffortOf(furthest()).schemas().getFirst();
    return IntStream.range(0, groups.size() - 1)
        .filter(partition -> !bestEffortOf(groups.get(partition + 1)).schemas().contains(schema))
        .mapToObj(
            "partition %d has missed a change of the schema. Bring back a node that has it, or first run `tessera recover --new-cluster`"
                ::formatted)
        .findFirst();
  }

  Contents joined() {
    Contents furthest = furthest();
    BestEffort own = furthest.bestEffort();
    return new Contents(
        furthest.snapshot(),
        furthest.round(),
        furthest.history(),
        groups.stream().mapToLong(Contents::listings).sum(),
        new GroupImages(groups.getFirst().image(), partitionImages()).joined(),
        own == null
            ? null
            : new BestEffort(own.rounds(), own.schemas(), alignment().firstTornSeq()),
        furthest.logFormat());
  }

  /** Their keys are copies, which are taken only if the primary's group lacks some. */
  private List<Image> partitionImages() {
    List<Integer> withLostKeys =
        isBestEffort()
            ? alignment().withLostKeys().stream().map(GroupId::partition).toList()
            : List.of();
    return IntStream.range(0, groups.size() - 1)
        .mapToObj(
            partition -> {
              Image whole = groups.get(partition + 1).image();
              return withLostKeys.contains(partition) ? whole : whole.withoutKeys();
            })
        .toList();
  }

  private boolean isBestEffort() {
    return groups.getFirst().bestEffort() != null;
  }

  private Contents furthest() {
    if (!isBestEffort()) {
      return groups.getFirst();
    }
    GroupId group = alignment().furthest();
    return groups.get(group.allGroups().indexOf(group));
  }

  private Alignment alignment() {
    return Alignment.of(groups.stream().map(each -> bestEffortOf(each).rounds()).toList());
  }

  private static BestEffort bestEffortOf(Contents group) {
    return Objects.requireNonNull(group.bestEffort());
  }
}

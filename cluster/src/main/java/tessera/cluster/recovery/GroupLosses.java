package tessera.cluster.recovery;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.store.id.GroupId;
import tessera.store.round.Alignment;
import tessera.store.round.RoundHistory;

/** What it costs that the best logs of a new cluster's groups do not fit together. */
record GroupLosses(List<FoundingGroup> groups, Set<String> mayGiveUp) {
  /** The groups whose losses the operator has accepted. */
  List<GroupId> givenUp() {
    return groups.stream()
        .map(FoundingGroup::id)
        .filter(id -> mayGiveUp.contains(nameOf(id)))
        .toList();
  }

  Optional<String> objection() {

    Map<GroupId, RoundHistory> histories = new LinkedHashMap<>();
    for (FoundingGroup group : groups) {
      NodeReport best = group.best().getValue();
      RoundHistory rounds = best.rounds();
      boolean isSound = rounds != null && best.trouble() == null;
      if (!isSound && group.id().holdsListings() && givenUp().contains(group.id())) {
        // Its piece is given up in the new cluster, as it must be when no member can be fenced.
        continue;
      }
      if (rounds == null || best.trouble() != null) {
        return Optional.of(
            "%s has the best log of %s, and %s. Mend that first, or stop it to go on without that log%s"
                .formatted(
                    group.best().getKey().name(),
                    group.id(),
                    Objects.requireNonNullElse(best.trouble(), "is damaged"),
                    group.id().holdsListings()
                        ? "; or add --give-up "
                            + nameOf(group.id())
                            + ", and then run a plain `tessera recover` there"
                        : ""));
      }
      histories.put(group.id(), rounds);
    }
    var alignment = new Alignment(histories);
    List<GroupId> lossy = alignment.withLosses();
    for (FoundingGroup group : groups) {
      List<String> outranked = lossy.contains(group.id()) ? group.outranked() : List.of();
      if (!mayGiveUp.containsAll(outranked)) {
        return Optional.of(
            "%s went on from old disks, without writes that %s has. To keep them, start that group's other nodes on empty directories, and repeat this; or, to go on without them, add %s"
                .formatted(
                    group.id(),
                    String.join(" and ", outranked),
                    ForcedRecovery.option(Stream.concat(mayGiveUp.stream(), outranked.stream()))));
      }
    }
    if (givenUp().containsAll(lossy)) {
      return Optional.empty();
    }
    return Optional.of(
        "%s. Bring back a node that has them, or restore a backup; to go on with all that is left, add %s"
            .formatted(
                lossy.stream()
                    .map(id -> describe(id, alignment.lastSeqKeptBy(id)))
                    .collect(Collectors.joining("; ")),
                ForcedRecovery.option(
                    Stream.concat(mayGiveUp.stream(), lossy.stream().map(GroupLosses::nameOf)))));
  }

  private static String describe(GroupId group, long keptSeq) {
    return "%s has lost its part of the writes after seq %d, %s"
        .formatted(
            group,
            keptSeq,
            group.ordersWrites()
                ? "so a repeat of one of those batches would be applied again"
                : "so those batches would stay applied in the other partitions only");
  }

  private static String nameOf(GroupId group) {
    return group.ordersWrites() ? "last-keys" : "last-writes-of-partition-" + group.partition();
  }
}

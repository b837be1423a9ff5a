package tessera.cluster.election;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.cluster.group.ClusterOrigin;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Member;
import tessera.cluster.group.PartitionQuorum;
import tessera.cluster.group.Roster;
import tessera.cluster.role.NodeContext;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;

/**
 * Whether a partition's takeover has raced with the founding of a new cluster, which does not
 * change that partition's record. A claim that came after the founding goes no further. One that
 * came before it shows in the old record, and the new cluster's first takeover waits for its nodes.
 *
 * @param claimed the record that holds this takeover's claim
 * @param fenced the nodes whose logs it has weighed
 */
record FoundingCheck(
    NodeContext context, ClusterRecord claimed, List<Member> fenced, boolean forced) {
  private static final Duration BEFORE_RETRY = Duration.ofMillis(250);

  void run(Consumer<Optional<Refusal>> done) {
    context
        .coordination()
        .readRosters(
            List.of(claimed.group().primaryGroup()),
            ofThisCluster -> {
              if (ofThisCluster.isEmpty()) {
                context.coordination().doubt();
                refuse("the coordinators did not answer, or hold another cluster", done);
              } else {
                Optional.ofNullable(claimed.origin())
                    .flatMap(ClusterOrigin::replacedRoster)
                    .filter(_ -> !forced && claimed.roster().listsOnlyADisk())
                    .ifPresentOrElse(
                        seen -> checkOldRecord(seen, done), () -> done.accept(Optional.empty()));
              }
            });
  }

  private void checkOldRecord(Roster seenByFounding, Consumer<Optional<Refusal>> done) {
    context
        .coordination()
        .coordinator()
        .read(
            claimed.ancestors().getLast(),
            claimed.group(),
            read -> {
              List<String> awaited =
                  read.map(old -> old.record().roster())
                      .filter(last -> last.isAfter(seenByFounding))
                      .map(this::mayHaveMore)
                      .orElse(List.of());
              if (read.isEmpty()) {
                refuse("the coordinators did not answer", done);
              } else if (awaited.isEmpty()) {
                done.accept(Optional.empty());
              } else {
                refuse(
                    "%s may have saved writes as this cluster was founded. Bring those nodes back, or run `tessera recover --new-cluster` again"
                        .formatted(String.join(", ", awaited)),
                    done);
              }
            });
  }

  private List<String> mayHaveMore(Roster old) {
    if (old.isLost()) {
      return List.of();
    }
    Stream<String> candidate =
        Optional.ofNullable(old.candidate()).stream()
            .map(Member::name)
            .filter(name -> fenced.stream().noneMatch(node -> node.name().equals(name)));
    return Stream.concat(
            candidate, new PartitionQuorum(old, fenced).mayHaveCommittedMore().stream())
        .distinct()
        .toList();
  }

  private void refuse(String why, Consumer<Optional<Refusal>> done) {
    context
        .self()
        .loop()
        .schedule(BEFORE_RETRY, () -> done.accept(Optional.of(Code.UNAVAILABLE.because(why))));
  }
}

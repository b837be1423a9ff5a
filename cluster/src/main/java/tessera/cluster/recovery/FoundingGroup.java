package tessera.cluster.recovery;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.cluster.api.Role;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.group.ElectionQuorum;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.round.RoundHistory;

/**
 * What the nodes of one group have answered to a {@link NewClusterRecovery}.
 *
 * @param recorded its roster in the old cluster's record
 * @param names of the nodes that the operator has named, in any group
 */
record FoundingGroup(
    GroupId id,
    Roster recorded,
    Map<Member, NodeReport> nodeReports,
    Set<String> names,
    Member asker) {
  Map<Member, NodeReport> named() {
    Map<Member, NodeReport> named = new LinkedHashMap<>(nodeReports);
    named.keySet().removeIf(node -> !names.contains(node.name()));
    return named;
  }

  /**
   * The named node with the best log, for which the new cluster will wait. A leader's is that,
   * whenever it answered. Of equal logs the asker's is best.
   */
  Map.Entry<Member, NodeReport> best() {
    return Collections.max(
        named().entrySet(),
        Comparator.<Map.Entry<Member, NodeReport>, Boolean>comparing(entry -> leads(entry.getKey()))
            .thenComparing(entry -> endOf(entry.getValue()))
            .thenComparing(entry -> entry.getValue().trouble() == null)
            .thenComparing(entry -> entry.getKey().equals(asker)));
  }

  /** Where the best log ends. A leader's goes on until it hears of the new cluster. */
  LogId end() {
    LogId reported = endOf(best().getValue());
    return leads(best().getKey())
        ? new LogId(reported.epoch(), new LogPosition(Long.MAX_VALUE))
        : reported;
  }

  /** The nodes that were not named, and have more. */
  List<String> better() {
    LogId end = end();
    return namesOf(nodeReports, nodeReport -> endOf(nodeReport).compareTo(end) > 0);
  }

  /**
   * The nodes that have more of the rounds than the best log, which old disks have outranked theirs
   * with.
   */
  List<String> outranked() {
    NodeReport best = best().getValue();
    RoundHistory ofBest = best.rounds();
    return namesOf(
        nodeReports,
        each -> {
          RoundHistory rounds = each.rounds();
          return ofBest != null
              && rounds != null
              && endOf(best).epoch().isAfter(endOf(each).epoch())
              && RoundHistory.BY_LAST_ROUND.compare(rounds, ofBest) > 0;
        });
  }

  Epoch newestEpoch() {
    return Stream.concat(
            Stream.of(recorded.epoch()),
            nodeReports.values().stream()
                .flatMap(each -> Stream.of(each.roster().epoch(), each.log().last().epoch())))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** It is later than {@link #newestEpoch} only if the rounds were another cluster's. */
  Epoch newestRoundEpoch() {
    return nodeReports.values().stream()
        .flatMap(each -> Stream.ofNullable(each.rounds()))
        .map(RoundHistory::lastEpoch)
        .max(Comparator.naturalOrder())
        .orElse(Epoch.NONE);
  }

  boolean hasEpochAsIn(Map<GroupId, Roster> rosters) {
    return recorded.epoch().equals(Objects.requireNonNull(rosters.get(id)).epoch());
  }

  /** With partitions: whether it has a leader or can elect one, and that has no complaint. */
  boolean needsNoOperator() {
    List<Member> witnesses = NodeReport.witnesses(nodeReports);
    boolean canElect =
        witnesses.size() > 1
            && new ElectionQuorum(recorded, witnesses)
                .withLogs(nodeReports.values().stream().map(FoundingGroup::endOf))
                .suffices();
    return (canElect
            || nodeReports.values().stream()
                .anyMatch(each -> each.role() == Role.PRIMARY && each.serving()))
        && nodeReports.values().stream()
            .noneMatch(
                each ->
                    each.health().hardship() != null
                        && (each.role() == Role.PRIMARY || each.silentNanos() == 0));
  }

  static List<String> namesOf(Map<Member, NodeReport> nodeReports, Predicate<NodeReport> chosen) {
    return nodeReports.entrySet().stream()
        .filter(entry -> chosen.test(entry.getValue()))
        .map(entry -> entry.getKey().name())
        .distinct()
        .sorted()
        .toList();
  }

  /** A cluster of one group is never founded beside its leader. */
  private boolean leads(Member node) {
    NodeReport own = Objects.requireNonNull(nodeReports.get(node));
    return id.isPartitioned()
        && own.role() == Role.PRIMARY
        && own.roster().epoch().equals(newestEpoch());
  }

  /** A forced recovery that failed adds nothing to a log's worth. */
  private static LogId endOf(NodeReport nodeReport) {
    return nodeReport.beforeOpening();
  }
}

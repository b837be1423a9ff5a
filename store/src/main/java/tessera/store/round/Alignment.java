package tessera.store.round;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tessera.store.config.AncestorCluster;
import tessera.store.config.Formats;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;

/**
 * How the groups of a new cluster come to one state from these logs, with no log rolled back. They
 * take the rounds of the log that has the latest. A group that cannot get there skips the rest.
 *
 * @param histories of every group, the primary's first
 */
public record Alignment(Map<GroupId, RoundHistory> histories) {
  /** Takes those of the primary's group, and then each partition's in turn. */
  public static Alignment of(List<RoundHistory> inOrder) {
    List<GroupId> groups = GroupId.primaryOf(inOrder.size() - 1).allGroups();
    Map<GroupId, RoundHistory> histories = new LinkedHashMap<>();
    for (int i = 0; i < groups.size(); i++) {
      histories.put(groups.get(i), inOrder.get(i));
    }
    return new Alignment(histories);
  }

  /** The group whose rounds all the others take. Of equals it is the first. */
  public GroupId furthest() {

    return Collections.max(
        histories.keySet(), Comparator.comparing(this::of, RoundHistory.BY_LAST_ROUND));
  }

  /** The rounds that a group is still to publish before it is aligned. */
  public List<Round> dueTo(GroupId group) {
    return group.ordersWrites()
        ? List.of()
        : of(furthest()).roundsFor(of(group).end(), group.partition());
  }

  /** The groups that have lost some of those rounds, or have others in their place. */
  public List<GroupId> withLosses() {
    RoundHistory best = of(furthest());
    return histories.keySet().stream().filter(group -> !lacksNothing(group, best)).toList();
  }

  /**
   * The partitions that between them have the keys which the primary's group lacks. If that is
   * behind, the furthest would do, but it may have had no room for some. A partition with rounds of
   * its own has their keys, even if the primary's group is the furthest.
   */
  public List<GroupId> withLostKeys() {
    int copies = withLosses().stream().anyMatch(GroupId::ordersWrites) ? 2 : 0;
    List<GroupId> furthestFirst =
        histories.keySet().stream()
            .filter(GroupId::holdsListings)
            .sorted(Comparator.comparing(this::of, RoundHistory.BY_LAST_ROUND.reversed()))
            .toList();
    RoundHistory best = of(furthest());
    return furthestFirst.stream()
        .filter(group -> furthestFirst.indexOf(group) < copies || !best.has(of(group).end()))
        .toList();
  }

  /**
   * Up to here a group has all that the furthest has. A salvage leaves a partition no terms, and
   * may have cost it listings from before the first round too.
   */
  public long lastSeqKeptBy(GroupId group) {
    return group.holdsListings() && of(group).terms().isEmpty()
        ? 0
        : of(furthest()).lastSeqSharedWith(of(group));
  }

  /**
   * The first state of the new cluster, once no round is due.
   *
   * @param best that of the {@link #furthest} group
   */
  public SharedState firstState(SharedState best, List<Long> ancestorIds) {
    long firstSeq = lastSeq() + 1;
    long whole = lastWholeSeq();
    Stream<AncestorCluster> added =
        ancestorIds.stream()
            .filter(id -> !best.ancestorIds().contains(id))
            .map(id -> new AncestorCluster(id, whole));
    List<AncestorCluster> ancestors =
        Stream.concat(best.ancestors().stream(), added)
            .map(each -> new AncestorCluster(each.clusterId(), Math.min(each.lastSeq(), whole)))
            .toList();
    List<RoundTerm> terms = new ArrayList<>(best.terms());
    if (whole + 1 < firstSeq && !terms.isEmpty()) {
      terms.removeIf(term -> term.firstSeq() > whole + 1);
      terms.add(new RoundTerm(Epoch.NONE, whole + 1));
      terms.add(new RoundTerm(best.terms().getLast().epoch(), firstSeq));
    }
    return new SharedState(
        best.round(),
        firstSeq,
        best.servedMillis(),
        best.inherited(),
        List.copyOf(terms),
        ancestors,
        best.config().raisedTo(Formats.OF_FIFTH_RELEASE));
  }

  /** From this seq on, batches may be applied in only some partitions. It is 0 if none is. */
  public long firstTornSeq() {
    long whole = lastWholeSeq();
    return whole < lastSeq() ? whole + 1 : 0;
  }

  private long lastSeq() {
    return histories.values().stream().mapToLong(each -> each.end().seq()).max().orElseThrow();
  }

  /** A primary's group that is merely behind has lost keys, but no batch is torn for that. */
  private long lastWholeSeq() {
    RoundHistory best = of(furthest());
    return withLosses().stream()
        .filter(group -> group.holdsListings() || !best.has(of(group).end()))
        .mapToLong(this::lastSeqKeptBy)
        .min()
        .orElse(best.end().seq());
  }

  private boolean lacksNothing(GroupId group, RoundHistory best) {
    RoundsEnd end = of(group).end();
    return best.canBringLevel(end, group.partition())
        && (group.holdsListings() || end.round() == best.end().round());
  }

  private RoundHistory of(GroupId group) {
    return Objects.requireNonNull(histories.get(group));
  }
}

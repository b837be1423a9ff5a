package tessera.cluster.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.log.SeqJump;

/**
 * Who leads the cluster: the part of the coordinator's record that changes.
 *
 * @param revision counts the changes
 * @param candidate the node that has claimed the epoch, until it has listed its group
 * @param group null only until the first takeover
 * @param forcedIn the last epoch that an operator began without evidence
 * @param forcedSince the first epoch since the group was listed that was forced or claimed in
 *     doubt, if any. Nothing of it or of a later one has been committed. An earlier release drops
 *     it, so rosters are equal without it.
 * @param leased whether the group's primary needs a lease. 0.3.0 drops this too.
 * @param listedAt a record that a commit set had synced when the group was listed, so that a disk
 *     of the primary's without it is old. 0.4.0 drops it.
 */
public record Roster(
    Epoch epoch,
    long revision,
    @JsonProperty("claimant") @Nullable Member candidate,
    @Nullable Group group,
    Epoch forcedIn,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Epoch forcedSince,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean leased,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LogId listedAt) {
  /** What {@code init} writes. */
  public static final Roster INITIAL =
      new Roster(Epoch.NONE, 0, null, null, Epoch.NONE, null, null, null);

  private static final Member UNKNOWN =
      new Member("the nodes of the lost record", 0, 0, "", "", "");

  /**
   * What {@code init} writes in place of a record that was lost. No node can answer for its group,
   * so there is no evidence under it, and any roster that the cluster has had comes after it.
   */
  public static final Roster LOST =
      new Roster(
          Epoch.NONE, 1, null, new Group(UNKNOWN, List.of(UNKNOWN)), Epoch.NONE, null, null, null);

  /**
   * What a restore writes: a group of the one disk that has the data, as its own standby, so that
   * there is no evidence without it. Where its node listens is not known until it registers.
   */
  public static Roster restored(Epoch epoch, String nodeName, long diskId) {
    Member holder = new Member(nodeName, 0, diskId, "", "", "");
    return new Roster(epoch, 1, null, new Group(holder, List.of(holder)), epoch, null, null, null);
  }

  public Roster claimedBy(Member node) {
    return new Roster(
        epoch.next(), revision + 1, node, group, forcedIn, forcedSince, leased, listedAt);
  }

  /** A claim that goes on without evidence. */
  public Roster forcedBy(Member node) {
    Epoch forced = SeqJump.forcedAfter(epoch);
    return new Roster(
        forced,
        revision + 1,
        node,
        group,
        forced,
        Objects.requireNonNullElse(forcedSince, forced),
        leased,
        listedAt);
  }

  /** A claim whose evidence may lack a write. Its epoch leaps as a forced one does. */
  public Roster claimedInDoubtBy(Member node) {
    Epoch leapt = SeqJump.forcedAfter(epoch);
    return new Roster(
        leapt,
        revision + 1,
        node,
        group,
        forcedIn,
        Objects.requireNonNullElse(forcedSince, leapt),
        leased,
        listedAt);
  }

  /** Whether such a claim has been made since the group was listed, and no forced one after it. */
  public boolean wasClaimedInDoubt() {
    return forcedSince != null && SeqJump.isForcedBetween(forcedIn, epoch);
  }

  /** Whether one has been made since that epoch, whose writes no operator has given up. */
  public boolean mayHaveLostWritesOf(Epoch earlier) {
    return SeqJump.isForcedBetween(earlier, epoch) && !forcedIn.isAfter(earlier);
  }

  public Roster with(Group next) {
    return new Roster(epoch, revision + 1, null, next, forcedIn, null, null, null);
  }

  /** The same, with its primary's word that it works only under a lease. */
  public Roster underLease() {
    return new Roster(epoch, revision, candidate, group, forcedIn, forcedSince, true, listedAt);
  }

  /** The same, with a record that the primary and enough of its standbys have synced. */
  public Roster holding(LogId synced) {
    return new Roster(epoch, revision, candidate, group, forcedIn, forcedSince, leased, synced);
  }

  /** How far the listed primary's log must go, given a record that is known to be committed. */
  public LogId heldByPrimary(LogId committed) {
    if (members().stream().noneMatch(Member::hasAddress)) {
      return LogId.START; // A new cluster's first roster names a disk, which has committed nothing.
    }
    return listedAt != null && listedAt.compareTo(committed) > 0 ? listedAt : committed;
  }

  /** The same group under an epoch whose claim was lost, with a stand-in for its candidate. */
  public Roster raisedTo(Epoch later, Member standIn) {
    return new Roster(later, revision, standIn, group, forcedIn, null, leased, listedAt);
  }

  public Roster inEpoch(Epoch later) {
    return new Roster(later, revision, candidate, group, forcedIn, forcedSince, leased, listedAt);
  }

  public boolean isAfter(Roster other) {
    return epoch.equals(other.epoch) ? revision > other.revision : epoch.isAfter(other.epoch);
  }

  /** Whether an epoch belongs to a forced recovery that has listed no group. */
  public boolean isOfUnfinishedRecovery(Epoch other) {
    return forcedSince != null && !forcedSince.isAfter(other);
  }

  /** The node that has begun a forced recovery, until it has listed a group. */
  public Optional<Member> forcer() {
    return forcedIn.equals(epoch) ? Optional.ofNullable(candidate) : Optional.empty();
  }

  /** Whether its group is still the {@link #restored} one. */
  public boolean listsOnlyADisk() {
    return !members().stream().allMatch(Member::hasAddress);
  }

  /** Whether its group is that of {@link #LOST}. */
  public boolean isLost() {
    return group != null && group.primary().equals(UNKNOWN);
  }

  /** The group's primary, unless its place has been claimed. */
  public Optional<Member> primary() {
    return candidate != null || group == null || isLost()
        ? Optional.empty()
        : Optional.of(group.primary());
  }

  /** See {@link Group#seal}. */
  public Optional<Group.Seal> seal() {
    return Optional.ofNullable(group).map(Group::seal);
  }

  public List<Member> standbys() {
    return group == null || isLost() ? List.of() : group.standbys();
  }

  public List<Member> members() {
    return group == null || isLost() ? List.of() : group.members();
  }

  /**
   * The members, and those before a seal. Every takeover, even a forced one, fences one of them.
   */
  public List<Member> witnesses() {
    return Stream.concat(
            members().stream(), seal().stream().flatMap(seal -> seal.former().stream()))
        .toList();
  }

  public boolean lists(String name) {
    return members().stream().anyMatch(member -> member.name().equals(name));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Roster that
        && epoch.equals(that.epoch)
        && revision == that.revision
        && Objects.equals(candidate, that.candidate)
        && Objects.equals(group, that.group)
        && forcedIn.equals(that.forcedIn);
  }

  @Override
  public int hashCode() {
    return Objects.hash(epoch, revision, candidate, group, forcedIn);
  }
}

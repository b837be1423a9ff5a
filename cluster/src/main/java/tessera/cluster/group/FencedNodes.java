package tessera.cluster.group;

import java.util.Collection;

/** What it does to a roster's primary that these nodes have promised a later epoch. */
public record FencedNodes(Roster roster, Collection<Member> fenced) {
  /** Whether the primary itself is among them, so that it has stopped already. */
  public boolean hasPrimary() {
    return roster.members().stream().limit(1).anyMatch(this::has);
  }

  public boolean hasAnyMember() {
    return roster.witnesses().stream().anyMatch(this::has);
  }

  boolean meetsEveryCommitSet() {
    Group group = roster.group();
    return group != null
        && group.commitSets().stream().allMatch(set -> set.stream().anyMatch(this::has));
  }

  /**
   * Whether the primary must stop within one lease. One of 0.3.0 holds none, and works on with any
   * one standby.
   */
  public boolean stopsPrimary() {

    boolean primaryNeedsLease = Boolean.TRUE.equals(roster.leased());
    return hasAnyMember()
        && (primaryNeedsLease || hasPrimary() || roster.standbys().stream().allMatch(this::has));
  }

  private boolean has(Member listed) {
    return fenced.stream().anyMatch(run -> run.speaksFor(listed));
  }
}

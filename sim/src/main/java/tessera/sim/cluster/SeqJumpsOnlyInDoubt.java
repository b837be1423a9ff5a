package tessera.sim.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.store.Store;
import tessera.store.id.Epoch;
import tessera.store.manifest.EpochHistory.Term;
import tessera.store.read.Snapshot;
import tessera.verify.history.History;

/**
 * A takeover is in doubt only if a fault has struck a member's disk, or that has another id. Only
 * such a one makes a node keep a copy of its store.
 */
final class SeqJumpsOnlyInDoubt implements Invariant {
  private final Cluster cluster;
  private final Set<Member> withAnotherDisk = new HashSet<>();
  private final Set<Epoch> inDoubt = new HashSet<>();
  private final Map<Epoch, History.SeqJump> jumps = new TreeMap<>();
  private List<Member> listed = List.of();
  private Epoch examined = Epoch.NONE;

  SeqJumpsOnlyInDoubt(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The gaps that such takeovers have left. The checker allows no others. */
  List<History.SeqJump> jumps() {
    return List.copyOf(jumps.values());
  }

  @Override
  public void afterTask(Machine machine) {
    Store store = machine.store();
    for (Member member : listed) {
      if (member.diskId() != store.identity().diskId() && member.name().equals(machine.name())) {
        withAnotherDisk.add(member);
      }
    }
    if (inDoubt.isEmpty() && !machine.disk().subdirectories().isEmpty()) {
      throw cluster.stuck(machine + " keeps a doubted copy, though no takeover was in doubt");
    }
    if (!inDoubt.isEmpty()
        && store.log().committed().epoch().isAfter(examined)
        && store.config().isPresent()) {
      examined = store.log().committed().epoch();
      try (Snapshot newest = store.snapshots().newest()) {
        newest.manifest().orElseThrow().history().terms().forEach(this::note);
      }
    }
  }

  private void note(Term term) {
    if (inDoubt.contains(term.start().epoch()) && term.openingSeq() > term.seqBefore()) {
      jumps.put(term.start().epoch(), new History.SeqJump(term.seqBefore(), term.openingSeq()));
    }
  }

  @Override
  public void afterRoster(Roster roster) {
    listed = roster.members();
    if (!roster.wasClaimedInDoubt() || !inDoubt.add(roster.epoch())) {
      return;
    }
    cluster.world().coverage().count("claims in doubt");
    if (listed.stream().allMatch(this::hasItsDisk)) {
      throw cluster.stuck("a takeover is in doubt, though every member has its disk");
    }
  }

  private boolean hasItsDisk(Member member) {
    return !withAnotherDisk.contains(member)
        && cluster.machine(member).lossSince(member) == Machine.Loss.NONE;
  }
}

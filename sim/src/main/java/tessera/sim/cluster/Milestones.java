package tessera.sim.cluster;

import java.util.HashMap;
import java.util.Map;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.group.Roster;
import tessera.sim.world.Coverage;
import tessera.sim.world.SimulatedLoop;
import tessera.store.Store;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;

/** Counts what a group has been through, from how its stores and its roster change. */
final class Milestones implements Invariant.OfStandings {
  private record Seen(SimulatedLoop process, long diskId, LogId last, LogId committed) {}

  private final Coverage coverage;
  private final Map<Machine, Seen> seen = new HashMap<>();
  private final Map<SimulatedLoop, Long> mergesByProcess = new HashMap<>();
  private final Map<SimulatedLoop, Long> diskIdsInRepair = new HashMap<>();
  private Roster roster = Roster.INITIAL;

  Milestones(Cluster cluster, GroupId group) {
    this.coverage = cluster.world().coverage();
    cluster
        .network()
        .observe(
            packet -> {
              if (packet.message() instanceof Chunk chunk
                  && chunk.bytes().length > 0
                  && packet.envelope().from().group().equals(group)) {
                coverage.count(chunk.offset() == 0 ? "files copied" : "further chunks copied");
                if (chunk.delta() != null) {
                  coverage.count("chunks copied by recipe");
                }
              }
            });
  }

  @Override
  public void afterTask(Machine machine) {
    Store store = machine.store();
    countRepair(machine);
    Seen now =
        new Seen(
            machine.loop(), store.identity().diskId(), store.log().last(), store.log().committed());
    Seen before = seen.put(machine, now);
    if (before == null || before.equals(now)) {
      return;
    }
    if (!before.process().equals(now.process())) {
      if (before.diskId() != now.diskId() && machine.wasEverDamaged()) {
        coverage.count("new disk ids after damage");
      }
      return;
    }
    long merges = store.stats().merges();
    coverage.add("merges replayed", merges - mergesByProcess.getOrDefault(now.process(), 0L));
    mergesByProcess.put(now.process(), merges);
    if (before.diskId() != now.diskId()) {
      coverage.count(now.last().equals(LogId.START) ? "stores reset" : "images installed");
    } else if (before.last().position().isAfter(now.last().position())
        || (before.last().position().isAfter(store.log().retainedAfter())
            && !store.log().epochAt(before.last().position()).equals(before.last().epoch()))) {
      coverage.count("truncations");
    }
  }

  private void countRepair(Machine machine) {
    if (machine.takesPart()) {
      Long before = diskIdsInRepair.remove(machine.loop());
      if (before != null) {
        coverage.count(
            before == machine.store().identity().diskId()
                ? "repairs that kept the log"
                : "repairs given up");
      }
    } else {
      diskIdsInRepair.putIfAbsent(machine.loop(), machine.store().identity().diskId());
    }
  }

  @Override
  public void afterRoster(Roster next) {
    if (next.epoch().isAfter(roster.epoch())) {
      coverage.count("claims");
    } else if (roster.group() == null) {
      coverage.count("first elections");
    } else if (roster.candidate() == null) {
      coverage.count("changes of standbys");
    } else {
      coverage.count(next.forcedIn().equals(next.epoch()) ? "forced recoveries" : "takeovers");
    }
    if (next.candidate() == null && next.standbys().size() != roster.standbys().size()) {
      coverage.count("groups of " + next.members().size() + " listed");
    }
    roster = next;
  }
}

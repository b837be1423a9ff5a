package tessera.sim.cluster;

import java.util.HashMap;
import java.util.Map;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;

/** Once a forced recovery has listed its group, no earlier primary commits or vouches. */
final class PassedPrimaryIsIdle implements Invariant {
  private record Passed(Member run, Epoch epoch, LogId committed, long lagNanos) {}

  private final Cluster cluster;
  private final GroupId group;
  private final Map<Machine, Passed> passed = new HashMap<>();

  PassedPrimaryIsIdle(Cluster cluster, GroupId group) {
    this.group = group;
    this.cluster = cluster;
  }

  @Override
  public void afterRoster(Roster roster) {
    if (roster.candidate() == null && roster.forcedIn().equals(roster.epoch())) {
      cluster.group(group).machines().stream()
          .filter(each -> each.lagNanosAsPrimary().isPresent())
          .filter(each -> roster.epoch().isAfter(each.store().identity().promised()))
          .filter(each -> !cluster.isLeftBehind(each))
          .forEach(each -> passed.put(each, stateOf(each)));
    }
  }

  @Override
  public void afterTask(Machine machine) {
    Passed before = passed.remove(machine);
    if (before == null || !machine.is(before.run()) || machine.lagNanosAsPrimary().isEmpty()) {
      return;
    }
    Passed now = stateOf(machine);
    if (!now.committed().equals(before.committed())) {
      throw cluster.stuck("%s was passed, and commits in epoch %s".formatted(machine, now.epoch()));
    }
    if (now.lagNanos() < before.lagNanos()) {
      throw cluster.stuck("%s was passed, and vouches in epoch %s".formatted(machine, now.epoch()));
    }
    passed.put(machine, now);
  }

  private static Passed stateOf(Machine machine) {
    return new Passed(
        machine.self().orElseThrow(),
        machine.store().identity().promised(),
        machine.store().log().committed(),
        machine.lagNanosAsPrimary().orElseThrow());
  }
}

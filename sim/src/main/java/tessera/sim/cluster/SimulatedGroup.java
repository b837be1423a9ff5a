package tessera.sim.cluster;

import java.util.List;
import tessera.cluster.group.Roster;
import tessera.store.id.GroupId;

/** The machines that share one log: a whole cluster, a partition, or the primary's group. */
public final class SimulatedGroup {
  private final Cluster cluster;
  private final GroupId id;

  SimulatedGroup(Cluster cluster, GroupId id) {
    this.cluster = cluster;
    this.id = id;
  }

  public GroupId id() {
    return id;
  }

  public List<Machine> machines() {
    return cluster.machines().stream().filter(each -> cluster.groupOf(each).equals(this)).toList();
  }

  public List<Machine> running() {
    return machines().stream().filter(Machine::isRunning).toList();
  }

  public Roster roster() {
    return cluster.coordinator().current(id).record().roster();
  }

  /** The primary or the builder in the coordinator's record, whether or not it lives. */
  public Machine leader() {
    return cluster.machine(roster().members().getFirst());
  }

  public List<Machine> standbys() {
    return roster().standbys().stream().map(cluster::machine).toList();
  }

  /**
   * Whether the group is as full as the running nodes can make it and all its members live, and
   * every running node serves all that its leader has logged, with no field still to be added.
   */
  public boolean isHealthy() {
    Roster roster = roster();
    List<Machine> running = running().stream().filter(each -> !cluster.isLeftBehind(each)).toList();
    return roster.members().size()
            == Math.min(1 + cluster.layout().tuning().standbys(), running.size())
        && roster.seal().isEmpty()
        && roster.members().stream().allMatch(member -> cluster.machine(member).is(member))
        && roster.primary().isPresent()
        && leader().store().config().filter(config -> config.nextSchema() != null).isEmpty()
        && running.stream()
            .allMatch(
                each ->
                    each.isServing()
                        && each.store().log().committed().equals(leader().store().log().last()));
  }

  @Override
  public String toString() {
    return id.toString();
  }
}

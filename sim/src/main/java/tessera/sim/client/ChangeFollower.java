package tessera.sim.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.Mirror;
import tessera.sim.world.Violation;
import tessera.store.config.ConfigChange;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.manifest.Manifest;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/**
 * Exports one node's listings now and then, and requires that the changes since an earlier export,
 * of any node of that partition, lead to the same. An operator resizes the history meanwhile.
 */
final class ChangeFollower {
  private static final List<JsonNode> REQUESTS =
      List.of(Json.parse("{}"), Json.parse("{\"filter\": {\"price\": {\"gte\": 20}}}"));

  private record State(long clusterId, GroupId group, LogId id) {}

  private final Market market;
  private final Map<GroupId, List<Mirror>> mirrors = new HashMap<>();
  private final Map<Machine, LogId> lastSeen = new HashMap<>();
  private final Map<State, Long> knownAfterSeqs = new HashMap<>();

  ChangeFollower(Market market) {
    this.market = market;
  }

  void start() {
    followSoon();
    resizeSoon();
  }

  private void resizeSoon() {
    market.world.after(
        market.dice.millis(1_000, 15_000),
        () -> {
          if (!market.open) {
            return;
          }
          long bytes = market.dice.chance(0.1) ? 0 : market.dice.spread(1 << 10, 1 << 20);
          Machine through = market.dice.pick(market.cluster.machines());
          if (through.isRunning()) {
            var _ =
                through.call(node -> node.reconfigure(ConfigChange.SetLimits.ofKeptChanges(bytes)));
          }
          resizeSoon();
        });
  }

  /** It goes on when the other clients have stopped, through recoveries and new clusters. */
  private void followSoon() {
    market.world.after(
        market.dice.millis(50, 1_000),
        () -> {
          Machine machine = market.dice.pick(market.machines());
          if (machine.isRunning()
              && machine.isServing()
              && machine.store().identity().groupId().holdsListings()) {
            visit(machine);
          }
          followSoon();
        });
  }

  private void visit(Machine machine) {
    LogId committed = machine.store().log().committed();
    if (committed.equals(lastSeen.put(machine, committed))) {
      return;
    }
    GroupId group = machine.store().identity().groupId();
    List<Mirror> earlier = mirrors.computeIfAbsent(group, _ -> new ArrayList<>());
    try (Snapshot snapshot = machine.store().snapshots().newest()) {
      requireOneHistory(machine, snapshot.manifest().orElseThrow());
      earlier.add(Mirror.of(snapshot, market.dice.pick(REQUESTS)));
      shareOut(earlier.getLast(), group);
      Mirror from = market.dice.pick(earlier);
      if (machine.store().snapshots().reached(from.token())
          && from.token().seq() <= snapshot.token().seq()) {
        follow(from, snapshot, group);
      }
    } catch (Refusal refusal) {
      market.world.coverage().count("changes: " + refusal.code().wireName());
    } catch (CorruptDataException damage) {
      var _ = machine.readerFound(damage, machine.service());
    }
  }

  /** To the partitions that a follower has cut from this one. */
  private void shareOut(Mirror whole, GroupId from) {
    mirrors.forEach(
        (group, earlier) -> {
          if (group.partitions() > from.partitions()
              && group.partition() % from.partitions() == from.partition()) {
            earlier.add(whole.shareOf(group));
          }
        });
  }

  private void follow(Mirror from, Snapshot snapshot, GroupId group) {
    int changes = from.checkChangesUpTo(snapshot, group).size();
    market.world.coverage().count("feeds of changes checked");
    if (from.token().clusterId() != snapshot.token().clusterId()) {
      market.world.coverage().add("changes since an ancestor's token", changes);
    } else if (!from.token().epoch().equals(snapshot.token().epoch())) {
      market.world.coverage().add("changes since an earlier epoch", changes);
    }
  }

  private void requireOneHistory(Machine machine, Manifest manifest) {
    var state =
        new State(
            machine.store().identity().clusterId(),
            machine.store().identity().groupId(),
            manifest.id());
    long own = manifest.changes().knownAfterSeq();
    if (manifest.config().keptChangesBytes() > 0
        && knownAfterSeqs.computeIfAbsent(state, _ -> own) != own) {
      throw new Violation("%s knows other changes than its peers at %s", machine, state);
    }
  }
}

package tessera.sim.cluster;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tessera.cluster.group.Roster;
import tessera.index.schema.Schema;
import tessera.store.config.Config;
import tessera.store.id.Epoch;

/** Every node changes its schema at the same snapshot, until a forced recovery gives some up. */
final class OneSchema implements Invariant.OfStandings {
  private final Cluster cluster;
  private final NavigableMap<Long, String> bySeq = new TreeMap<>();
  private boolean forced;

  OneSchema(Cluster cluster) {
    this.cluster = cluster;
  }

  Map<Long, Schema> changes() {
    Map<Long, Schema> changes = new TreeMap<>();
    bySeq.tailMap(0L, false).forEach((seq, schema) -> changes.put(seq, Schema.parse(schema)));
    return changes;
  }

  @Override
  public void afterTask(Machine machine) {
    Config config = machine.store().config().orElse(null);
    if (config == null) {
      return;
    } else if (forced) {
      // A re-index that was under way goes on, and the checker must hear of the seq that it takes.
      if (bySeq.ceilingKey(config.schemaSince()) == null) {
        bySeq.put(config.schemaSince(), config.schema());
      }
      return;
    }
    Map.Entry<Long, String> before = bySeq.lowerEntry(config.schemaSince());
    if (bySeq.putIfAbsent(config.schemaSince(), config.schema()) == null && before != null) {
      boolean wider =
          Schema.parse(config.schema()).fields().size()
              > Schema.parse(before.getValue()).fields().size();
      boolean trained =
          Schema.withoutCodebooks(config.schema())
              .equals(Schema.withoutCodebooks(before.getValue()));
      String change = trained ? "codebooks changed" : "re-indexes";
      cluster.world().coverage().count(wider ? "schemas widened" : change);
    }
    long seq = machine.store().snapshots().newestSeq();
    if (!config.schema().equals(Objects.requireNonNull(bySeq.floorEntry(seq)).getValue())) {
      throw cluster.stuck("%s has another schema in snapshot %d".formatted(machine, seq));
    }
  }

  @Override
  public void afterRoster(Roster roster) {
    forced |= roster.forcedIn().isAfter(Epoch.NONE);
  }
}

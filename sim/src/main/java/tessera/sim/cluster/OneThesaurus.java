package tessera.sim.cluster;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tessera.cluster.group.Roster;
import tessera.store.config.Config;
import tessera.store.config.SynonymRules;
import tessera.store.id.Epoch;

/** Every node changes its synonyms at the same snapshot, until a forced recovery gives some up. */
final class OneThesaurus implements Invariant.OfStandings {
  private final Cluster cluster;
  private final NavigableMap<Long, String> bySeq =
      new TreeMap<>(Map.of(0L, SynonymRules.NONE.json()));
  private boolean forced;

  OneThesaurus(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The rules that each committed change set, under its seq. */
  NavigableMap<Long, String> changes() {
    return new TreeMap<>(bySeq.tailMap(0L, false));
  }

  @Override
  public void afterConfig(Config config) {
    if (!forced) {
      note(config.synonyms());
    }
  }

  private void note(SynonymRules rules) {
    if (bySeq.putIfAbsent(rules.since(), rules.json()) == null) {
      cluster.world().coverage().count("changes of synonyms");
    }
  }

  @Override
  public void afterTask(Machine machine) {
    SynonymRules rules = machine.store().config().map(Config::synonyms).orElse(null);
    if (rules == null || forced) {
      return;
    }
    note(rules);
    long seq = machine.store().snapshots().newestSeq();
    if (!rules.json().equals(Objects.requireNonNull(bySeq.floorEntry(seq)).getValue())) {
      throw cluster.stuck("%s has other synonyms in snapshot %d".formatted(machine, seq));
    }
  }

  @Override
  public void afterRoster(Roster roster) {
    forced |= roster.forcedIn().isAfter(Epoch.NONE);
  }
}

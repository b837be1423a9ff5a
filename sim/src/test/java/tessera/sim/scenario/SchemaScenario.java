package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import tessera.cluster.api.ReadConsistency;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.Reader;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.verify.oracle.Json;

/** What the tests of changes to the schema have in common. */
abstract class SchemaScenario extends Scenario {
  Config config() {
    return cluster.primary().store().config().orElseThrow();
  }

  void cancelFields() {
    cluster.await(p.call(service -> service.reconfigure(new ConfigChange.CancelFields())));
  }

  CompletableFuture<WriteOutcome> send(String key, String lines) {
    return cluster
        .primary()
        .call(service -> service.write(lines.replace('\'', '"').getBytes(UTF_8), key));
  }

  WriteOutcome write(String key, String lines) {
    return cluster.await(send(key, lines));
  }

  List<String> ids(Machine machine, ReadConsistency terms, String query) {
    try (Snapshot snapshot = cluster.read(machine, terms)) {
      return new Reader()
          .search(snapshot.index(), Json.parse(query))
          .path("hits")
          .findValuesAsString("id");
    }
  }
}

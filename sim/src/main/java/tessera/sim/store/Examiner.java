package tessera.sim.store;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tessera.index.Refusal;
import tessera.sim.probe.Reader;
import tessera.sim.world.Coverage;
import tessera.sim.world.Violation;
import tessera.store.Store;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tessera.verify.random.RandomRequests;
import tools.jackson.databind.JsonNode;

/** Holds snapshots against the oracle. */
final class Examiner {
  private final Oracle oracle;
  private final RandomRequests requests;
  private final Coverage coverage;
  private final Reader reader = new Reader();

  /** The seqs that have named a snapshot on any store, and so must on every store. */
  private final Set<Long> named = new HashSet<>();

  Examiner(Oracle oracle, RandomRequests requests, Coverage coverage) {
    this.oracle = oracle;
    this.requests = requests;
    this.coverage = coverage;
  }

  /** Asks for every seq there has been. Only those before the store's oldest may be gone. */
  void examineAll(Store store) {
    long oldest = store.stats().oldestSnapshot();
    for (long seq = 1; seq <= store.snapshots().newestSeq(); seq++) {
      try (Snapshot snapshot = store.snapshots().at(seq)) {
        if (snapshot.token().seq() != seq || snapshot.isRevoked()) {
          throw new Violation("snapshot %d is revoked, or opens as %s", seq, snapshot.token());
        }
        examine(snapshot);
      } catch (Refusal refusal) {
        boolean rightly =
            switch (refusal.code()) {
              case SNAPSHOT_EXPIRED, TOO_STALE -> seq < oldest;
              case INVALID_REQUEST -> !named.contains(seq);
              default -> false;
            };
        if (!rightly) {
          throw new Violation(refusal, "at=" + seq + " is refused; the oldest kept is " + oldest);
        }
      }
    }
  }

  void examine(Snapshot snapshot) {
    long seq = snapshot.token().seq();
    named.add(seq);
    coverage.count("snapshots examined");

    JsonNode search = requests.page();
    Optional<String> difference =
        oracle.search(seq, search).differenceFrom(reader.search(snapshot.index(), search));
    if (difference.isPresent()) {
      throw new Violation("search %s at %d: %s", search, seq, difference.get());
    }
    String id = requests.id();
    requireSame(
        "get " + id + " at " + seq,
        oracle.get(seq, id).stream().toList(),
        reader.get(snapshot.index(), id).stream().toList());
    for (JsonNode export : List.of(requests.export(), Json.object())) {
      requireSame(
          "export " + export + " at " + seq,
          oracle.export(seq, export).toList(),
          Reader.take(Reader.export(snapshot.index(), export, null), Integer.MAX_VALUE));
    }
  }

  private static void requireSame(
      String read, List<? extends JsonNode> expected, List<JsonNode> actual) {
    if (!Json.sameDigits(
        Json.object().arrayNode().addAll(expected), Json.object().arrayNode().addAll(actual))) {
      throw new Violation("%s should give %s but gives %s", read, expected, actual);
    }
  }
}

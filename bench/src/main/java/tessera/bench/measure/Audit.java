package tessera.bench.measure;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.bench.engine.Engine;
import tessera.bench.workload.Market;
import tessera.index.schema.Schema;

/**
 * The checks of a run that reach every listing of a market, however large: of each answer's hits,
 * and for lost writes. Only the driver that writes can follow the history.
 */
final class Audit {
  private final Engine engine;
  private final Schema schema;
  private final Feed feed;
  private final Consumer<String> progress;
  private Optional<Market> market = Optional.empty();
  private volatile Optional<WriteHistory> history = Optional.empty();
  private Optional<Inspector> inspector = Optional.empty();
  private Optional<Incidents> incidents = Optional.empty();
  private List<String> lost = List.of();

  Audit(Engine engine, Schema schema, Feed feed, Consumer<String> progress) {
    this.engine = engine;
    this.schema = schema;
    this.feed = feed;
    this.progress = progress;
  }

  /** Until then it only reports incidents. */
  void enable() {
    market = feed.scenario().market().filter(_ -> engine.hasSnapshots());
  }

  void followFrom(WriteHistory.Saved saved) {
    history = market.map(it -> new WriteHistory(it, feed::slicedInRuns, saved));
  }

  /** For any thread. */
  void saved(Batch batch, long seq) {
    history.ifPresent(it -> it.saved(batch, seq));
  }

  WriteHistory.@Nullable Saved savedHistory() {
    return history.map(WriteHistory::save).orElse(null);
  }

  Optional<Inspector> newInspector() {
    inspector = market.map(it -> new Inspector(schema, it, history, progress));
    return inspector;
  }

  void ended(Incidents ofTraffic) {
    incidents = Optional.of(ofTraffic);
    ofTraffic.summary().forEach(progress);
    inspector.map(Inspector::summary).ifPresent(progress);
  }

  /** Every write must have been answered, and have reached every replica. */
  void readBack() {
    List<Incidents.Gap> gaps = incidents.map(Incidents::gaps).orElse(List.of());
    history
        .filter(WriteHistory::isWhole)
        .ifPresent(it -> lost = new ReadBack(engine, it).faults(gaps, progress));
  }

  Stream<String> faults() {
    Stream<String> reused =
        history.stream()
            .flatMap(it -> it.reusedSeqs().stream())
            .map(seq -> "two batches were acknowledged with the seq " + seq);
    return Stream.of(reused, lost.stream(), inspector.stream().flatMap(it -> it.faults().stream()))
        .flatMap(faults -> faults);
  }

  Result.Inspection inspection() {
    return new Result.Inspection(
        inspector.map(Inspector::answers).orElse(0L), incidents.map(Incidents::csv).orElse(""));
  }
}

package tessera.bench.measure;

import java.util.ArrayList;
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
  private final boolean hasPages;
  private final Consumer<String> progress;
  private Optional<Market> market = Optional.empty();
  private volatile Optional<WriteHistory> history = Optional.empty();
  private final List<Inspector> inspectors = new ArrayList<>();
  private Optional<Incidents> incidents = Optional.empty();
  private List<String> lost = List.of();

  Audit(Engine engine, Schema schema, Feed feed, boolean hasPages, Consumer<String> progress) {
    this.engine = engine;
    this.schema = schema;
    this.feed = feed;
    this.hasPages = hasPages;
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

  /** Present if it knows every snapshot since the first load. */
  Optional<WriteHistory> wholeHistory() {
    return history.filter(WriteHistory::isWhole);
  }

  /** One for each spell of traffic. */
  Optional<Inspector> newInspector() {
    Optional<Inspector> next =
        market.map(it -> new Inspector(engine, schema, it, hasPages, history, progress));
    next.ifPresent(inspectors::add);
    return next;
  }

  void ended(Incidents ofTraffic) {
    incidents = Optional.of(ofTraffic);
    ofTraffic.summary().forEach(progress);
    if (!inspectors.isEmpty()) {
      progress.accept(inspectors.getLast().summary());
    }
  }

  /** Every write must have been answered, and have reached every replica. */
  void readBack() {
    List<Incidents.Gap> gaps = incidents.map(Incidents::gaps).orElse(List.of());
    wholeHistory().ifPresent(it -> lost = new ReadBack(engine, it).faults(gaps, progress));
  }

  Stream<String> faults() {
    Stream<String> reused =
        history.stream()
            .flatMap(it -> it.reusedSeqs().stream())
            .map(seq -> "two batches were acknowledged with the seq " + seq);
    return Stream.of(reused, lost.stream(), inspectors.stream().flatMap(it -> it.faults().stream()))
        .flatMap(faults -> faults);
  }

  Result.Inspection inspection() {
    return new Result.Inspection(
        inspectors.stream().mapToLong(Inspector::answers).sum(),
        incidents.map(Incidents::csv).orElse(""));
  }
}

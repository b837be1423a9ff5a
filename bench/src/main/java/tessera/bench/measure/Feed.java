package tessera.bench.measure;

import java.util.concurrent.atomic.AtomicLong;
import tessera.bench.engine.Query;

/**
 * One driver's place in a scenario. It lasts through all the spells of traffic in a run, so that
 * none replays another's requests, and drivers of other slices get other requests. Thread-safe.
 */
final class Feed {
  private static final int RUN = 6_000;

  /** How many of each it has given. */
  record Position(long updates, long queries, long probes) {}

  private final Scenario scenario;
  private final int slice;
  private final int slices;
  private final QuerySource source;

  private final Pages pages = new Pages();
  private final AtomicLong updates = new AtomicLong();
  private final AtomicLong queries = new AtomicLong();
  private final AtomicLong probes = new AtomicLong();

  Feed(Scenario scenario, int slice, int slices) {
    this.scenario = scenario;
    this.slice = slice;
    this.slices = slices;
    source = new QuerySource(scenario, slice, slices);
  }

  Scenario scenario() {
    return scenario;
  }

  Position position() {
    return new Position(updates.get(), queries.get(), probes.get());
  }

  void goOnFrom(Position position) {
    updates.set(position.updates);
    queries.set(position.queries);
    probes.set(position.probes);
  }

  Pages pages() {
    return pages;
  }

  Batch nextBatch(int size) {
    long from = updates.getAndAdd(size);
    return Batch.of(
            n -> scenario.update(slicedInRuns(n)), from, from + size, "write-" + sliced(from))
        .inFeedAt(from);
  }

  /** Takes a class of query, or an empty string for the mix. */
  Query nextQuery(String kind) {
    Query query = source.query(sliced(queries.getAndIncrement()), kind);
    return scenario.repeats() ? pages.orSecondPage(query) : query;
  }

  Probe nextProbe() {
    return new Probe("probe" + slice + "n" + probes.getAndIncrement());
  }

  /** A number that no other spell or slice has, to seed its arrivals. */
  long place() {
    return sliced(updates.get() + queries.get());
  }

  /** The number, among all the drivers' requests, of this one's n-th. */
  private long sliced(long n) {
    return n * slices + slice;
  }

  /** Every 20th update or so is a delete, so every 4th alone would not have the mix of all. */
  long slicedInRuns(long n) {
    return sliced(n / RUN) * RUN + n % RUN;
  }
}

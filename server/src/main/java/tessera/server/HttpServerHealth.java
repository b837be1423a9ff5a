package tessera.server;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import tessera.cluster.api.ServerHealth;
import tessera.cluster.api.Service;
import tessera.index.Refusal;
import tessera.server.read.SearchHandler;
import tessera.server.read.Warmup;

/**
 * Tells the node whether the server is warm, how many reads it sheds, and whether any hang.
 * Thread-safe.
 */
final class HttpServerHealth implements ServerHealth {
  private static final Set<String> READ_ROUTES =
      Set.of("search", "searches", "suggest", "get", "gets");

  private final Service service;
  private final Warmup warmup;
  private final SearchHandler searches;
  private final LongAdder reads = new LongAdder();
  private final LongAdder shed = new LongAdder();

  HttpServerHealth(Service service, Warmup warmup, SearchHandler searches) {
    this.service = service;
    this.searches = searches;
    this.warmup = warmup;
  }

  /** With partitions only asks count, or one busy node would take its whole row out. */
  void record(String route, String code) {
    boolean gathers = service.partitions().filter(all -> all.count() > 1).isPresent();
    if (gathers ? route.equals("ask") : READ_ROUTES.contains(route)) {
      reads.increment();
      if (code.equals(Refusal.Code.OVERLOADED.wireName())) {
        shed.increment();
      }
    }
  }

  @Override
  public boolean isWarm() {
    try {
      return warmup.isDone();
    } catch (Refusal notServing) {
      return false;
    }
  }

  @Override
  public Reads reads() {
    return new Reads(reads.sum(), shed.sum());
  }

  @Override
  public Duration longestStuck() {
    return searches.longestStuck();
  }
}

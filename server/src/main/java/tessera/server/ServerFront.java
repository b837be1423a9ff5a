package tessera.server;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import tessera.cluster.env.Front;
import tessera.index.Refusal;
import tessera.server.read.Searches;
import tessera.server.read.Warming;

/**
 * Tells the node whether the server is warm, how many reads it sheds, and whether any hang.
 * Thread-safe.
 */
final class ServerFront implements Front {
  private static final Set<String> READ_ROUTES = Set.of("search", "searches", "get", "gets");

  private final Warming warming;
  private final Searches searches;
  private final LongAdder reads = new LongAdder();
  private final LongAdder shed = new LongAdder();

  ServerFront(Warming warming, Searches searches) {
    this.searches = searches;
    this.warming = warming;
  }

  void record(String route, String code) {
    if (READ_ROUTES.contains(route)) {
      reads.increment();
      if (code.equals(Refusal.Code.OVERLOADED.wireName())) {
        shed.increment();
      }
    }
  }

  @Override
  public boolean isWarm() {
    try {
      return warming.isDone();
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

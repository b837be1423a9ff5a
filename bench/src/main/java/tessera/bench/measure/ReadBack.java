package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Query;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Looks for lost writes once all have been answered and every replica has them. A takeover can lose
 * only the last batches before it, so those around the gaps are all read back, and the rest in
 * part.
 */
final class ReadBack {
  private static final int IDS_PER_REQUEST = 200;
  private static final int ASKED_AT_ONCE = 16;
  private static final int DRAWN_FROM_ALL = 100_000;
  private static final int MOST_GAPS = 12;
  private static final int MOST_PER_GAP = 300_000;

  /** About a second's, at 60,000 updates a second. */
  private static final int SEQS_AROUND_A_GAP = 2_000;

  private static final int PATIENCE_SECONDS = 15;

  private final Engine engine;
  private final WriteHistory history;
  private final AtomicInteger turns = new AtomicInteger();

  ReadBack(Engine engine, WriteHistory history) {
    this.engine = engine;
    this.history = history;
  }

  /** Says how each listing differs from what its acknowledged writes make it. */
  List<String> faults(List<Incidents.Gap> gaps, Consumer<String> progress) {
    Stream<String> aroundGaps =
        gaps.stream()
            .sorted(Comparator.comparingLong(gap -> gap.fromNanos() - gap.toNanos()))
            .limit(MOST_GAPS)
            .flatMap(
                gap ->
                    history.idsWritten(
                        gap.seqBefore() - SEQS_AROUND_A_GAP,
                        Math.min(gap.seqAfter(), history.knownSeq()) + SEQS_AROUND_A_GAP,
                        MOST_PER_GAP));
    List<String> ids =
        Stream.concat(aroundGaps, history.idsWritten(0, history.knownSeq(), DRAWN_FROM_ALL))
            .distinct()
            .toList();
    List<String> faults =
        ids.stream()
            .gather(Gatherers.windowFixed(IDS_PER_REQUEST))
            .gather(Gatherers.mapConcurrent(ASKED_AT_ONCE, this::faults))
            .flatMap(List::stream)
            .toList();
    progress.accept(
        "acknowledged writes: each seq up to %d had one batch; read back %,d listings, %d wrong"
            .formatted(history.knownSeq(), ids.size(), faults.size()));
    return faults;
  }

  private List<String> faults(List<String> ids) {
    ObjectNode request = Json.object();
    ids.forEach(request.putArray("ids")::add);
    var query = new Query("gets", request.toString());
    List<Server> readers = engine.readers();
    for (int tries = 0; tries <= readers.size(); tries++) {
      Server server = readers.get(turns.getAndIncrement() % readers.size());
      Answer answer =
          engine
              .read(server, query)
              .completeOnTimeout(
                  new Answer(false, MissingNode::getInstance), PATIENCE_SECONDS, SECONDS)
              .join();
      if (answer.served()) {
        return differences(ids, server, answer.body().get());
      }
    }
    return List.of("no node would give " + request);
  }

  private List<String> differences(List<String> ids, Server server, JsonNode answer) {
    Map<String, JsonNode> found = new HashMap<>();
    answer.path("listings").forEach(listing -> found.put(listing.path("id").asString(), listing));
    List<String> faults = new ArrayList<>();
    for (String id : ids) {
      Optional<ObjectNode> written = history.listing(id, history.knownSeq(), history.market());
      JsonNode should = written.isPresent() ? written.get() : MissingNode.getInstance();
      JsonNode is = found.getOrDefault(id, MissingNode.getInstance());
      if (!Json.same(should, is)) {
        faults.add(
            "%s was written as '%s' but %s has '%s'".formatted(id, should, server.http(), is));
      }
    }
    return faults;
  }
}

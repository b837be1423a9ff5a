package tessera.bench.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.bench.load.Breakdown;
import tessera.bench.load.Timings;
import tessera.bench.workload.Workload;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;

/** Puts the reference searches to the contestants in turns, and requires equal answers. */
final class Race {

  /** Enough for a contestant to have the processor's caches to itself. */
  private static final int SEARCHES_PER_TURN = 2_000;

  private final Workload workload;
  private final List<Contestant> contestants;
  private final BytesRefBuilder json = new BytesRefBuilder();
  private long drawn;

  Race(Workload workload, List<Contestant> contestants) {
    this.workload = workload;
    this.contestants = contestants;
  }

  /** Goes on from where the last run stopped, so a warm-up's searches are not the timed ones. */
  List<Breakdown> run(int searches) throws IOException {
    List<Breakdown> times =
        contestants.stream().map(_ -> new Breakdown(Timings.Window.fromNow())).toList();
    for (int left = searches; left > 0; left -= SEARCHES_PER_TURN) {
      List<JsonNode> reads = draw(Math.min(left, SEARCHES_PER_TURN));
      List<BytesRef> first = turn(contestants.getFirst(), reads, times.getFirst());
      for (int i = 1; i < contestants.size(); i++) {
        compare(reads, first, turn(contestants.get(i), reads, times.get(i)));
      }
    }
    return times;
  }

  /** The mean and the 99th percentile, in microseconds. */
  static String cell(Timings timings) {
    return "%,.1f / %,.0f".formatted(timings.meanMicros(), timings.microsAt(99));
  }

  private List<JsonNode> draw(int count) {
    return Stream.generate(() -> Json.read(workload.query(drawn++).getBytes(UTF_8)))
        .filter(read -> read.has("search"))
        .limit(count)
        .toList();
  }

  private List<BytesRef> turn(Contestant contestant, List<JsonNode> reads, Breakdown times)
      throws IOException {
    List<BytesRef> answers = new ArrayList<>();
    for (JsonNode read : reads) {
      Contestant.Search search = contestant.prepare(read.path("search"));
      json.clear();
      String kind = read.path("class").asString();
      long start = System.nanoTime();
      search.answer(json);
      times.record(kind, start, true);
      answers.add(json.toBytesRef());
    }
    return answers;
  }

  private static void compare(List<JsonNode> reads, List<BytesRef> some, List<BytesRef> others) {
    for (int i = 0; i < reads.size(); i++) {
      if (!some.get(i).equals(others.get(i))) {
        throw new IllegalStateException(
            "the answers to %s differ:%n%s%n%s"
                .formatted(reads.get(i), some.get(i).utf8ToString(), others.get(i).utf8ToString()));
      }
    }
  }
}

package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Query;
import tessera.bench.workload.Market;
import tessera.verify.oracle.Page;
import tools.jackson.databind.JsonNode;

/**
 * Shoppers who read a first page for a while and then ask for the second. A second page takes the
 * place of a new search of its class, so the rate of requests stays as it was set.
 */
final class Pages {
  private static final long READING_NANOS = SECONDS.toNanos(2);

  /** Well within the time for which a cursor's snapshot is kept. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(6);

  private static final int MAX_READERS = 100_000;
  private static final String SECOND_PAGE = "second-page";

  private record Reader(Query next, long sinceNanos) {}

  private final Queue<Reader> readers = new ArrayDeque<>();

  /** The query, or a second page that is due in its place. */
  Query orSecondPage(Query query) {
    return query.kind().equals(Market.PAGED) ? takeDue(query) : query;
  }

  void answered(Query query, Answer answer) {
    second(query, answer).ifPresent(this::add);
  }

  /** The page that follows, if shoppers go on from this search and its first page is full. */
  static Optional<Query> second(Query first, Answer answer) {
    if (!answer.served() || !first.kind().equals(Market.PAGED)) {
      return Optional.empty();
    }
    return Optional.ofNullable(answer.body().get().get("next"))
        .map(
            cursor -> new Query(SECOND_PAGE, Market.nextPage(first.argument(), cursor.toString())));
  }

  /** The right answer. A cursor is taken to be that of the search's first page. */
  static Page askedFor(JsonNode search, tessera.verify.oracle.Pages all) {
    Page first = all.after(null);
    return search.has("after") ? all.after(first.next()) : first;
  }

  private synchronized void add(Query next) {
    if (readers.size() < MAX_READERS) {
      readers.add(new Reader(next, System.nanoTime()));
    }
  }

  private synchronized Query takeDue(Query otherwise) {
    long now = System.nanoTime();
    while (!readers.isEmpty() && now - readers.element().sinceNanos >= READING_NANOS) {
      Reader reader = readers.remove();
      if (now - reader.sinceNanos < PATIENCE_NANOS) {
        return reader.next;
      }
    }
    return otherwise;
  }
}

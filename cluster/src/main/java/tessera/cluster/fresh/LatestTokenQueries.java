package tessera.cluster.fresh;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message.Latest;

/**
 * Finds a token that names every write acknowledged so far, for {@code fresh} reads here and below.
 *
 * <p>Only a question sent after a caller arrived can answer it. Callers who arrive while one
 * question is out share the next, so the primary's work does not grow with theirs. A repeat is a
 * new question with an id of its own, so that a late answer is never dated by a later asking.
 */
public final class LatestTokenQueries {
  private static final Duration REPEAT = Duration.ofMillis(75);
  private static final int MOST_WAITING = 100_000;

  private final LocalNode self;
  private final LongConsumer ask;
  private List<Consumer<Latest>> asked = List.of();
  private List<Consumer<Latest>> next = new ArrayList<>();
  private long firstId;
  private long lastId;
  private long askedAt;

  public LatestTokenQueries(LocalNode self, LongConsumer ask) {
    this.self = self;
    this.ask = ask;
  }

  /** May never call back, so the caller needs a deadline of its own. */
  public void find(Consumer<Latest> done) {
    if (next.size() < MOST_WAITING) {
      next.add(done);
    }
    askNext();
  }

  public void answered(Latest answer) {
    if (firstId <= answer.id() && answer.id() <= lastId) {
      List<Consumer<Latest>> served = asked;
      asked = List.of();
      served.forEach(done -> done.accept(answer));
      askNext();
    }
  }

  public void tick() {
    if (!asked.isEmpty() && self.passed(REPEAT, askedAt)) {
      send(self.nextId());
    }
  }

  private void askNext() {
    if (asked.isEmpty() && !next.isEmpty()) {
      asked = next;
      next = new ArrayList<>();
      firstId = self.nextId();
      send(firstId);
    }
  }

  private void send(long id) {
    lastId = id;
    askedAt = self.now();
    ask.accept(id);
  }
}

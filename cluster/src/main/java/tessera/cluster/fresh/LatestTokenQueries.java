package tessera.cluster.fresh;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tessera.cluster.env.HeartbeatMessage.Latest;
import tessera.cluster.env.LocalNode;

/**
 * Finds a token that names every write acknowledged so far, for {@code fresh} reads here and below.
 *
 * <p>Only a question sent after a caller arrived can answer it. Callers who arrive while one
 * question is out share the next, so the primary's work does not grow with theirs. A repeat is a
 * new question with an id of its own, so that a late answer is never dated by a later asking.
 */
public final class LatestTokenQueries {
  private static final Duration REPEAT = Duration.ofMillis(75);
  private static final int MOST_WAITING = 200_000;

  /** Waiting out a slow question before the next would double the time at each hop. */
  private static final Duration SPACING = Duration.ofMillis(20);

  private record Question(long id, List<Consumer<Latest>> callers) {}

  private final LocalNode self;
  private final LongConsumer ask;
  private final Deque<Question> open = new ArrayDeque<>();
  private List<Consumer<Latest>> next = new ArrayList<>();
  private int waiting;
  private long lastId;
  private long askedAt;

  public LatestTokenQueries(LocalNode self, LongConsumer ask) {
    this.self = self;
    this.ask = ask;
  }

  /** May never call back, so the caller needs a deadline of its own. */
  public void find(Consumer<Latest> done) {
    if (waiting < MOST_WAITING) {
      waiting++;
      next.add(done);
    }
    tick();
  }

  public boolean hasCallers() {
    return waiting > 0;
  }

  public void answered(Latest answer) {
    while (!open.isEmpty() && open.element().id <= answer.id() && answer.id() <= lastId) {
      List<Consumer<Latest>> served = open.remove().callers;
      waiting -= served.size();
      served.forEach(done -> done.accept(answer));
    }
    tick();
  }

  public void tick() {
    boolean isDue =
        open.isEmpty() ? !next.isEmpty() : self.passed(next.isEmpty() ? REPEAT : SPACING, askedAt);
    if (!isDue) {
      return;
    }
    lastId = self.nextId();
    askedAt = self.now();
    if (!next.isEmpty()) {
      open.add(new Question(lastId, next));
      next = new ArrayList<>();
    }
    ask.accept(lastId);
  }
}

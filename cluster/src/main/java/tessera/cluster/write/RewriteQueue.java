package tessera.cluster.write;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import tessera.cluster.env.LocalNode;

/**
 * The unanswered batches whose short patches have many or long listings indexed again. Only a few
 * at a time go on to the writer, where no write can pass another. Belongs to the loop.
 */
final class RewriteQueue {
  private static final long SMALL_BYTES = 256 << 10;
  private static final long AT_ONCE_BYTES = 16 << 20;
  private static final long BURST_BYTES = 256 << 20;
  private static final long STEADY_BYTES = 32 << 20;
  private static final Duration BURST = Duration.ofSeconds(1);

  /** Half of the time for which a node waits for the primary's answer. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  private final LocalNode self;
  private final SequencedSet<Ticket> started = new LinkedHashSet<>();
  private final SequencedSet<Ticket> waiting = new LinkedHashSet<>();

  RewriteQueue(LocalNode self) {
    this.self = self;
  }

  /** One batch's. Compared by identity. */
  final class Ticket {
    private long bytes;
    private long joinedAt;
    private Runnable startLate = () -> {};
    private Runnable refuse = () -> {};

    /**
     * Runs one of the three; {@code onLateTurn} if other writes may have passed it. Takes about the
     * size of the listings that it patches.
     */
    void join(long rewriteBytes, Runnable onTurn, Runnable onLateTurn, Runnable onRefusal) {
      if (rewriteBytes <= SMALL_BYTES) {
        onTurn.run();
      } else if (isFull()) {
        onRefusal.run();
      } else {
        bytes = rewriteBytes;
        joinedAt = self.now();
        startLate = onLateTurn;
        refuse = onRefusal;
        if (waiting.isEmpty() && hasRoom()) {
          started.add(this);
          onTurn.run();
        } else {
          waiting.add(this);
        }
      }
    }

    /** Counts it again, if it has left while its sender was silent. */
    void resume() {
      if (bytes > 0) {
        started.add(this);
      }
    }

    /** Safe to repeat. */
    void leave() {
      if (started.remove(this)) {
        self.loop().execute(RewriteQueue.this::advance);
      }
    }
  }

  private boolean isFull() {
    boolean isBurst = started.isEmpty() || !self.passed(BURST, started.getFirst().joinedAt);
    return bytesOf(started) + bytesOf(waiting) > (isBurst ? BURST_BYTES : STEADY_BYTES);
  }

  private boolean hasRoom() {
    return bytesOf(started) < AT_ONCE_BYTES;
  }

  private void advance() {
    while (!waiting.isEmpty() && hasRoom()) {
      Ticket next = waiting.removeFirst();
      if (self.passed(LONGEST_WAIT, next.joinedAt)) {
        next.refuse.run();
      } else {
        started.add(next);
        next.startLate.run();
      }
    }
  }

  private static long bytesOf(SequencedSet<Ticket> tickets) {
    return tickets.stream().mapToLong(ticket -> ticket.bytes).sum();
  }
}

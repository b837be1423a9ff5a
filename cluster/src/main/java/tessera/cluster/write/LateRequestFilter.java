package tessera.cluster.write;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.WriteMessage.AskWanted;
import tessera.cluster.env.WriteMessage.ClockReading;
import tessera.cluster.env.WriteMessage.Wanted;

/**
 * Lets a request through to the primary's writer only if its client was waiting a moment ago.
 *
 * <p>A request may have lain in a paused node or link for any time. It carries a reading of this
 * node's clock that its sender had before it last saw the client waiting. If that is old, the
 * sender is asked again. Only this node's clock is ever read, and it counts this node's pauses.
 */
final class LateRequestFilter {
  private static final Duration RECENT = Duration.ofMillis(250);

  /** A question, or its answer, may be lost with its connection. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private record Held(long id, Consumer<Message> reply, Runnable start, Runnable drop) {}

  private record Question(Held request, ClockReading asked, long allowedNanos) {}

  private final LocalNode self;
  private final Map<Long, Question> questions = new HashMap<>();

  /** By the name of a sender, when it last left a question about a queued request unanswered. */
  private final Map<String, Long> silentAtNanos = new HashMap<>();

  LateRequestFilter(LocalNode self) {
    this.self = self;
  }

  ClockReading now() {
    return new ClockReading(self.member().incarnation(), self.loop().elapsedNanos());
  }

  /** Runs either {@code start} or {@code drop}, now or later. */
  void admit(
      long id, ClockReading wantedAt, Consumer<Message> reply, Runnable start, Runnable drop) {
    if (ageNanos(wantedAt) <= RECENT.toNanos()) {
      start.run();
    } else {
      ask(new Held(id, reply, start, drop), RECENT.toNanos());
    }
  }

  /** Runs {@code slow} if a request that is being asked about still is after a moment. */
  void ifSlowToAnswer(long id, Runnable slow) {
    if (questions.containsKey(id)) {
      self.loop()
          .schedule(
              RECENT,
              () -> {
                if (questions.containsKey(id)) {
                  slow.run();
                }
              });
    }
  }

  /**
   * As {@link #admit}, for a request that has queued here since {@code queuedAt}. Its sender's
   * later ones wait behind it, so one unanswered question drops all that were queued by then.
   */
  void readmit(
      String sender,
      long id,
      ClockReading wantedAt,
      ClockReading queuedAt,
      Consumer<Message> reply,
      Runnable start,
      Runnable drop) {
    Long silentAt = silentAtNanos.get(sender);
    if (silentAt != null && queuedAt.nanos() < silentAt) {
      drop.run();
      return;
    }
    ClockReading asked = now();
    Runnable noteAndDrop =
        () -> {
          if (ageNanos(asked) >= PATIENCE.toNanos()) {
            silentAtNanos.put(sender, now().nanos());
          }
          drop.run();
        };
    admit(id, wantedAt, reply, start, noteAndDrop);
  }

  void onWanted(Wanted answer) {
    Question question = questions.get(answer.id());
    if (question == null || !question.asked().equals(answer.asked())) {
      return;
    }
    questions.remove(answer.id());
    long tookNanos = ageNanos(question.asked());
    if (!answer.yes() || tookNanos > PATIENCE.toNanos()) {
      question.request().drop().run();
    } else if (tookNanos <= question.allowedNanos()) {
      question.request().start().run();
    } else {
      // Either the answer was held up, and the next will say no, or the link is always this slow.
      ask(question.request(), 2 * tookNanos);
    }
  }

  private void ask(Held request, long allowedNanos) {
    var question = new Question(request, now(), allowedNanos);
    questions.put(request.id(), question);
    self.loop().schedule(PATIENCE, expiry(request.id(), question.asked()));
    request.reply().accept(new AskWanted(request.id(), question.asked()));
  }

  /** It holds nothing of the request, which would otherwise stay on the heap until it runs. */
  private Runnable expiry(long id, ClockReading asked) {
    return () -> onWanted(new Wanted(id, asked, false));
  }

  private long ageNanos(ClockReading stamp) {
    ClockReading now = now();
    return stamp.incarnation() == now.incarnation() ? now.nanos() - stamp.nanos() : Long.MAX_VALUE;
  }
}

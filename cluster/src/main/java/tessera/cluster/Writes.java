package tessera.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.Message;
import tessera.cluster.env.Message.Ask;
import tessera.cluster.env.Message.Bounced;
import tessera.cluster.env.Message.Forward;
import tessera.cluster.env.Message.Forwarded;
import tessera.cluster.env.Message.Reconfigure;
import tessera.cluster.env.Pace;
import tessera.cluster.env.Self;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.group.Member;
import tessera.index.Refusal.Code;
import tessera.store.ConfigChange;
import tessera.store.write.WriteOutcome;

/**
 * Takes this node's clients' batches to the primary. While there is none it holds them briefly, so
 * a quick takeover costs them only time. A batch is sent again only when it surely was not taken.
 */
final class Writes {
  private static final Duration HOLD = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** How long an answer may still come from a primary that has been deposed or has hung up. */
  private static final Duration LAST_WORDS = Duration.ofMillis(200);

  /** A primary that has not vouched for this long is sent nothing, which keeps outcomes certain. */
  private static final Duration DOUBTED = Duration.ofSeconds(1);

  /** A batch or a change of the configuration, as its message under any id. */
  private record Write(
      LongFunction<Message> request, long arrivedAt, Consumer<WriteOutcome> done) {}

  private static final class Sent {
    final Write write;
    final Member to;
    long deadline;

    Sent(Write write, Member to, long deadline) {
      this.write = write;
      this.to = to;
      this.deadline = deadline;
    }
  }

  private final Self self;
  private final Freshness freshness;
  private final Intake intake;
  private final Pace knocking;
  private final WriteBudget budget = new WriteBudget();
  private final Map<Long, Sent> sent = new LinkedHashMap<>();
  private List<Write> held = new ArrayList<>();

  Writes(Self self, Freshness freshness, Intake intake) {
    this.self = self;
    this.freshness = freshness;
    this.intake = intake;
    this.knocking = new Pace(self, Duration.ofMillis(200));
  }

  /** Any thread. */
  CompletableFuture<WriteOutcome> write(byte[] body, @Nullable String key) {
    if (!budget.tryTake(body)) {
      return CompletableFuture.completedFuture(WriteBudget.SPENT);
    }
    CompletableFuture<WriteOutcome> result = new CompletableFuture<>();
    send(
        id -> new Forward(id, body, key),
        outcome -> {
          budget.giveBack(body);
          result.complete(outcome);
        });
    return result;
  }

  /** Any thread. */
  CompletableFuture<WriteOutcome> reconfigure(ConfigChange change) {
    CompletableFuture<WriteOutcome> result = new CompletableFuture<>();
    send(id -> new Reconfigure(id, change), result::complete);
    return result;
  }

  void onReply(Message reply) {
    if (reply instanceof Forwarded forwarded) {
      takeSent(forwarded.id()).ifPresent(write -> finish(write, forwarded.outcome()));
    } else if (reply instanceof Bounced bounced) {
      takeSent(bounced.id()).ifPresent(this::hold);
    }
  }

  void tick() {
    knock();
    long now = self.now();
    Optional<Member> primary = primary();
    List<Write> inDoubt = new ArrayList<>();
    for (Iterator<Sent> all = sent.values().iterator(); all.hasNext(); ) {
      Sent one = all.next();
      if (!primary.equals(Optional.of(one.to))) {
        one.deadline = Math.min(one.deadline, now + LAST_WORDS.toNanos());
      }
      if (now >= one.deadline) {
        all.remove();
        inDoubt.add(one.write);
      }
    }
    inDoubt.forEach(
        write ->
            finish(
                write,
                new WriteOutcome.Refused(
                    Code.OUTCOME_UNKNOWN, "the primary did not answer; the batch may yet commit")));
    List<Write> again = held;
    held = new ArrayList<>();
    again.forEach(this::route);
  }

  /** A node deep in the tree hears from the primary only when it asks, so it must ask again. */
  private void knock() {
    self.primary()
        .filter(primary -> self.isUnreachable(primary) && knocking.isDue())
        .ifPresent(primary -> self.send(primary, new Ask(self.nextId())));
  }

  private Optional<Member> primary() {
    return self.primary().filter(primary -> !self.isUnreachable(primary));
  }

  private void send(LongFunction<Message> request, Consumer<WriteOutcome> done) {
    self.loop().execute(() -> route(new Write(request, self.now(), done)));
  }

  private void route(Write write) {
    Optional<Member> primary = primary();
    if (primary.isEmpty() || freshness.silentNanos() >= DOUBTED.toNanos()) {
      hold(write);
      return;
    }
    long id = self.nextId();
    Message request = write.request().apply(id);
    sent.put(id, new Sent(write, primary.get(), self.now() + TIMEOUT.toNanos()));
    if (!primary.get().name().equals(self.name())) {
      self.send(primary.get(), request);
    } else if (request instanceof Forward batch) {
      intake.take(batch, this::onReply);
    } else {
      intake.take((Reconfigure) request, this::onReply);
    }
  }

  private void hold(Write write) {
    if (self.passed(HOLD, write.arrivedAt())) {
      finish(
          write,
          new WriteOutcome.Refused(
              Code.UNAVAILABLE, "there is no primary with a standby; the batch was not applied"));
    } else {
      held.add(write);
    }
  }

  private Optional<Write> takeSent(long id) {
    return Optional.ofNullable(sent.remove(id)).map(one -> one.write);
  }

  private void finish(Write write, WriteOutcome outcome) {
    write.done().accept(outcome);
  }
}

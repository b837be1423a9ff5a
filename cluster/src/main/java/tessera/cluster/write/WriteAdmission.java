package tessera.cluster.write;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.Timeouts;
import tessera.cluster.env.WriteMessage;
import tessera.cluster.env.WriteMessage.Bounced;
import tessera.cluster.env.WriteMessage.ClockReading;
import tessera.cluster.env.WriteMessage.Forward;
import tessera.cluster.env.WriteMessage.Forwarded;
import tessera.cluster.env.WriteMessage.Reconfigure;
import tessera.cluster.env.WriteMessage.Working;
import tessera.cluster.primary.Primary;
import tessera.index.Refusal.Code;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.store.config.Formats;
import tessera.store.follow.Promotion;
import tessera.store.read.Snapshot;
import tessera.store.write.Batch;
import tessera.store.write.Requester;
import tessera.store.write.StoreWriter;
import tessera.store.write.WriteOutcome;

/**
 * The primary's door for batches, its own clients' and forwarded ones: admits, parses and submits
 * them.
 */
public final class WriteAdmission {
  private static final Logger LOG = LoggerFactory.getLogger(WriteAdmission.class);
  private static final WriteOutcome STANDBY_BEHIND =
      new WriteOutcome.Refused(Code.OVERLOADED, "a standby is falling behind");
  private static final WriteOutcome MUCH_TO_INDEX =
      new WriteOutcome.Refused(Code.OVERLOADED, "too many patched listings wait to be indexed");
  private static final Duration REMIND_EVERY = Timeouts.DEFAULT.forwarding().reminder();
  private static final Duration REMIND_FOR = Duration.ofMinutes(5);

  private final LocalNode self;
  private final Supplier<Optional<Primary>> primary;
  private final BatchParser parser;
  private final LateRequestFilter lateRequests;
  private final WriteBudget budget;

  /** Batches with a filter may wait for minutes, so once parsed they take no room from the rest. */
  private final WriteBudget bulkBudget = new WriteBudget(() -> 1);

  private final WriteBacklog backlog;
  private final RewriteQueue rewrites;

  public WriteAdmission(LocalNode self, Supplier<Optional<Primary>> primary) {
    this.self = self;
    this.budget = new WriteBudget(() -> self.group().partitions());
    this.backlog = new WriteBacklog(() -> self.group().partitions());
    this.rewrites = new RewriteQueue(self);
    this.parser = new BatchParser(self.loop());
    this.lateRequests = new LateRequestFilter(self);
    this.primary = primary;
  }

  /**
   * Replies exactly once with {@link Forwarded} or {@link Bounced}, and before that perhaps with
   * {@link WriteMessage.AskWanted} and {@link Working}.
   */
  public void take(String sender, Forward write, Consumer<Message> reply) {
    StoreWriter writer = writer().orElse(null);
    if (writer == null) {
      reply.accept(new Bounced(write.id()));
      return;
    }
    if (primary.get().filter(Primary::isOutrunningAStandby).isPresent()) {
      reply.accept(answer(write.id(), STANDBY_BEHIND));
      return;
    }
    WriteBudget.Share share =
        backlog.sheds(self.now()) ? null : budget.tryTake(write.body()).orElse(null);
    if (share == null) {
      reply.accept(answer(write.id(), WriteBudget.SPENT));
      return;
    }
    // This node's own clients' bodies have been counted by its server.
    HeapPool.Account body = self.loop().heap().open();
    if (!sender.equals(self.name()) && !body.resize(write.body().length)) {
      share.giveBack();
      reply.accept(answer(write.id(), WriteBudget.SPENT));
      return;
    }
    HeapPool.Account lines = self.loop().heap().open();
    WriteBacklog.Entry entry = backlog.add(write.body(), self.now());
    RewriteQueue.Ticket ticket = rewrites.new Ticket();
    Runnable uncount =
        () -> {
          backlog.remove(entry, self.now());
          ticket.leave();
        };
    Consumer<Message> finish =
        message -> {
          uncount.run();
          share.giveBack();
          body.close();
          lines.close();
          reply.accept(message);
        };
    Consumer<Batch> start =
        batch -> {
          if (batch.isBulk()) {
            // Its wait says nothing of how far behind the other writes are.
            uncount.run();
            share.giveBack();
            submitBulk(sender, write, batch, finish, reply);
          } else {
            backlog.restore(entry);
            ticket.resume();
            submit(sender, write, batch, finish, reply, ticket::leave);
          }
        };
    BiConsumer<Batch, ClockReading> startIfWanted =
        (batch, wantedAt) -> {
          lateRequests.admit(
              write.id(),
              wantedAt,
              reply,
              () -> start.accept(batch),
              () -> finish.accept(new Bounced(write.id())));
          // Its sender may be dead, and waiting for that is no load.
          lateRequests.ifSlowToAnswer(write.id(), uncount);
        };
    Schema schema;
    Formats formats;
    long listingBytes = writer.meanListingBytes();
    try (Snapshot newest = self.store().snapshots().newest()) {
      schema = newest.index().schema();
      formats = newest.config().formats();
    }
    int partitions = self.group().partitions();
    parser.add(
        write.body().length,
        () ->
            Batch.parse(write.body(), write.key(), write.onInvalid(), schema, partitions, lines)
                .readyFor(formats),
        batch ->
            ticket.join(
                batch.rewrites() * listingBytes,
                () -> startIfWanted.accept(batch, write.wantedAt()),
                () -> startIfWanted.accept(batch, ClockReading.NONE),
                () -> finish.accept(answer(write.id(), MUCH_TO_INDEX))),
        failure -> finish.accept(answer(write.id(), refusalFor(failure))));
  }

  /** As for a batch. A change is never shed, since it may be what ends an overload. */
  public void take(Reconfigure request, Consumer<Message> reply) {
    Runnable bounce = () -> reply.accept(new Bounced(request.id()));
    if (writer().isEmpty()) {
      bounce.run();
    } else {
      lateRequests.admit(
          request.id(), request.wantedAt(), reply, () -> submit(request, reply), bounce);
    }
  }

  /** A key may be settled at any time, so it does not matter whether its client still waits. */
  public void take(WriteMessage.Settle request, Consumer<Message> reply) {
    writer()
        .ifPresentOrElse(
            open ->
                open.settle(
                    request.key(),
                    outcome -> reply.accept(answer(request.id(), asFarAsKnown(outcome)))),
            () -> reply.accept(new Bounced(request.id())));
  }

  /** A silent follower may have been promoted by force, and have applied a try. */
  private WriteOutcome asFarAsKnown(WriteOutcome settlement) {
    return settlement instanceof WriteOutcome.Refused refused
            && refused.remembered() != null
            && !self.clusterLeases().silent().isEmpty()
        ? new WriteOutcome.Refused(refused.code(), refused.detail(), refused.remembered(), 0L)
        : settlement;
  }

  /** So may offsets be raised. */
  public void take(WriteMessage.RaiseOffsets request, Consumer<Message> reply) {
    writer()
        .ifPresentOrElse(
            open ->
                open.raiseOffsets(
                    request.reached(), outcome -> reply.accept(answer(request.id(), outcome))),
            () -> reply.accept(new Bounced(request.id())));
  }

  public void onWanted(WriteMessage.Wanted answer) {
    lateRequests.onWanted(answer);
  }

  private Forwarded answer(long id, WriteOutcome outcome) {
    return new Forwarded(id, outcome, lateRequests.now());
  }

  private void submit(Reconfigure request, Consumer<Message> reply) {
    writer()
        .ifPresentOrElse(
            open ->
                open.reconfigure(
                    request.change(),
                    request.key(),
                    outcome -> reply.accept(answer(request.id(), outcome))),
            () -> reply.accept(new Bounced(request.id())));
  }

  private void submit(
      String sender,
      Forward write,
      Batch batch,
      Consumer<Message> finish,
      Consumer<Message> reply,
      Runnable onHeld) {
    long id = write.id();
    ClockReading wantedAt = write.wantedAt();
    ClockReading queuedAt = lateRequests.now();
    Requester requester =
        new Requester() {
          @Override
          public void accept(WriteOutcome outcome) {
            finish.accept(answer(id, outcome));
          }

          @Override
          public void onHeld() {
            onHeld.run();
          }

          @Override
          public String sender() {
            return sender;
          }

          @Override
          public void confirm(Runnable waiting, Runnable gone) {
            lateRequests.readmit(sender, id, wantedAt, queuedAt, reply, waiting, gone);
          }
        };
    writer()
        .ifPresentOrElse(
            open -> open.submit(batch, requester), () -> finish.accept(new Bounced(id)));
  }

  /** It may take longer than a sender waits in silence. */
  private void submitBulk(
      String sender,
      Forward write,
      Batch batch,
      Consumer<Message> finish,
      Consumer<Message> reply) {
    long id = write.id();
    WriteBudget.Share share = bulkBudget.tryTake(write.body()).orElse(null);
    if (share == null) {
      finish.accept(answer(id, WriteBudget.SPENT));
      return;
    }
    reply.accept(new Working(id));
    CompletableFuture<Message> answer = new CompletableFuture<>();
    Consumer<Message> end =
        message -> {
          answer.complete(message);
          share.giveBack();
          finish.accept(wasGivenUp(message) ? new Bounced(id) : message);
        };
    submit(sender, write, batch, end, reply, () -> {});
    remind(new Working(id), answer, reply, self.now());
  }

  /** Such a batch was not logged, so its sender can take it to the next primary. */
  private boolean wasGivenUp(Message answer) {
    return writer().isEmpty()
        && answer instanceof Forwarded(_, WriteOutcome.Refused refused, _)
        && refused.code() == Code.UNAVAILABLE;
  }

  private void remind(Working message, Future<?> answer, Consumer<Message> reply, long since) {
    self.loop()
        .schedule(
            REMIND_EVERY,
            () -> {
              if (!answer.isDone() && !self.passed(REMIND_FOR, since)) {
                reply.accept(message);
                remind(message, answer, reply, since);
              }
            });
  }

  /**
   * A follower bounces writes, as does an owner that is being drained for a promotion. It reads the
   * clock, so two calls in one task may differ.
   */
  private Optional<StoreWriter> writer() {
    return primary
        .get()
        .flatMap(Primary::writer)
        .filter(_ -> self.store().lineage().takesWrites() && !self.deposition().isDisplaced())
        .filter(_ -> self.clusterLeases().hasAskedAll())
        .filter(open -> open.promotion().filter(Promotion::holdsWrites).isEmpty());
  }

  /** Nothing is logged yet, so even a bug in parsing costs only this batch. */
  private static WriteOutcome refusalFor(Exception failure) {
    LOG.error("A batch could not be read", failure);
    return new WriteOutcome.Refused(
        Code.INVALID_REQUEST, "the batch could not be read: " + failure);
  }
}

package tessera.cluster.write;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Caller;
import tessera.cluster.env.Deposition;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.Timeouts;
import tessera.cluster.env.WriteMessage;
import tessera.cluster.env.WriteMessage.AskWanted;
import tessera.cluster.env.WriteMessage.Bounced;
import tessera.cluster.env.WriteMessage.ClockReading;
import tessera.cluster.env.WriteMessage.Forward;
import tessera.cluster.env.WriteMessage.Forwarded;
import tessera.cluster.env.WriteMessage.Reconfigure;
import tessera.cluster.env.WriteMessage.Wanted;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.group.Leader;
import tessera.cluster.group.Member;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.index.listing.WriteMode;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.id.Epoch;
import tessera.store.id.SourceOffsets;
import tessera.store.write.WriteOutcome;

/**
 * Takes this node's clients' batches to the primary. While there is none it holds them briefly, so
 * a quick takeover costs them only time. Through a handover it holds them for longer. A batch is
 * sent again only when it surely was not taken, and is started only while its client waits: see
 * {@link LateRequestFilter}.
 */
public final class WriteForwarder {
  private static final Duration HOLD = Duration.ofSeconds(1);

  /**
   * A follower hears late of its source's new primary, and cannot tell a handover from a failure.
   */
  private static final Duration FOLLOWERS_HOLD = Duration.ofSeconds(4);

  /** How long a write is held through a handover, which takes seconds when the cores are busy. */
  private static final Duration HANDOVER_HOLD = Timeouts.DEFAULT.handover().heldWrite();

  /** A primary that has bounced one batch is spared the others for this long. */
  private static final Duration AFTER_BOUNCE = Duration.ofMillis(100);

  /** It does not run while a batch is crossing, which may be this one or one ahead of it. */
  private static final Duration TIMEOUT = Timeouts.DEFAULT.forwarding().timeout();

  /** After this long it runs regardless. */
  private static final Duration LONGEST_CROSSING = Duration.ofMinutes(20);

  /** How long an answer may still come from a primary that has been deposed or has hung up. */
  private static final Duration LAST_WORDS = Duration.ofMillis(200);

  /** The same for one that has handed over. It is sure to answer, but may be busy. */
  private static final Duration LAST_WORDS_AFTER_HANDOVER = Duration.ofSeconds(3);

  /** A primary that has not vouched for this long is sent nothing, which keeps outcomes certain. */
  private static final Duration DOUBTED = Timeouts.DEFAULT.failover().unconfirmed();

  private static final WriteOutcome NO_PRIMARY =
      new WriteOutcome.Refused(
          Code.UNAVAILABLE, "there is no primary with a standby; the batch was not applied");

  private static final WriteOutcome DEPOSED =
      new WriteOutcome.Refused(Code.UNAVAILABLE, Deposition.NOTICE);

  /**
   * A batch or a change of the configuration, as its message under any id.
   *
   * @param forcedBefore the forced promotions before it came, which tell its history
   * @param onQueued runs when the primary has it among the batches with filters, which it bounds
   */
  private record Write(
      LongFunction<Message> request,
      Caller caller,
      long arrivedAt,
      int forcedBefore,
      Runnable onQueued,
      Consumer<WriteOutcome> done) {
    Write asIfArrivedAt(long now) {
      return new Write(request, caller, now, forcedBefore, onQueued, done);
    }
  }

  private static final class Sent {
    final long id;
    Write write;
    final Member to;
    long deadline;

    Sent(long id, Write write, Member to, long deadline) {
      this.id = id;
      this.write = write;
      this.to = to;
      this.deadline = deadline;
    }
  }

  private final LocalNode self;
  private final Freshness freshness;
  private final WriteAdmission admission;
  private final PrimaryRoute route;
  private final WriteBudget budget;
  private final Map<Long, Sent> sent = new LinkedHashMap<>();
  private List<Write> held = new ArrayList<>();
  private @Nullable Member bouncedBy;
  private long bouncedAt;
  private long crossingNanosAtTick;

  /** The last batch that is known to have crossed. Those before it wait for the link no longer. */
  private long crossedId = Long.MIN_VALUE;

  /** The last that a primary gave. */
  private volatile ClockReading stamp = ClockReading.NONE;

  // The primary that was at work at the last tick, and the epoch then.
  private Optional<Member> working = Optional.empty();
  private Epoch workingIn = Epoch.NONE;
  private OptionalLong handedOverAt = OptionalLong.empty();
  private Optional<Member> handedOverBy = Optional.empty();

  public WriteForwarder(
      LocalNode self, Freshness freshness, WriteAdmission admission, PrimaryRoute route) {
    this.self = self;
    this.budget = new WriteBudget(() -> self.group().partitions());
    this.freshness = freshness;
    this.admission = admission;
    this.route = route;
  }

  /** Any thread. */
  public CompletableFuture<WriteOutcome> write(
      byte[] body, @Nullable String key, WriteMode mode, Caller caller) {

    return write(body, key, mode, caller, () -> {});
  }

  /** {@code onWorking} runs whenever the primary says that it is still at work on the batch. */
  CompletableFuture<WriteOutcome> write(
      byte[] body, @Nullable String key, WriteMode mode, Caller caller, Runnable onWorking) {
    if (mode.isDryRun() && !formats().hasLog(Formats.SIXTH_LOG)) {
      return CompletableFuture.completedFuture(refused(Formats.needsThisRelease("a dry run")));
    }
    WriteBudget.Share share = budget.tryTake(body).orElse(null);
    if (share == null) {
      return CompletableFuture.completedFuture(WriteBudget.SPENT);
    }
    CompletableFuture<WriteOutcome> result = new CompletableFuture<>();
    ClockReading before = stamp;
    send(
        id -> new Forward(id, body, key, before, mode),
        caller,
        () -> {
          share.giveBack();
          onWorking.run();
        },
        outcome -> {
          share.giveBack();
          result.complete(outcome);
        });
    return result;
  }

  /** Any thread. */
  public CompletableFuture<WriteOutcome> reconfigure(
      ConfigChange change, @Nullable String key, Caller caller) {
    CompletableFuture<WriteOutcome> result = new CompletableFuture<>();
    change
        .objectionIn(formats())
        .ifPresentOrElse(
            why -> result.complete(refused(why)),
            () ->
                send(
                    id -> new Reconfigure(id, change, key, ClockReading.NONE),
                    caller,
                    () -> {},
                    result::complete));
    return result;
  }

  /** Any thread. */
  public CompletableFuture<WriteOutcome> settle(String key) {

    CompletableFuture<WriteOutcome> result = new CompletableFuture<>();
    if (self.store().config().isEmpty()) {
      result.complete(unsettled("this node has not caught up"));

    } else {
      send(
          id -> new WriteMessage.Settle(id, key),
          Caller.PATIENT,
          () -> {},
          outcome ->
              result.complete(
                  outcome.equals(NO_PRIMARY)
                      ? unsettled("there is no primary with a standby")
                      : outcome.equals(DEPOSED) ? unsettled(Deposition.NOTICE) : outcome));
    }
    return result;
  }

  private Formats formats() {
    return self.store().config().map(Config::formats).orElse(Formats.PREVIOUS);
  }

  /** Any thread. A primary of the previous release could not read the request. */
  public CompletableFuture<WriteOutcome> raiseOffsets(SourceOffsets reached) {
    CompletableFuture<WriteOutcome> result = new CompletableFuture<>();
    SourceOffsets.objectionIn(formats())
        .ifPresentOrElse(
            why -> result.complete(refused(why)),
            () ->
                send(
                    id -> new WriteMessage.RaiseOffsets(id, reached),
                    Caller.PATIENT,
                    () -> {},
                    result::complete));
    return result;
  }

  /** Not {@code unavailable}, which would say that the key's batch was not applied. */
  private static WriteOutcome unsettled(String why) {
    return new WriteOutcome.Refused(Code.OUTCOME_UNKNOWN, why);
  }

  public void onReply(Member from, Message reply) {
    if (reply instanceof Forwarded forwarded) {
      stamp = forwarded.sentAt();
      noteCrossed(forwarded.id());
      takeSent(forwarded.id()).ifPresent(write -> finish(write, forwarded.outcome()));
    } else if (reply instanceof AskWanted question) {
      noteCrossed(question.id());
      onAskWanted(from, question);
    } else if (reply instanceof WriteMessage.Working(long id)) {
      Sent one = sent.get(id);
      if (one != null) {
        // If it is bounced later, it is held as long as one that had just arrived.
        one.write = one.write.asIfArrivedAt(self.now());
        one.write.onQueued().run();
        one.deadline = self.now() + TIMEOUT.toNanos();
      }
    } else if (reply instanceof Bounced bounced) {
      Sent one = sent.remove(bounced.id());
      if (one != null) {
        bouncedBy = one.to;
        bouncedAt = self.now();
        hold(one.write);
      }
    }
  }

  private void noteCrossed(long id) {
    if (sent.containsKey(id)) {
      crossedId = Math.max(crossedId, id);
    }
  }

  private void onAskWanted(Member from, AskWanted question) {
    stamp = question.asked();
    Consumer<Boolean> tell = yes -> deliver(from, new Wanted(question.id(), question.asked(), yes));
    Sent one = sent.get(question.id());
    if (one == null) {
      tell.accept(false);
      return;
    }
    one.write
        .caller()
        .confirm(
            () -> self.loop().execute(() -> tell.accept(sent.containsKey(question.id()))),
            refusal ->
                self.loop()
                    .execute(
                        () -> {
                          takeSent(question.id())
                              .ifPresent(write -> finish(write, refused(refusal)));
                          tell.accept(false);
                        }));
  }

  /** A handover is under way. The successor must be told, since it stops hearing the primary. */
  public void onHandover() {
    if (self.group().ordersWrites()) {
      noteHandover(self.primary());
    }
  }

  private void noteHandover(Optional<Member> by) {
    handedOverBy = by;
    handedOverAt = OptionalLong.of(self.now());
  }

  public void tick() {
    route.tick();
    watchForHandover();
    long now = self.now();
    Optional<Member> primary = primary();
    long crossedNanos = self.crossingNanos() - crossingNanosAtTick;
    crossingNanosAtTick += crossedNanos;
    List<Write> inDoubt = new ArrayList<>();
    for (Iterator<Sent> all = sent.values().iterator(); all.hasNext(); ) {
      Sent one = all.next();
      if (!primary.equals(Optional.of(one.to))) {
        Duration grace = isSureToAnswer(one.to) ? LAST_WORDS_AFTER_HANDOVER : LAST_WORDS;
        one.deadline = Math.min(one.deadline, now + grace.toNanos());
      } else if (one.id >= crossedId && !self.passed(LONGEST_CROSSING, one.write.arrivedAt())) {
        one.deadline = Math.min(one.deadline + crossedNanos, now + TIMEOUT.toNanos());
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

  /** An epoch that ends while its primary is at work has been handed over, and not taken over. */
  private void watchForHandover() {
    if (primarysEpoch().isAfter(workingIn)
        && working.filter(node -> !self.isUnreachable(node)).isPresent()) {
      noteHandover(working);
    }
    working = workingPrimary();
    workingIn = primarysEpoch();
  }

  private Epoch primarysEpoch() {
    return self.group().ordersWrites()
        ? self.epoch()
        : self.directory()
            .leader(self.group().primaryGroup())
            .map(Leader::epoch)
            .orElse(Epoch.NONE);
  }

  private boolean isSureToAnswer(Member former) {
    return wasHandedOver()
        && handedOverBy.equals(Optional.of(former))
        && !self.isUnreachable(former);
  }

  private boolean wasHandedOver() {
    return handedOverAt.isPresent() && !self.passed(HANDOVER_HOLD, handedOverAt.getAsLong());
  }

  /** A partition without a builder hears no vouches, yet its nodes take writes for the others. */
  private Optional<Member> workingPrimary() {
    if (self.follows()) {
      return self.source().workingPrimary();
    }
    return primary()
        .filter(
            primary ->
                self.group().ordersWrites()
                    ? freshness.silentNanos() < DOUBTED.toNanos()
                    : !route.isOutOfReachFor(DOUBTED, primary));
  }

  private Optional<Member> primary() {
    return (self.follows() ? self.source().primary() : self.directory().primary())
        .filter(primary -> route.nextHopTo(primary).isPresent());
  }

  private void send(
      LongFunction<Message> request,
      Caller caller,
      Runnable onQueued,
      Consumer<WriteOutcome> done) {
    int forced = forcedPromotions();
    caller.confirm(
        () ->
            self.loop()
                .execute(
                    () -> route(new Write(request, caller, self.now(), forced, onQueued, done))),
        refusal -> done.accept(refused(refusal)));
  }

  private static WriteOutcome refused(Refusal refusal) {
    return new WriteOutcome.Refused(refusal.code(), refusal.detail());
  }

  private int forcedPromotions() {
    return self.store().lineage().succession().count();
  }

  private void route(Write write) {
    if (self.deposition().hasHappened()) {
      finish(write, DEPOSED);
      return;
    }
    if (write.forcedBefore() != forcedPromotions()) {
      // Its client has yet to learn that earlier writes may be lost.
      finish(write, NO_PRIMARY);
      return;
    }
    Optional<Member> primary = workingPrimary();
    Member hop = primary.flatMap(route::nextHopTo).orElse(null);
    if (hop == null || (primary.get().equals(bouncedBy) && !self.passed(AFTER_BOUNCE, bouncedAt))) {
      hold(write);
      return;
    }
    if (!primary.get().name().equals(self.name()) && budget.isTooMuchToForward()) {
      finish(write, WriteBudget.SPENT);
      return;
    }
    long id = self.nextId();
    Message request = write.request().apply(id);
    sent.put(id, new Sent(id, write, primary.get(), self.now() + TIMEOUT.toNanos()));
    route.expectWordFrom(primary.get());
    deliver(
        hop, hop.name().equals(primary.get().name()) ? request : new WriteMessage.Relay(request));
  }

  private void deliver(Member primary, Message message) {
    if (!primary.name().equals(self.name())) {
      self.send(primary, message);
    } else if (message instanceof Forward batch) {
      admission.take(self.name(), batch, reply -> onReply(primary, reply));
    } else if (message instanceof Wanted answer) {
      admission.onWanted(answer);
    } else if (message instanceof WriteMessage.Settle request) {
      admission.take(request, reply -> onReply(primary, reply));
    } else if (message instanceof WriteMessage.RaiseOffsets request) {
      admission.take(request, reply -> onReply(primary, reply));
    } else {
      admission.take((Reconfigure) message, reply -> onReply(primary, reply));
    }
  }

  private void hold(Write write) {
    // A primary that is at work takes no writes only while it is handing over.
    boolean planned = working.isPresent() || wasHandedOver();
    Duration unplanned = self.follows() ? FOLLOWERS_HOLD : HOLD;
    if (self.passed(planned ? HANDOVER_HOLD : unplanned, write.arrivedAt())) {
      finish(write, NO_PRIMARY);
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

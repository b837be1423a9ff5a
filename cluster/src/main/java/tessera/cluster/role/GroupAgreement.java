package tessera.cluster.role;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import tessera.cluster.env.CoordinatorClient;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.RoundMessage;
import tessera.cluster.env.TakeoverMessage.Agreement;
import tessera.cluster.env.TakeoverMessage.AskAgreement;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Member;
import tessera.cluster.group.PartitionQuorum;
import tessera.cluster.group.Roster;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.index.io.CorruptDataException;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.log.SeqJump;
import tessera.store.manifest.RoundReader;
import tessera.store.round.RoundHistory;
import tessera.store.round.RoundsEnd;

/**
 * Whether one group of a partitioned cluster may go on from this node's log, when its own nodes
 * cannot show that. No group can take a round back, so the others must agree: a partition needs
 * every round that the primary has committed for it, and the primary every round that a partition
 * has logged. See journal/evidence-between-groups.md. On the loop.
 */
public final class GroupAgreement {
  private static final Duration POLL = Duration.ofSeconds(2);
  private static final Duration REPEAT = Duration.ofMillis(100);

  /** A primary whose lag is less than this has vouched since it was asked. */
  private static final Duration BEFORE_ANSWERING = Duration.ofSeconds(1);

  private record Open(AgreementPoll poll, RoundHistory own) {}

  private final LocalNode self;
  private final CoordinatorClient coordination;
  private final Freshness freshness;
  private final Supplier<RoleState> roleState;
  private final Map<Long, Open> open = new HashMap<>();

  public GroupAgreement(
      LocalNode self,
      CoordinatorClient coordination,
      Freshness freshness,
      Supplier<RoleState> roleState) {
    this.self = self;
    this.coordination = coordination;
    this.freshness = freshness;
    this.roleState = roleState;
  }

  /**
   * Gives the objection to a forced recovery, if there is one. It is retryable if a group did not
   * answer.
   *
   * @param claimed the forced epoch, or {@link Epoch#NONE} before there is one
   * @param heard the nodes of this group among whose logs this node's is the best
   */
  public void seek(Epoch claimed, Collection<Member> heard, Consumer<Optional<Refusal>> done) {
    if (self.store().rounds().reader().committed().end().isSalvaged()) {
      // No primary works with it, and no read finds its seq, until a new cluster has aligned it.
      self.loop().execute(() -> done.accept(Optional.empty()));
    } else {
      ask(
          claimed,
          /* unforced= */ false,
          !new PartitionQuorum(self.roster(), heard).meetsEveryCommitSet(),
          done);
    }
  }

  /**
   * The same for a takeover whose evidence is only that of restarted nodes, and so of old disks.
   */
  public void seekForTakeover(Consumer<Optional<Refusal>> done) {
    ask(Epoch.NONE, /* unforced= */ true, /* mayLackRounds= */ false, done);
  }

  /**
   * Whether such a takeover must ask. It need not if the group was just restored, or is yet to be
   * aligned with a new cluster.
   */
  public boolean isNeededForTakeover(ClusterRecord record) {
    return self.group().isPartitioned()
        && !record.roster().listsOnlyADisk()
        && ownRounds().filter(own -> record.awaitsAlignment(own.lastEpoch())).isEmpty();
  }

  /**
   * A primary that was passed by force may yet deliver a round that its successor lacks. The
   * builder of that time has promised not to take it, and it is not meant for any later one.
   */
  public boolean heeds(Envelope envelope) {
    return !(envelope.message() instanceof RoundMessage.Deliver(_, Epoch meant))
        || (meant.equals(self.epoch())
            && !self.store().identity().oldestPrimary().isAfter(envelope.epoch()));
  }

  public void onAnswer(Member from, Agreement answer) {
    Open asked = open.get(answer.id());
    if (asked != null) {
      RoundsEnd theirs = answer.end();
      asked.poll.onAnswer(
          from,
          theirs == null
              ? answer.agrees()
              : asked.own.has(theirs) || wasGivenUp(theirs, asked.own));
    }
  }

  public void onAsk(Member from, AskAgreement ask) {
    if (from.group().ordersWrites() == self.group().ordersWrites()) {
      // Only the primary's group and a partition agree with each other.
      return;
    }
    if (self.group().ordersWrites()) {
      self.loop().schedule(BEFORE_ANSWERING, () -> answerAPartition(from, ask));
    } else {
      // Any node answers, since its own group may be waiting for the primary's recovery.
      self.store().identity().fencePrimariesBefore(ask.claimed());
      ownRounds()
          .map(RoundHistory::end)
          .ifPresent(
              end ->
                  self.send(from, new Agreement(ask.id(), end.round() <= ask.end().round(), end)));
    }
  }

  /** All of this node's log, committed or not. Empty if that is damaged. */
  public Optional<RoundHistory> ownRounds() {
    return read(RoundReader::logged);
  }

  /** The same, with the rounds that a partition could pass on to others. */
  public Optional<RoundHistory> ownRoundsToPassOn() {
    return read(reader -> reader.withPublished(reader.logged()));
  }

  private Optional<RoundHistory> read(Function<RoundReader, RoundHistory> reading) {
    try {
      return self.store().recovery().isDamaged()
          ? Optional.empty()
          : Optional.of(reading.apply(self.store().rounds().reader()));
    } catch (CorruptDataException reported) {
      return Optional.empty();
    }
  }

  /** A node that has been away since an earlier recovery may still have what that gave up. */
  private static boolean wasGivenUp(RoundsEnd theirs, RoundHistory own) {
    return own.terms().stream()
        .anyMatch(
            term ->
                term.epoch().equals(theirs.epoch())
                    && SeqJump.isForcedBetween(term.epoch(), own.lastEpoch()));
  }

  private void ask(
      Epoch claimed, boolean unforced, boolean mayLackRounds, Consumer<Optional<Refusal>> done) {
    GroupId group = self.group();
    coordination.readRosters(
        group.ordersWrites() ? group.partitionGroups() : List.of(group.primaryGroup()),
        rosters -> {
          Optional<RoundHistory> own = ownRounds();
          if (rosters.isEmpty() || own.isEmpty()) {
            done.accept(
                Optional.of(
                    Code.UNAVAILABLE.because(
                        own.isEmpty()
                            ? "this node's log is damaged"
                            : "the coordinators did not answer")));
            return;
          }
          Consumer<Runnable> ifAgreed =
              next -> {
                var question = new AskAgreement(self.nextId(), own.get().end(), claimed, unforced);
                var poll = new AgreementPoll(self, question, rosters.get(), mayLackRounds);
                open.put(question.id(), new Open(poll, own.get()));
                await(
                    poll,
                    self.now(),
                    () -> {
                      open.remove(question.id());
                      poll.objection().ifPresentOrElse(why -> done.accept(Optional.of(why)), next);
                    });
              };
          if (mayLackRounds && group.ordersWrites()) {
            // A standby's log can grow until its builder has answered, so only a second answer is
            // final.
            ifAgreed.accept(() -> ifAgreed.accept(() -> requireSameEpochs(rosters.get(), done)));
          } else {
            ifAgreed.accept(() -> done.accept(Optional.empty()));
          }
        });
  }

  /** A builder that has taken over during the poll may have neither answered nor promised. */
  private void requireSameEpochs(Map<GroupId, Roster> before, Consumer<Optional<Refusal>> done) {
    coordination.readRosters(
        List.copyOf(before.keySet()),
        after ->
            done.accept(
                after.map(GroupAgreement::epochsOf).equals(Optional.of(epochsOf(before)))
                    ? Optional.empty()
                    : Optional.of(
                        Code.UNAVAILABLE.because(
                            "the coordinators did not answer, or a partition's takeover has begun; try again"))));
  }

  private static List<Epoch> epochsOf(Map<GroupId, Roster> rosters) {
    return rosters.values().stream().map(Roster::epoch).toList();
  }

  private void await(AgreementPoll poll, long since, Runnable done) {
    poll.askTheSilent();
    self.loop()
        .schedule(
            REPEAT,
            () -> {
              if (poll.isAgreedByAll() || self.passed(POLL, since)) {
                done.run();
              } else {
                await(poll, since, done);
              }
            });
  }

  private void answerAPartition(Member from, AskAgreement ask) {
    int partition = from.group().partition();
    OptionalLong published = roleState.get().publishedByIdleBuilder(partition);
    long committed = self.store().rounds().committed();
    if (published.isPresent() && freshness.lagNanos() < BEFORE_ANSWERING.toNanos()) {
      ownRounds()
          .filter(own -> own.end().round() == committed)
          .map(own -> canFollow(ask.end(), partition, published.getAsLong(), own))
          .ifPresent(agrees -> self.send(from, new Agreement(ask.id(), agrees, null)));
    } else if (Boolean.TRUE.equals(ask.unforced()) && roleState.get().awaitsOnlyOtherGroups()) {
      // One missing partition would otherwise leave all the others without builders.
      ownRounds()
          .filter(own -> own.has(ask.end()))
          .map(own -> new Agreement(ask.id(), own.canBringLevel(ask.end(), partition), null))
          .ifPresent(answer -> self.send(from, answer));
    }
  }

  private static boolean canFollow(RoundsEnd end, int partition, long published, RoundHistory own) {
    return published <= end.round() && own.canBringLevel(end, partition);
  }
}

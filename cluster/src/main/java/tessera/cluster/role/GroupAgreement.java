package tessera.cluster.role;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.Message.Agreement;
import tessera.cluster.env.Message.AskAgreement;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.group.Member;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.index.io.CorruptDataException;
import tessera.store.Store;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.round.Round;
import tessera.store.round.RoundsEnd;

/**
 * Whether one group of a partitioned cluster may go on by force from this node's log. No group can
 * take a round back, so the others must agree: a partition needs every round that the primary has
 * committed for it, and the primary every round that a partition has logged. See
 * journal/recovering-partitions.md. On the loop.
 */
public final class GroupAgreement {
  private static final Duration POLL = Duration.ofSeconds(2);

  /** A primary whose lag is less than this has vouched since it was asked. */
  private static final Duration BEFORE_ANSWERING = Duration.ofSeconds(1);

  private final LocalNode self;
  private final Freshness freshness;
  private final Supplier<RoleState> roleState;
  private final Map<Long, Map<Member, Agreement>> open = new HashMap<>();
  private Epoch oldestPrimary = Epoch.NONE;

  public GroupAgreement(LocalNode self, Freshness freshness, Supplier<RoleState> roleState) {
    this.self = self;
    this.freshness = freshness;
    this.roleState = roleState;
  }

  /**
   * Gives the objection, if there is one. It is retryable if a group did not answer.
   *
   * @param claimed the forced epoch, or {@link Epoch#NONE} before there is one
   */
  public void seek(Epoch claimed, Consumer<Optional<Refusal>> done) {
    GroupId own = self.group();
    List<GroupId> groups = own.ordersWrites() ? own.partitionGroups() : List.of(own.primaryGroup());
    long id = self.nextId();
    Map<Member, Agreement> answers = new LinkedHashMap<>();
    open.put(id, answers);
    for (RoundsEnd end : ownEnd().stream().toList()) {
      groups.stream()
          .flatMap(group -> self.directory().members(group).stream())
          .forEach(node -> self.send(node, new AskAgreement(id, end, claimed)));
    }
    self.loop()
        .schedule(
            POLL,
            () -> {
              open.remove(id);
              done.accept(objection(answers).or(() -> silence(groups, answers)));
            });
  }

  /** A primary that was passed by force may yet deliver a round that its successor lacks. */
  public boolean heeds(Envelope envelope) {
    return !(envelope.message() instanceof Message.Deliver)
        || !oldestPrimary.isAfter(envelope.epoch());
  }

  public void onAnswer(Member from, Agreement answer) {
    Optional.ofNullable(open.get(answer.id())).ifPresent(answers -> answers.put(from, answer));
  }

  public void onAsk(Member from, AskAgreement ask) {
    if (self.group().ordersWrites()) {
      self.loop().schedule(BEFORE_ANSWERING, () -> answerAPartition(from, ask));
    } else if (!self.store().last().equals(LogId.START)) {
      if (ask.claimed().isAfter(oldestPrimary)) {
        oldestPrimary = ask.claimed();
      }
      // Any node answers, since its own group may be waiting for the primary's recovery.
      ownEnd().ifPresent(end -> answer(from, ask, end.round() <= ask.end().round()));
    }
  }

  private void answerAPartition(Member from, AskAgreement ask) {
    int partition = from.group().partition();
    OptionalLong published = roleState.get().publishedByIdleBuilder(partition);
    long committed = self.store().committedRound();
    if (published.isPresent() && freshness.lagNanos() < BEFORE_ANSWERING.toNanos()) {
      ownEnd()
          .filter(own -> own.round() == committed)
          .ifPresent(
              own ->
                  answer(from, ask, canFollow(ask.end(), partition, published.getAsLong(), own)));
    }
  }

  private boolean canFollow(RoundsEnd end, int partition, long published, RoundsEnd own) {
    List<Round> lacked =
        self.store().untrimmedRounds().stream()
            .filter(each -> each.number() > end.round())
            .toList();
    long seqBefore = lacked.isEmpty() ? own.seq() : lacked.getFirst().firstSeq() - 1;
    boolean canBeGivenTheRest =
        published <= end.round()
            && end.round() + lacked.size() == own.round()
            && end.seq() == seqBefore;
    return canBeGivenTheRest
        && lacked.stream()
            .filter(round -> round.prepared().contains(partition))
            .allMatch(round -> round.attempt().equals(end.prepared()));
  }

  private void answer(Member to, AskAgreement ask, boolean agrees) {
    self.send(to, new Agreement(ask.id(), agrees));
  }

  private Optional<Refusal> objection(Map<Member, Agreement> answers) {
    return answers.entrySet().stream()
        .filter(answer -> !answer.getValue().agrees())
        .findFirst()
        .map(
            answer ->
                Code.INVALID_REQUEST.because(
                    "the best log of %s lacks writes that %s knows of, and other groups cannot take those back. Bring back a node of %1$s that has them, or restore a backup"
                        .formatted(self.group(), answer.getKey().name())));
  }

  private static Optional<Refusal> silence(List<GroupId> groups, Map<Member, Agreement> answers) {
    return groups.stream()
        .filter(group -> answers.keySet().stream().noneMatch(node -> node.group().equals(group)))
        .findFirst()
        .map(
            group ->
                Code.UNAVAILABLE.because(
                    group.ordersWrites()
                        ? "no primary has agreed. If its group waits too, recover that first; then try again"
                        : "no node of "
                            + group
                            + " answers with its data. Start one, and try again"));
  }

  /** Empty if the log is damaged. */
  private Optional<RoundsEnd> ownEnd() {
    Store store = self.store();
    if (store.isDamaged()) {
      return Optional.empty();
    }
    var end =
        new RoundsEnd(
            store.committedRound(), store.stats().snapshot(), store.preparedAttempt().orElse(null));
    try {
      for (LogPosition at = store.committed().position().next();
          !at.isAfter(store.last().position());
          at = at.next()) {
        end = after(end, store.read(at).edit());
      }
      return Optional.of(end);
    } catch (CorruptDataException reported) {
      return Optional.empty();
    }
  }

  private static RoundsEnd after(RoundsEnd end, Edit edit) {
    return switch (edit) {
      case Edit.Prepare prepare -> new RoundsEnd(end.round(), end.seq(), prepare.attempt());
      case Edit.Publish publish -> endOf(publish.round());
      case Edit.Decide decide -> endOf(decide.round());
      default -> end;
    };
  }

  private static RoundsEnd endOf(Round round) {
    return new RoundsEnd(round.number(), round.lastSeq(), null);
  }
}

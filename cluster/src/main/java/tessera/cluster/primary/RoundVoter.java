package tessera.cluster.primary;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.cluster.api.Role;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.RoundMessage;
import tessera.cluster.group.Member;
import tessera.index.io.CorruptDataException;
import tessera.store.manifest.RoundReader;
import tessera.store.round.CommitPace;
import tessera.store.round.LinesAhead;
import tessera.store.round.Proposal;
import tessera.store.round.Round;
import tessera.store.round.SharedState;
import tessera.store.round.Vote;
import tessera.store.write.epoch.PartitionWriter;

/**
 * A builder's end of its link to the primary. It only answers. It heeds any primary, since only
 * committed rounds are delivered, and attempts carry their epochs.
 */
final class RoundVoter {
  /** With no round committed for this long, readers stop waiting for the standbys. */
  private static final Duration STALLED = Duration.ofMillis(250);

  private final LocalNode self;
  private final PartitionWriter writer;
  private final Primary leader;
  private final Runnable onReadable;
  private final CommitMeter commits;
  private long committedRound;
  private long movedAt;

  RoundVoter(
      LocalNode self,
      PartitionWriter writer,
      Primary leader,
      CommitMeter commits,
      Runnable onReadable) {
    this.self = self;
    this.writer = writer;
    this.leader = leader;
    this.onReadable = onReadable;
    this.commits = commits;
    this.movedAt = self.now();
  }

  /** Every read needs every partition, so one that cannot commit its rounds still shows them. */
  void showUncommittedRounds() {
    long before = committedRound;
    committedRound = self.store().rounds().committed();
    if (committedRound > before || committedRound == writer.loggedRound()) {
      movedAt = self.now();
    } else if (self.passed(STALLED, movedAt)) {
      long shown = self.store().snapshots().readableSeq();
      self.store().rounds().publishEarly();
      if (self.store().snapshots().readableSeq() > shown) {
        onReadable.run();
      }
    }
  }

  void onMessage(Member from, Message message) {
    Consumer<Vote> cast = vote -> self.send(from, new RoundMessage.Voted(vote));
    switch (message) {
      case RoundMessage.Deliver(List<Round> rounds, _) -> writer.deliver(rounds);
      case RoundMessage.Propose(Proposal proposal) when canCommit() -> {
        writer.setOutrunningAStandby(leader.isOutrunningAStandby());
        writer.propose(proposal, cast);
      }
      case RoundMessage.SendAhead(List<LinesAhead> lines) -> writer.parseAhead(lines);
      case RoundMessage.AskProgress ask -> {
        Optional.ofNullable(ask.awaited()).flatMap(writer::voteOn).ifPresent(cast);
        Optional.ofNullable(ask.kept()).ifPresent(writer::keepOnly);
        self.send(
            from, new RoundMessage.Progress(ask.id(), writer.report(commits.pace()), canCommit()));
      }
      case RoundMessage.AskStanding(long id) when leader.role() == Role.PRIMARY ->
          tellStanding(from, id);
      case RoundMessage.Align(SharedState first) -> writer.align(first);
      default -> {}
    }
  }

  private void tellStanding(Member primary, long id) {
    RoundReader reader = self.store().rounds().reader();
    try {
      self.send(
          primary,
          new RoundMessage.Standing(
              id, reader.withPublished(reader.committed()), reader.sharedState()));
    } catch (CorruptDataException reported) {
      // The node is about to stand aside, and the primary asks its successor.
    }
  }

  Optional<String> hardship() {
    return writer.loss().map(why -> "cannot go on: " + why);
  }

  private boolean canCommit() {
    return leader.writer().isPresent()
        && writer.loss().isEmpty()
        && !self.store().disk().isHung()
        && commits.pace() != CommitPace.STALLED;
  }
}

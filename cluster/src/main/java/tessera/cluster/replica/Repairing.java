package tessera.cluster.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.TakeoverMessage.Invite;
import tessera.cluster.group.Member;
import tessera.cluster.replication.BlobFetcher;
import tessera.cluster.role.Evidence;
import tessera.cluster.role.Inactive;
import tessera.cluster.role.NodeContext;
import tessera.store.part.Blob;
import tessera.store.repair.Repairer;

/**
 * The state of a node that has found damage. It asks one peer after another for just the damaged
 * pieces, and once they are repaired it is the node that it was, with its log and its ids.
 *
 * <p>If no peer has a piece, the node does without it where it can. Failing that it sets its log
 * aside and copies another, but only once the others seem to hold every committed record without
 * it, or to be the standby of a forced recovery.
 */
public final class Repairing implements Inactive {
  private static final Logger LOG = LoggerFactory.getLogger(Repairing.class);
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(250);
  private static final Duration LONGEST_REST = Duration.ofSeconds(4);
  private static final Duration BETWEEN_EXAMINATIONS = Duration.ofSeconds(2);
  private static final Duration STALLED = Duration.ofSeconds(3);
  private static final Duration INVITATION = Duration.ofSeconds(3);

  private record Attempt(Member peer, Blob piece) {}

  /** One try of each peer that answered, for each piece that was wanted. */
  private static final class Round {
    final Set<Member> asked;
    final List<Blob> pieces;
    final Deque<Attempt> attempts = new ArrayDeque<>();

    /** The peers whose copy was damaged too, which they may have yet to find. */
    final Set<Member> damaged = new HashSet<>();

    /** False if a peer fell silent that may have had a piece. */
    boolean conclusive = true;

    Round(Set<Member> asked, List<Blob> pieces) {
      this.asked = asked;
      this.pieces = pieces;
    }
  }

  private final NodeContext context;
  private final LocalNode self;
  private final Repairer repairs;
  private final BlobFetcher fetcher;
  private final IntervalTimer rounds;
  private final IntervalTimer examinations;
  private final IntervalTimer complaints;
  private @Nullable Round round;
  private Duration rest = BETWEEN_ROUNDS;

  /** The node that has lately invited this one, and when. */
  private @Nullable Member inviter;

  private long invitedAt;
  private long damagedCopies;
  private boolean polling;
  private boolean closed;

  public Repairing(NodeContext context) {
    this.context = context;
    this.self = context.self();
    this.repairs = self.store().recovery().repairs();
    this.damagedCopies = repairs.damagedCopies();
    this.fetcher = new BlobFetcher(self, repairs, () -> this);
    this.rounds = new IntervalTimer(self, BETWEEN_ROUNDS);
    this.examinations = new IntervalTimer(self, BETWEEN_EXAMINATIONS);
    this.complaints = new IntervalTimer(self, Duration.ofSeconds(10));
  }

  @Override
  public String trouble() {
    List<String> names = repairs.wanted().stream().map(Blob::name).toList();
    return names.isEmpty()
        ? "checking its files for damage"
        : "needs a sound copy of " + String.join(", ", names);
  }

  @Override
  public void tick() {
    if (repairs.isExamining() || polling) {
      return;
    }
    if (repairs.wanted().isEmpty()) {
      context.transitions().repaired();
    } else if (round != null) {
      advance(round);
    } else if (rounds.isDue()) {
      repairs.lookInDirectory(self.group());
      polling = true;
      context.poller().ask(self.others().toList(), POLL, this::begin);
    }
  }

  @Override
  public void onMessage(Member from, Message message) {
    if (message instanceof Invite invite) {
      self.learn(invite.roster());
      inviter = from;
      invitedAt = self.now();
    }
  }

  public void onChunk(Member from, Chunk chunk) {
    fetcher.onChunk(from, chunk);
  }

  @Override
  public void fetched() {
    tick();
  }

  @Override
  public void missing(Blob blob) {
    tryNext();
  }

  @Override
  public void spoiled(Blob blob) {
    if (round != null && !round.attempts.isEmpty() && repairs.damagedCopies() > damagedCopies) {
      round.damaged.add(round.attempts.getFirst().peer());
    }
    damagedCopies = repairs.damagedCopies();
    tryNext();
  }

  @Override
  public void close() {
    closed = true;
    fetcher.wantNothing();
  }

  private void begin(Map<Member, NodeReport> nodeReports) {
    polling = false;
    if (closed) {
      return;
    }
    Round next = new Round(nodeReports.keySet(), repairs.wanted());
    List<Member> sound = NodeReport.witnesses(nodeReports);
    // Of the sound ones the primary has the most to do, so it comes last.
    List<Member> peers =
        nodeReports.keySet().stream()
            .filter(node -> !node.equals(self.member()))
            .sorted(
                Comparator.comparing((Member node) -> !sound.contains(node))
                    .thenComparing(node -> self.primary().equals(Optional.of(node))))
            .toList();
    repairs
        .worthAsking()
        .forEach(piece -> peers.forEach(peer -> next.attempts.add(new Attempt(peer, piece))));
    round = next;
    examinations.postpone(BETWEEN_EXAMINATIONS);
    tick();
  }

  private void advance(Round underWay) {
    Set<Blob> stillWanted = new HashSet<>(repairs.worthAsking());
    underWay.attempts.removeIf(attempt -> !stillWanted.contains(attempt.piece()));
    Attempt attempt = underWay.attempts.peekFirst();
    if (attempt == null) {
      round = null;
      repairs.examineAgain(diskReads -> end(underWay, diskReads));
      return;
    }
    fetcher.want(attempt.peer(), List.of(attempt.piece()));
    if (fetcher.isStalledFor(STALLED)) {
      underWay.conclusive = false;
      tryNext();
    }
  }

  private void end(Round ended, boolean diskReads) {
    if (closed || repairs.isExamining()) {
      return;
    }
    List<Blob> wanted = repairs.wanted();
    boolean fruitless =
        ended.conclusive && !wanted.isEmpty() && new HashSet<>(ended.pieces).containsAll(wanted);
    // Each round may fetch whole files that are damaged too.
    rest =
        fruitless ? Collections.min(List.of(rest.multipliedBy(2), LONGEST_REST)) : BETWEEN_ROUNDS;
    rounds.postpone(rest);
    if (fruitless && diskReads) {
      nobodyHasThem(ended);
    } else if (!diskReads && complaints.isDue()) {
      LOG.error("This node's disk cannot read what it has just written, so it waits with its log");
    }
  }

  private void tryNext() {
    fetcher.wantNothing();
    if (round != null) {
      round.attempts.pollFirst();
    }
    // A round for thousands of pieces, or of silent peers, is long.
    if (!repairs.isExamining() && examinations.isDue()) {
      repairs.examineAgain(_ -> examinations.postpone(BETWEEN_EXAMINATIONS));
    }
    tick();
  }

  private void nobodyHasThem(Round ended) {
    if (repairs.doWithout()) {
      return;
    }
    // A peer that could not read its copy said that it had none, and has stood aside since.
    polling = true;
    context
        .poller()
        .ask(
            self.others().toList(),
            POLL,
            nodeReports -> replaceLogIfDispensable(ended, nodeReports));
  }

  private void replaceLogIfDispensable(Round ended, Map<Member, NodeReport> nodeReports) {
    polling = false;
    if (closed || repairs.isExamining() || repairs.wanted().isEmpty()) {
      return;
    }
    String reason = "it " + trouble() + ", and no peer has one";
    boolean hasAskedAll = nodeReports.size() > 1 && ended.asked.containsAll(nodeReports.keySet());
    if (hasAskedAll && self.store().recovery().isDamagedBeforeAnyWrite()) {
      context.transitions().startOver(reason);
    } else if (isInvitedByForce() || (hasAskedAll && isDispensable(nodeReports, ended.damaged))) {
      context.fallback().replaceLog(reason);
    } else if (complaints.isDue()) {
      LOG.error("This node {}, and keeps its log until a peer has one", trouble());
    }
  }

  private boolean isInvitedByForce() {
    return inviter != null
        && !self.passed(INVITATION, invitedAt)
        && self.roster().forcer().equals(Optional.of(inviter));
  }

  private boolean isDispensable(Map<Member, NodeReport> nodeReports, Set<Member> damaged) {
    // A log that cannot be opened names no group, and the coordinators' may have gone back.
    if (self.roster().members().isEmpty() || self.epoch().isAfter(self.roster().epoch())) {
      return false;
    }
    return !context.fallback().hasDiverged()
        && new Evidence(context.coordination(), nodeReports).sufficesWithout(damaged);
  }
}

package tessera.cluster.ship;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import tessera.cluster.env.Message.Ack;
import tessera.cluster.env.Message.Append;
import tessera.cluster.env.Message.Decline;
import tessera.cluster.env.Message.Follow;
import tessera.cluster.env.Message.Report;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;
import tessera.store.Blob;
import tessera.store.SizeLimits;
import tessera.store.Store;
import tessera.store.log.LogId;
import tessera.store.log.LogRecord;
import tessera.store.log.Position;

/** A parent's end of one stream of records, and what it knows of the child at the other. */
public final class Child {
  /**
   * The most that a child may have unacknowledged, so that a slow one costs its parent nothing
   * more.
   */
  private static final long WINDOW_BYTES = 8 << 20;

  private static final Duration SILENT = Duration.ofSeconds(1);

  /** After this long a child that was late with a file is given another chance. */
  private static final Duration LATE_FOR = Duration.ofSeconds(5);

  private record InFlight(Position upTo, long bytes) {}

  private final Self self;
  private final Member member;
  private final Follow follow;
  private final Deque<InFlight> inFlight = new ArrayDeque<>();

  /** The records that it has been sent and has not matched, of those that need a file. */
  private final Deque<Position> needingFiles = new ArrayDeque<>();

  private Position matched = Position.START;
  private final Uptake uptake;
  private long inFlightBytes;
  private Position sent;
  private Position toldCommitted = Position.START;
  private boolean toldStandby;
  private boolean verified;

  private Position durable = Position.START;
  private Report report = Report.EMPTY;
  private OptionalLong lastProbe = OptionalLong.empty();
  private long heardAt;
  private OptionalLong copiedAt = OptionalLong.empty();
  private OptionalLong lateAt = OptionalLong.empty();

  /** The commit point as of when the child last caught up, which it must pass to do so again. */
  private Position goal;

  private long goalSetAt;

  /** It holds all that was committed by this time. */
  private OptionalLong caughtUpAt = OptionalLong.empty();

  Child(Self self, Member member, Follow follow) {
    this.self = self;
    this.member = member;
    this.follow = follow;
    this.uptake = new Uptake(self);
    this.sent = follow.after().position();
    this.heardAt = self.now();
    this.goalSetAt = heardAt;
    this.goal = self.store().committed().position();
  }

  public Member member() {
    return member;
  }

  /** Up to where the child has synced this node's log, as it said in this epoch. */
  public Position durable() {
    return durable;
  }

  public Report report() {
    return report;
  }

  public Uptake uptake() {
    return uptake;
  }

  /** Whether it has come to hold another offer within this time. */
  public boolean hasCopiedWithin(Duration time) {
    return copiedAt.isPresent() && !self.passed(time, copiedAt.getAsLong());
  }

  /** Whether it serves reads, and so would stall for lack of this offer. */
  public boolean isCopying(Blob offer) {
    return !hasSettled(offer) && !report.held().contains(offer);
  }

  /** Whether the next record that it must take needs a file. */
  public boolean isAtAMerge() {
    return matched.next().equals(needingFiles.peekFirst());
  }

  /** Whether it has recently taken too long over an offer. */
  public boolean isLate() {
    return lateAt.isPresent() && !self.passed(LATE_FOR, lateAt.getAsLong());
  }

  public boolean isHeardWithin(Duration time) {
    return !self.passed(time, heardAt);
  }

  /** Whether it is known to hold all that was committed this long ago. */
  public boolean keepsUpWithin(Duration time) {
    return caughtUpAt.isPresent() && !self.passed(time, caughtUpAt.getAsLong());
  }

  /** Whether nobody in its subtree need be waited for, as far as it says. */
  boolean hasSettled(Blob offer) {
    return !isHeardWithin(SILENT) || report.settled().contains(offer);
  }

  void noteLate() {
    lateAt = OptionalLong.of(self.now());
  }

  long session() {
    return follow.session();
  }

  /** The id of the probe that brought the last report. */
  OptionalLong lastProbe() {
    return lastProbe;
  }

  void onReport(long probe, Report latest) {
    lastProbe = OptionalLong.of(probe);
    if (!report.held().containsAll(latest.held())) {
      copiedAt = OptionalLong.of(self.now());
    }
    report = latest;
    heardAt = self.now();
  }

  void onAck(Ack ack) {
    heardAt = self.now();
    durable = durable.max(ack.durable());
    matched = matched.max(ack.matched());
    needingFiles.removeIf(position -> !position.isAfter(matched));
    while (!inFlight.isEmpty() && !inFlight.getFirst().upTo().isAfter(ack.matched())) {
      uptake.add(inFlight.getFirst().bytes());
      inFlightBytes -= inFlight.removeFirst().bytes();
    }
    if (!goal.isAfter(ack.matched())) {
      caughtUpAt = OptionalLong.of(goalSetAt);

      goal = self.store().committed().position();
      goalSetAt = heardAt;
    }
  }

  /**
   * Sends what the window allows, or gives the reason why the stream cannot go on.
   *
   * @param leading whether this node's log is the primary's, and so has every committed record
   * @param standby whether the child gets uncommitted records, and must sync them
   * @param heartbeat whether to send even with no news, so that the child finds any gap
   */
  Optional<Decline.Reason> feed(boolean leading, boolean standby, boolean heartbeat) {
    Store store = self.store();
    if (!verified) {
      LogId trusted = leading || follow.tail() ? store.last() : store.committed();
      if (sent.isAfter(trusted.position())) {
        // A relay may simply be behind its child, but not in a later epoch.
        boolean diverged = leading || trusted.epoch().isAfter(follow.after().epoch());
        return diverged ? Optional.of(Decline.Reason.DIVERGED) : Optional.empty();
      }
      if (!store.contains(follow.after())) {
        return Optional.of(Decline.Reason.DIVERGED);
      }
    }
    if (store.retainedAfter().isAfter(sent)) {
      return Optional.of(Decline.Reason.RECLAIMED);
    }
    Position committed = store.committed().position();
    Position limit = standby || follow.tail() ? store.last().position() : committed;
    boolean news =
        heartbeat
            || !verified
            || standby != toldStandby
            || committed.min(sent).isAfter(toldCommitted);
    verified = true;
    while (news || (limit.isAfter(sent) && inFlightBytes < WINDOW_BYTES)) {
      sendNext(limit, standby);
      news = false;
    }
    return Optional.empty();
  }

  private void sendNext(Position limit, boolean standby) {
    Position after = sent;
    List<byte[]> records = new ArrayList<>();
    long bytes = 0;
    while (limit.isAfter(sent) && bytes < SizeLimits.APPEND_BYTES && inFlightBytes < WINDOW_BYTES) {
      LogRecord record = self.store().read(sent.next());
      records.add(record.bytes());
      sent = sent.next();
      record.needs().ifPresent(_ -> needingFiles.add(sent));
      bytes += records.getLast().length;
    }
    if (bytes > 0) {
      inFlight.addLast(new InFlight(sent, bytes));
      inFlightBytes += bytes;
    }
    toldCommitted = self.store().committed().position();
    toldStandby = standby;
    var append = new Append(follow.session(), after, records, toldCommitted, standby);
    if (bytes > 0 && Boolean.TRUE.equals(follow.anyOrder())) {
      self.sendInAnyOrder(member, append);
    } else {
      self.send(member, append);
    }
  }
}

package tessera.cluster.replication;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.HeartbeatMessage.SubtreeReport;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.LogMessage.Decline;
import tessera.cluster.env.LogMessage.Follow;
import tessera.cluster.env.LogMessage.RecordPiece;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Member;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.log.ReadableLog;
import tessera.store.log.RecordReader;
import tessera.store.log.SeqJump;
import tessera.store.part.Blob;

/** A parent's end of one stream of records, and what it knows of the child at the other. */
public final class Child {
  /**
   * The most that a child may have unacknowledged, so that a slow one costs its parent nothing
   * more.
   */
  private static final long WINDOW_BYTES = 8 << 20;

  /**
   * The window starts at this, and grows by what is acknowledged. So a stream that is soon given
   * up, or that starts with what the child has already, leaves little to clog a slow link.
   */
  private static final long FIRST_WINDOW_BYTES = 256 << 10;

  private static final Duration SILENT = Timeouts.DEFAULT.tree().silentChild();

  /** After this long a child that was late with a file is given another chance. */
  private static final Duration LATE_FOR = Duration.ofSeconds(5);

  private record InFlight(StreamOffset upTo, long bytes) {}

  private final LocalNode self;
  private final ReadableLog log;
  private final Member member;
  private final Follow follow;
  private final Deque<InFlight> inFlight = new ArrayDeque<>();

  /** The records that it has been sent and has not matched, of those that need a file. */
  private final Deque<LogPosition> needingFiles = new ArrayDeque<>();

  private LogPosition matched = LogPosition.START;
  private final ReplicationRate rate;
  private long inFlightBytes;
  private long windowBytes;
  private LogPosition sent;

  /** The record after that, if some of it has been sent. */
  private @Nullable RecordReader begun;

  private LogPosition toldCommitted = LogPosition.START;
  private boolean toldStandby;
  private boolean verified;

  private LogPosition durable = LogPosition.START;
  private SubtreeReport report = SubtreeReport.EMPTY;
  private OptionalLong lastProbe = OptionalLong.empty();
  private long heardAt;
  private OptionalLong tookAt = OptionalLong.empty();
  private OptionalLong copiedAt = OptionalLong.empty();
  private OptionalLong lateAt = OptionalLong.empty();

  /** The commit point as of when the child last caught up, which it must pass to do so again. */
  private LogPosition goal;

  private long goalSetAt;

  /** It holds all that was committed by this time. */
  private OptionalLong caughtUpAt = OptionalLong.empty();

  Child(LocalNode self, Member member, Follow follow) {
    this(self, self.store().log(), member, follow);
  }

  Child(LocalNode self, ReadableLog log, Member member, Follow follow) {
    this.self = self;
    this.log = log;
    this.member = member;
    this.follow = follow;
    this.rate = new ReplicationRate(self);
    this.windowBytes = FIRST_WINDOW_BYTES;
    this.sent = follow.after().position();
    this.heardAt = self.now();
    this.goalSetAt = heardAt;
    this.goal = log.committed().position();
  }

  public Member member() {
    return member;
  }

  /** Up to where the child has synced this node's log, as it said in this epoch. */
  public LogPosition durable() {
    return durable;
  }

  public LogPosition matched() {
    return matched;
  }

  public SubtreeReport report() {
    return report;
  }

  public ReplicationRate rate() {
    return rate;
  }

  /**
   * Whether it has acknowledged more of the log within this time. One record may take minutes on a
   * slow link, and each piece of it counts.
   */
  public boolean hasTakenLogWithin(Duration time) {
    return tookAt.isPresent() && !self.passed(time, tookAt.getAsLong());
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

  /** By its own word. */
  public boolean isSlow() {
    return Boolean.TRUE.equals(report.slow());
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

  /** How far it has come, if the window keeps committed records from it. */
  Optional<LogPosition> heldBackAt() {
    return log.committed().position().isAfter(sent)
        ? Optional.of(matched.max(follow.after().position()))
        : Optional.empty();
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

  void onReport(long probe, SubtreeReport latest) {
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
    StreamOffset taken =
        new StreamOffset(ack.matched(), Objects.requireNonNullElse(ack.nextBytes(), 0));
    while (!inFlight.isEmpty() && inFlight.getFirst().upTo().compareTo(taken) <= 0) {
      long bytes = inFlight.removeFirst().bytes();
      rate.add(bytes);
      tookAt = OptionalLong.of(heardAt);
      inFlightBytes -= bytes;
      windowBytes = Math.min(WINDOW_BYTES, windowBytes + bytes);
    }
    skipTo(taken);
    if (!goal.isAfter(ack.matched())) {
      caughtUpAt = OptionalLong.of(goalSetAt);

      goal = log.committed().position();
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
    if (!verified) {
      LogId trusted = leading || follow.tail() ? log.last() : log.committed();
      if (sent.isAfter(trusted.position())) {
        // A relay may simply be behind its child, but not in a later epoch.
        boolean diverged = leading || trusted.epoch().isAfter(follow.after().epoch());
        return diverged ? Optional.of(Decline.Reason.DIVERGED) : Optional.empty();
      }
      if (!log.contains(follow.after())) {
        return Optional.of(Decline.Reason.DIVERGED);
      }
    }
    if (follow.lastWrite() != null && wasPassedOver(follow.lastWrite())) {
      return Optional.of(Decline.Reason.PASSED_OVER);
    }
    if (log.retainedAfter().isAfter(sent)) {
      return Optional.of(Decline.Reason.RECLAIMED);
    }
    if (begun != null && !log.contains(begun.id())) {
      begun = null;
    }
    LogPosition committed = log.committed().position();
    LogPosition limit = standby || follow.tail() ? log.last().position() : committed;
    boolean news =
        heartbeat
            || !verified
            || standby != toldStandby
            || committed.min(sent).isAfter(toldCommitted);
    verified = true;
    while (news || maySendUpTo(limit)) {
      sendNext(limit, standby);
      news = false;
    }
    return Optional.empty();
  }

  private boolean maySendUpTo(LogPosition limit) {
    return limit.isAfter(sent) && inFlightBytes < windowBytes;
  }

  /** The child may have had some or all of a record from an earlier stream. */
  private void skipTo(StreamOffset taken) {
    if (begun != null && taken.after().equals(begun.id().position())) {
      sent = taken.after();
      begun = null;
    } else if (begun != null && taken.after().equals(sent)) {
      begun.skipTo(taken.offset());
    }
  }

  private void sendNext(LogPosition limit, boolean standby) {
    LogPosition after = sent;
    List<byte[]> records = begun == null ? nextRecords(limit) : List.of();
    RecordPiece piece = records.isEmpty() ? nextPiece(limit) : null;
    toldCommitted = log.committed().position();
    toldStandby = standby;
    var append = new Append(follow.session(), after, records, piece, toldCommitted, standby);
    if (append.carriesData()) {
      StreamOffset upTo = new StreamOffset(sent, begun == null ? 0 : begun.offset());
      inFlight.addLast(new InFlight(upTo, append.dataBytes()));
      inFlightBytes += append.dataBytes();
    }
    if (append.carriesData() && follow.anyOrder()) {
      self.sendInAnyOrder(member, append);
    } else {
      self.send(member, append);
    }
  }

  /** Whole records, up to one that must go in pieces. */
  private List<byte[]> nextRecords(LogPosition limit) {
    int enoughBytes = self.tuning().pieceBytes();
    List<byte[]> records = new ArrayList<>();
    for (long bytes = 0; maySendUpTo(limit) && bytes < enoughBytes; ) {
      RecordReader next = log.reader(sent.next());
      if (next.lengthBytes() > enoughBytes) {
        break;
      }
      records.add(log.read(sent.next()).bytes());
      bytes += next.lengthBytes();
      finish(next);
    }
    return records;
  }

  /** An empty piece only says how far the stream has come, so that the child finds any gap. */
  private @Nullable RecordPiece nextPiece(LogPosition limit) {
    if (begun == null && maySendUpTo(limit)) {
      begun = log.reader(sent.next());
    }
    RecordReader record = begun;
    if (record == null) {
      return null;
    }
    int offset = record.offset();
    byte[] bytes = maySendUpTo(limit) ? record.next(self.tuning().pieceBytes()) : new byte[0];
    if (record.offset() == record.lengthBytes()) {
      finish(record);
    }
    return new RecordPiece(record.id(), record.lengthBytes(), offset, bytes);
  }

  private void finish(RecordReader record) {
    sent = record.id().position();
    begun = null;
    if (record.needsFiles()) {
      needingFiles.add(sent);
    }
  }

  /** Whether the epoch that took this write's place leapt, and so could not rule out its commit. */
  private boolean wasPassedOver(LogId write) {
    LogPosition end = write.position().min(log.last().position());
    return LongStream.rangeClosed(follow.after().position().value() + 1, end.value())
        .mapToObj(position -> log.epochAt(new LogPosition(position)))
        .filter(epoch -> epoch.isAfter(write.epoch()))
        .limit(1)
        .anyMatch(epoch -> SeqJump.isForcedBetween(write.epoch(), epoch));
  }
}

package tessera.cluster.replication;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.LogMessage.Follow;
import tessera.cluster.env.LogMessage.Leave;
import tessera.cluster.env.LogMessage.RecordPiece;
import tessera.cluster.group.Member;
import tessera.index.io.CorruptDataException;
import tessera.store.StoreLog;
import tessera.store.config.Config;
import tessera.store.env.DiskFullException;
import tessera.store.file.UnknownFormatException;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;

/**
 * A child's end of one stream of records. It starts at the child's committed position, where all
 * logs agree, and keeps of the child's own tail just what the stream repeats.
 */
public final class Subscription {
  private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);

  private static final Duration OVERDUE = Duration.ofSeconds(1);
  private static final Duration LONG_WAIT = Duration.ofMillis(250);

  private final LocalNode self;
  private final RecordAssembler assembler;
  private final Member parent;
  private final Runnable onCommit;
  private final long session;
  private final @Nullable LogId uncopiedWrite;

  /** Records that wait for a file or for room. The parent's window bounds them. */
  private final Deque<LogRecord> waiting = new ArrayDeque<>();

  /** Records that the store is preparing. They are acknowledged, but not yet applied. */
  private final NavigableSet<LogPosition> preparing = new TreeSet<>();

  /** Whether the parent is far, and may spread the stream over several connections. */
  private final boolean anyOrder;

  private final ReorderBuffer reorderBuffer;

  /** The latest piece of the record after {@link #received}, if that has begun to come. */
  private @Nullable RecordPiece arriving;

  private OptionalLong awaitedSince = OptionalLong.empty();
  private LogId received;
  private LogPosition matched;
  private LogPosition committedAbove = LogPosition.START;
  private long heardAt;
  private boolean accepted;
  private boolean standby;
  private boolean open = true;

  /** Subscribes. With {@code tail}, to the parent's uncommitted records too. */
  public Subscription(
      LocalNode self, RecordAssembler assembler, Member parent, boolean tail, Runnable onCommit) {
    this.self = self;
    this.assembler = assembler;
    this.reorderBuffer = new ReorderBuffer(self);
    this.parent = parent;
    this.onCommit = onCommit;
    this.session = self.nextId();
    this.heardAt = self.now();
    LogId start = self.store().log().committed();
    this.received = start;
    this.matched = start.position();
    this.anyOrder = self.isFarFrom(parent);
    LogId write = lastWriteInDoubt();
    this.uncopiedWrite =
        write == null || self.store().recovery().doubtedCopies().has(write) ? null : write;
    self.send(parent, new Follow(session, start, tail, anyOrder, true, uncopiedWrite));
  }

  /** The write that this subscription may not drop, since it may be its last copy. */
  public Optional<LogId> uncopiedWrite() {
    return Optional.ofNullable(uncopiedWrite);
  }

  /** The last write that is not known to be committed, if a takeover since may have lost one. */
  private @Nullable LogId lastWriteInDoubt() {
    StoreLog log = self.store().log();
    LogId record = log.last();
    if (!self.roster().mayHaveLostWritesOf(record.epoch())) {
      return null;
    }
    try {
      while (record.position().isAfter(log.committed().position())) {
        LogRecord read = log.read(record.position());
        if (read.edit() instanceof Edit.Commit
            || read.edit() instanceof Edit.Configure
            || read.edit() instanceof Edit.OfRound) {
          return record;
        }
        record = read.previous();
      }
      return null;
    } catch (CorruptDataException reported) {
      return record;
    }
  }

  public long session() {
    return session;
  }

  /** When the stream last delivered anything. */
  public long heardAt() {
    return heardAt;
  }

  /** False after a gap in the stream: the child must subscribe again. */
  public boolean isOpen() {
    return open;
  }

  /** Whether it uses as many connections as the distance to the parent calls for. */
  public boolean suitsTheDistance() {
    return anyOrder == self.isFarFrom(parent);
  }

  /** Whether the parent has found that its log continues this one. */
  public boolean isAccepted() {
    return accepted;
  }

  public LogPosition matched() {
    return matched;
  }

  /** The first of the files without which the next record cannot be appended. */
  public Optional<Blob> awaited() {
    return waiting.isEmpty()
        ? Optional.empty()
        : waiting.getFirst().needs().stream()
            .filter(blob -> !self.store().blobs().holds(blob))
            .findFirst();
  }

  /** The files that the records which wait will need, in their order. */
  public List<Blob> upcoming() {
    List<Blob> needed = new ArrayList<>();
    waiting.forEach(record -> needed.addAll(record.needs()));
    return needed;
  }

  public void onAppend(Append append) {
    if (!open) {
      return;
    }
    if (append.carriesData()) {
      // Even if it is of an earlier stream: this one's appends wait behind that on a slow link.
      heardAt = self.now();
    }
    if (append.session() != session) {
      reorderBuffer.restartWait();
      return;
    }
    if (isEarly(append)) {
      if (!anyOrder || !reorderBuffer.add(append)) {
        close();
      }
      return;
    }
    accepted = true;
    heardAt = self.now();
    standby = append.standby();
    reorderBuffer.restartWait();
    for (Append next = append;
        next != null;
        next = reorderBuffer.takeUnless(this::isEarly).orElse(null)) {
      receive(next);
    }
    advance();
  }

  /** Tries again the records that wait. */
  public void retry() {
    if (!waiting.isEmpty() && awaited().isEmpty()) {
      advance();
    }
  }

  /** After this the subscription appends and acknowledges nothing. */
  public void close() {
    if (open) {
      open = false;
      waiting.clear();
      reorderBuffer.clear();
      self.send(parent, new Leave(session));
    }
  }

  private boolean isEarly(Append append) {
    RecordPiece piece = append.piece();
    return append.after().isAfter(received.position())
        || (append.after().equals(received.position())
            && piece != null
            && piece.offset() > assembler.heldBytesOf(piece)
            && !self.store().log().contains(piece.record()));
  }

  private void receive(Append append) {
    committedAbove = committedAbove.max(append.committed());
    if (append.after().equals(received.position())) {
      append.records().forEach(this::receive);
      if (append.piece() != null && open) {
        receive(append.piece());
      }
    }
  }

  private void receive(RecordPiece piece) {
    if (!piece.isWellFormed()) {
      close();
    } else if (self.store().log().contains(piece.record())) {
      // So this log has all before it too. The acknowledgement spares the parent the other pieces.
      waiting.clear();
      arriving = null;
      received = piece.record();
      matched = received.position();
    } else {
      arriving = piece;
      assembler.add(piece).ifPresent(this::receive);
    }
  }

  private void receive(byte[] bytes) {
    if (!open) {
      return;
    }
    arriving = null;
    try {
      LogRecord record = LogRecord.decode(bytes);
      if (record.previous().equals(received) && isReadableAfter(record)) {
        waiting.addLast(record);
        received = record.id();
      } else {
        close();
      }
    } catch (CorruptDataException damage) {
      LOG.warn("{} sent a bad record: {}", parent.name(), damage.getMessage());
      close();
    } catch (UnknownFormatException unknown) {
      self.cannotRead(String.valueOf(unknown.getMessage()));
      close();
    }
  }

  private boolean isReadableAfter(LogRecord record) {
    return !(record.edit() instanceof Edit.Configure(Config config, _))
        || self.canRead(config.formats());
  }

  private void advance() {
    StoreLog log = self.store().log();
    while (!waiting.isEmpty() && take(waiting.getFirst())) {
      matched = waiting.removeFirst().id().position();
    }
    if (standby && matched.isAfter(log.durable())) {
      log.sync(this::acknowledge);
    } else if (!self.store().disk().isSyncingFor(OVERDUE) || !matched.isAfter(log.durable())) {
      // Or a standby that was dropped for its disk would seem level, and be chosen again.
      acknowledge();
    }
    LogPosition ready =
        preparing.isEmpty() ? matched : new LogPosition(preparing.first().value() - 1);
    LogPosition committed = committedAbove.min(ready);
    if (committed.isAfter(log.committed().position())) {
      log.commit(committed);
      onCommit.run();
    }
  }

  /** Makes the record part of this log, or returns false if that must wait. */
  private boolean take(LogRecord record) {
    StoreLog log = self.store().log();
    if (log.contains(record.id())) {
      return true;
    }
    if (awaited().isPresent()) {
      awaitedSince = OptionalLong.of(awaitedSince.orElse(self.now()));
      return false;
    }
    noteWait(record);
    try {
      if (log.last().position().isAfter(matched)) {
        LOG.info(
            "Dropping the uncommitted records after {}, which {} does not have",
            matched,
            parent.name());
        log.truncateAfter(matched);
      }
      LogPosition position = record.id().position();
      boolean isCommitted = !position.isAfter(committedAbove);
      if (!isCommitted) {
        // A takeover can drop this one. There is no way round one that is committed.
        log.requireRoomUnderQuota(record);
      }
      log.append(record, isCommitted);
      if (log.prepare(record, () -> prepared(position))) {
        preparing.add(position);
      }
      return true;
    } catch (DiskFullException full) {
      return false;
    }
  }

  private void noteWait(LogRecord record) {
    long waitedNanos = self.now() - awaitedSince.orElse(self.now());
    awaitedSince = OptionalLong.empty();
    if (waitedNanos > LONG_WAIT.toNanos()) {
      LOG.info(
          "The log waited {} ms for a merge's file of {} MiB from {}",
          waitedNanos / 1_000_000,
          record.needs().stream().mapToLong(Blob::lengthBytes).sum() >> 20,
          parent.name());
    }
  }

  private void prepared(LogPosition position) {
    preparing.remove(position);
    if (open) {
      advance();
    }
  }

  private void acknowledge() {
    if (open) {
      // Only of the very next record, so that the window still bounds those that wait.
      Integer nextBytes =
          arriving != null && waiting.isEmpty() ? assembler.heldBytesOf(arriving) : null;
      // A restart would go back to a log that is set aside.
      LogPosition durable =
          self.store().recovery().isLogSetAside()
              ? LogPosition.START
              : matched.min(self.store().log().durable());
      self.send(parent, new Ack(session, matched, durable, nextBytes));
    }
  }
}

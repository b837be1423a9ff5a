package tessera.cluster.ship;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Message.Ack;
import tessera.cluster.env.Message.Append;
import tessera.cluster.env.Message.Follow;
import tessera.cluster.env.Message.Leave;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;
import tessera.index.io.CorruptDataException;
import tessera.store.Blob;
import tessera.store.Config;
import tessera.store.Store;
import tessera.store.env.DiskFullException;
import tessera.store.file.UnknownFormatException;
import tessera.store.log.Edit;
import tessera.store.log.LogId;
import tessera.store.log.LogRecord;
import tessera.store.log.Position;

/**
 * A child's end of one stream of records. It starts at the child's committed position, where all
 * logs agree, and keeps of the child's own tail just what the stream repeats.
 */
public final class Subscription {
  private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);

  /**
   * How long appends wait for an earlier one, on another connection, before it is taken as lost.
   */
  private static final Duration OVERTAKEN = Duration.ofMillis(500);

  private static final Duration LONG_WAIT = Duration.ofMillis(250);

  private final Self self;
  private final Member parent;
  private final Runnable onCommit;
  private final long session;

  /** Records that wait for a file or for room. The parent's window bounds them. */
  private final Deque<LogRecord> waiting = new ArrayDeque<>();

  /** Records that the store is preparing. They are acknowledged, but not yet applied. */
  private final NavigableSet<Position> preparing = new TreeSet<>();

  /** Whether the parent is far, and may spread the stream over several connections. */
  private final boolean anyOrder;

  /** Appends that have overtaken another, by the position that they follow. Bounded likewise. */
  private final Map<Position, Append> early = new HashMap<>();

  private OptionalLong gapSince = OptionalLong.empty();
  private OptionalLong awaitedSince = OptionalLong.empty();
  private LogId received;
  private Position matched;
  private Position committedAbove = Position.START;
  private long heardAt;
  private boolean accepted;
  private boolean standby;
  private boolean open = true;

  /** Subscribes. With {@code tail}, to the parent's uncommitted records too. */
  public Subscription(Self self, Member parent, boolean tail, Runnable onCommit) {
    this.self = self;
    this.parent = parent;
    this.onCommit = onCommit;
    this.session = self.nextId();
    this.heardAt = self.now();
    LogId start = self.store().committed();
    this.received = start;
    this.matched = start.position();
    this.anyOrder = self.isFarFrom(parent);
    self.send(parent, new Follow(session, start, tail, anyOrder));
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

  /** Whether the parent has found that its log continues this one. */
  public boolean isAccepted() {
    return accepted;
  }

  public Position matched() {
    return matched;
  }

  /** The file without which the next record cannot be appended. */
  public Optional<Blob> awaited() {
    return Optional.ofNullable(waiting.peekFirst())
        .flatMap(LogRecord::needs)
        .filter(blob -> !self.store().blobs().holds(blob));
  }

  /** The files that the records which wait will need, in their order. */
  public Stream<Blob> upcoming() {
    return waiting.stream().flatMap(record -> record.needs().stream());
  }

  public void onAppend(Append append) {
    if (!open || append.session() != session) {
      return;
    }
    if (append.after().isAfter(received.position())) {
      onGap(append);
      return;
    }
    accepted = true;
    heardAt = self.now();
    standby = append.standby();
    committedAbove = committedAbove.max(append.committed());
    if (append.after().equals(received.position())) {
      receiveFrom(append);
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
      early.clear();
      self.send(parent, new Leave(session));
    }
  }

  private void onGap(Append append) {
    if (!anyOrder) {
      close();
      return;
    }
    if (!append.records().isEmpty()) {
      early.put(append.after(), append);
    }
    if (gapSince.isEmpty()) {
      gapSince = OptionalLong.of(self.now());
    } else if (self.passed(OVERTAKEN, gapSince.getAsLong())) {
      close();
    }
  }

  /** Takes the records of the append that was due, and of those that waited for it. */
  private void receiveFrom(Append due) {
    gapSince = OptionalLong.empty();
    for (Append next = due; next != null; next = early.remove(received.position())) {
      committedAbove = committedAbove.max(next.committed());
      next.records().forEach(this::receive);
    }
  }

  private void receive(byte[] bytes) {
    if (!open) {
      return;
    }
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
    return !(record.edit() instanceof Edit.Configure(Config config))
        || self.canRead(config.formats());
  }

  private void advance() {
    Store store = self.store();
    while (!waiting.isEmpty() && take(waiting.getFirst())) {
      matched = waiting.removeFirst().id().position();
    }
    if (standby && matched.isAfter(store.durable())) {
      store.sync(this::acknowledge);
    } else {
      acknowledge();
    }
    Position ready = preparing.isEmpty() ? matched : new Position(preparing.first().value() - 1);
    Position committed = committedAbove.min(ready);
    if (committed.isAfter(store.committed().position())) {
      store.commit(committed);
      onCommit.run();
    }
  }

  /** Makes the record part of this log, or returns false if that must wait. */
  private boolean take(LogRecord record) {
    Store store = self.store();
    if (store.contains(record.id())) {
      return true;
    }
    if (awaited().isPresent()) {
      awaitedSince = OptionalLong.of(awaitedSince.orElse(self.now()));
      return false;
    }
    noteWait(record);
    try {
      if (store.last().position().isAfter(matched)) {
        LOG.info(
            "Dropping the uncommitted records after {}, which {} does not have",
            matched,
            parent.name());
        store.truncateAfter(matched);
      }
      store.append(record);
      Position position = record.id().position();
      if (store.prepare(record, () -> prepared(position))) {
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
          record.needs().map(Blob::lengthBytes).orElse(0L) >> 20,
          parent.name());
    }
  }

  private void prepared(Position position) {
    preparing.remove(position);
    if (open) {
      advance();
    }
  }

  private void acknowledge() {
    if (open) {
      self.send(parent, new Ack(session, matched, matched.min(self.store().durable())));
    }
  }
}

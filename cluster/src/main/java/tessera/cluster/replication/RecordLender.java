package tessera.cluster.replication;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.FollowMessage.Pull;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage;
import tessera.cluster.group.Member;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.StreamPosition;
import tessera.store.log.LogRecord;
import tessera.store.log.ReadableLog;
import tessera.store.log.RecordReader;
import tessera.store.part.Blob;

/**
 * In a split: keeps the source's records that a builder has lately pulled, and streams them to the
 * other groups that copy them. One that it cannot serve goes to the source.
 */
public final class RecordLender {
  private static final long MOST_BYTES = 32 << 20;

  /** For a leader that has just taken over. One that is being served keeps what it lacks. */
  private static final Duration KEEP = Duration.ofSeconds(1);

  private static final Duration SILENT = Duration.ofSeconds(3);

  private record Kept(LogRecord record, long at) {}

  private final LocalNode self;
  private final NavigableMap<LogPosition, Kept> kept = new TreeMap<>();
  private final Map<Member, Child> streams = new LinkedHashMap<>();
  private final ReadableLog log = new Window();
  private StreamPosition start = new StreamPosition(-1, LogId.START);
  private long bytes;

  public RecordLender(LocalNode self) {
    this.self = self;
  }

  /** Takes the records after a position, which may be none. */
  public void add(StreamPosition after, List<LogRecord> records) {
    if (!after.equals(new StreamPosition(start.timeline(), log.last()))) {
      List.copyOf(streams.values()).forEach(stream -> decline(stream.member(), stream.session()));
      kept.clear();
      bytes = 0;
      start = after;
    }
    for (LogRecord record : records) {
      kept.put(record.id().position(), new Kept(record, self.now()));
      bytes += record.bytes().length;
    }
    List.copyOf(streams.values()).forEach(stream -> feed(stream, /* heartbeat= */ false));
    tick();
  }

  public void onPull(Member from, Pull pull, List<Blob> offers) {
    if (pull.position().timeline() != start.timeline()) {
      decline(from, pull.session());
      return;
    }
    LogId after = pull.position().after();
    Child stream = streams.get(from);
    if (stream == null || stream.session() < pull.session()) {
      var follow = new LogMessage.Follow(pull.session(), after, false, true, false, null);
      stream = new Child(self, log, from, follow);
      streams.put(from, stream);
    }
    if (stream.session() == pull.session()) {
      stream.onAck(new LogMessage.Ack(pull.session(), after.position(), LogPosition.START, null));
      self.send(from, new FollowMessage.Exporting(pull.session(), offers, null));
      feed(stream, /* heartbeat= */ true);
    }
  }

  public void onAck(Member from, LogMessage.Ack ack) {
    Child stream = streams.get(from);
    if (stream != null && stream.session() == ack.session()) {
      stream.onAck(ack);
      feed(stream, /* heartbeat= */ false);
    }
  }

  public void onLeave(Member from, long session) {
    streams.computeIfPresent(from, (_, stream) -> stream.session() == session ? null : stream);
  }

  public void tick() {
    streams.values().removeIf(stream -> !stream.isHeardWithin(SILENT));
    while (!kept.isEmpty() && (bytes > MOST_BYTES || isSpare(kept.firstEntry().getValue()))) {
      LogRecord dropped = kept.pollFirstEntry().getValue().record;
      bytes -= dropped.bytes().length;
      start = new StreamPosition(start.timeline(), dropped.id());
    }
  }

  private boolean isSpare(Kept oldest) {
    return self.passed(KEEP, oldest.at)
        && streams.values().stream()
            .noneMatch(stream -> oldest.record.id().position().isAfter(stream.matched()));
  }

  private void feed(Child stream, boolean heartbeat) {
    stream
        .feed(/* leading= */ false, /* standby= */ false, heartbeat)
        .ifPresent(_ -> decline(stream.member(), stream.session()));
  }

  private void decline(Member to, long session) {
    onLeave(to, session);
    self.send(to, new LogMessage.Decline(session, LogMessage.Decline.Reason.RECLAIMED));
  }

  private final class Window implements ReadableLog {
    @Override
    public LogId last() {
      return kept.isEmpty() ? start.after() : kept.lastEntry().getValue().record.id();
    }

    @Override
    public LogId committed() {
      return last();
    }

    @Override
    public LogPosition retainedAfter() {
      return start.after().position();
    }

    @Override
    public boolean contains(LogId record) {
      return record.equals(start.after())
          || (kept.containsKey(record.position()) && read(record.position()).id().equals(record));
    }

    @Override
    public Epoch epochAt(LogPosition position) {
      return read(position).id().epoch();
    }

    @Override
    public LogRecord read(LogPosition position) {
      return Objects.requireNonNull(kept.get(position)).record;
    }

    @Override
    public RecordReader reader(LogPosition position) {
      return new RecordReader(read(position));
    }
  }
}

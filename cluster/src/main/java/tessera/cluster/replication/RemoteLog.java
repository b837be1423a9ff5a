package tessera.cluster.replication;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.LogMessage.RecordPiece;
import tessera.cluster.group.Member;
import tessera.index.io.CorruptDataException;
import tessera.store.file.UnknownFormatException;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.log.LogRecord;

/**
 * A follower's end of one stream of another cluster's committed records. They are acknowledged only
 * when taken, so the sender's window bounds those that wait.
 */
public final class RemoteLog {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteLog.class);

  private final LocalNode self;
  private final RecordAssembler assembler;
  private final Member peer;
  private final long session;
  private final ReorderBuffer reorderBuffer;
  private List<LogRecord> waiting = new ArrayList<>();
  private @Nullable RecordPiece arriving;
  private LogId taken;
  private LogId received;
  private boolean broken;

  public RemoteLog(
      LocalNode self, RecordAssembler assembler, Member peer, long session, LogId after) {
    this.self = self;
    this.assembler = assembler;
    this.peer = peer;
    this.session = session;
    this.reorderBuffer = new ReorderBuffer(self);
    this.taken = after;
    this.received = after;
  }

  /** The record before those that wait. */
  public LogId taken() {
    return taken;
  }

  /** After a gap or a bad record, another stream must take its place. */
  public boolean isBroken() {
    return broken;
  }

  public void onAppend(Append append) {
    if (isEarly(append)) {
      broken |= !reorderBuffer.add(append);
      return;
    }
    reorderBuffer.restartWait();
    for (Append next = append;
        next != null;
        next = reorderBuffer.takeUnless(this::isEarly).orElse(null)) {
      receive(next);
    }
    if (arriving != null && waiting.isEmpty()) {
      acknowledge();
    }
  }

  public List<LogRecord> take() {
    List<LogRecord> records = waiting;
    if (!records.isEmpty()) {
      waiting = new ArrayList<>();
      taken = received;
      acknowledge();
    }
    return records;
  }

  private boolean isEarly(Append append) {
    RecordPiece piece = append.piece();
    return append.after().isAfter(received.position())
        || (append.after().equals(received.position())
            && piece != null
            && piece.offset() > assembler.heldBytesOf(piece));
  }

  private void receive(Append append) {
    if (!append.after().equals(received.position())) {
      return;
    }
    append.records().forEach(this::receive);
    RecordPiece piece = append.piece();
    if (piece != null) {
      broken |= !piece.isWellFormed();
      if (!broken) {
        arriving = piece;
        assembler.add(piece).ifPresent(this::receive);
      }
    }
  }

  private void receive(byte[] bytes) {
    arriving = null;
    try {
      LogRecord record = LogRecord.decode(bytes);
      broken |= !record.previous().equals(received);
      if (!broken) {
        waiting.add(record);
        received = record.id();
      }
    } catch (CorruptDataException | UnknownFormatException unreadable) {
      LOG.warn("{} sent a record that cannot be read: {}", peer.name(), unreadable.getMessage());
      broken = true;
    }
  }

  private void acknowledge() {
    Integer nextBytes = arriving == null ? null : assembler.heldBytesOf(arriving);
    self.send(peer, new LogMessage.Ack(session, taken.position(), LogPosition.START, nextBytes));
  }
}

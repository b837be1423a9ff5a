package tessera.store.log;

import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

/** Records that can be streamed to another node. */
public interface ReadableLog {
  LogId last();

  LogId committed();

  /** Every record after this one can be read. */
  LogPosition retainedAfter();

  /** Whether it has or had that very record, and so all that came before it. */
  boolean contains(LogId record);

  Epoch epochAt(LogPosition position);

  LogRecord read(LogPosition position);

  /** The same record in pieces. */
  RecordReader reader(LogPosition position);
}

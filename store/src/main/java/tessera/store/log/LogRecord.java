package tessera.store.log;

import java.util.Optional;
import tessera.store.Blob;

/** One record as it is stored and shipped: the same bytes on every node. Immutable. */
public final class LogRecord {
  /**
   * Takes over the array, or throws {@link CorruptDataException} if its version or checksum is
   * wrong.
   */
  public static LogRecord decode(byte[] bytes) {
    throw new UnsupportedOperationException();
  }

  /** The encoded record itself, not a copy. */
  public byte[] bytes() {
    throw new UnsupportedOperationException();
  }

  public LogId id() {
    throw new UnsupportedOperationException();
  }

  /** The id of the record before it. */
  public LogId previous() {
    throw new UnsupportedOperationException();
  }

  /** The file that a node must hold before it appends this record. */
  public Optional<Blob> needs() {
    throw new UnsupportedOperationException();
  }
}

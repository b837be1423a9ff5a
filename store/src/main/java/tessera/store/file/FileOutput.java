package tessera.store.file;

import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/** Fills a new file from its start, keeping its checksum. */
public final class FileOutput extends OutputStream {
  private static final int BUFFER_BYTES = 128 << 10;

  private final DataFile file;
  private final BooleanSupplier cancelled;
  private final Runnable beforeWrite;
  private final CRC32C crc = new CRC32C();
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int buffered;
  private long writtenBytes;

  /** A write throws {@link CancellationException} once {@code cancelled} holds. */
  public FileOutput(DataFile file, BooleanSupplier cancelled) {
    this(file, cancelled, () -> {});
  }

  public FileOutput(DataFile file, BooleanSupplier cancelled, Runnable beforeWrite) {
    this.file = file;
    this.cancelled = cancelled;
    this.beforeWrite = beforeWrite;
  }

  public DataFile file() {
    return file;
  }

  @Override
  public void write(int oneByte) {
    buffer[buffered++] = (byte) oneByte;
    if (buffered == buffer.length) {
      flush();
    }
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      int step = Math.min(length - copied, buffer.length - buffered);
      System.arraycopy(bytes, offset + copied, buffer, buffered, step);
      buffered += step;
      copied += step;
      if (buffered == buffer.length) {
        flush();
      }
    }
  }

  @Override
  public void flush() {
    if (cancelled.getAsBoolean()) {
      throw new CancellationException(file.name() + " is no longer wanted");
    }
    if (buffered == 0) {
      return;
    }
    beforeWrite.run();
    file.append(writtenBytes, MemorySegment.ofArray(buffer).asSlice(0, buffered));
    crc.update(buffer, 0, buffered);
    writtenBytes += buffered;
    buffered = 0;
  }

  /** Flushes, and describes all that has been written. */
  public Extent written() {
    flush();
    return new Extent(file, 0, writtenBytes, (int) crc.getValue());
  }
}

package tessera.store.env;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import tessera.index.io.DirectReads;

/**
 * An open file of a {@link FileDisk}. Heap memory passes through a small native buffer: left to
 * itself, the JDK would keep one as large as the largest transfer for every thread.
 */
final class ChannelFile implements Disk.File {
  private static final long STEP_BYTES = 256 << 10;

  private static final ThreadLocal<MemorySegment> STAGING =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(STEP_BYTES));

  private final Path path;
  private final RandomAccessFile file;
  private final FileChannel channel;
  private final LongAdder writtenBytes;
  private final AtomicInteger directDescriptor;

  ChannelFile(Path path, RandomAccessFile file, LongAdder writtenBytes) {
    this.path = path;
    this.file = file;
    this.channel = file.getChannel();
    this.writtenBytes = writtenBytes;
    // Later the name might be another file's.
    this.directDescriptor = new AtomicInteger(DirectReads.open(path));
  }

  @Override
  public long length() {
    return FileCalls.get(path, channel::size);
  }

  @Override
  public void setLength(long length) {
    FileCalls.runNeedingRoom(path, () -> file.setLength(length));
  }

  @Override
  public void write(long offset, MemorySegment bytes) {
    for (long done = 0; done < bytes.byteSize(); done += STEP_BYTES) {
      MemorySegment step = stepOf(bytes, done);
      MemorySegment source = step.isNative() ? step : stagingFor(step).copyFrom(step);
      long at = offset + done;
      FileCalls.runNeedingRoom(path, () -> writeFully(at, source.asByteBuffer()));
    }
  }

  @Override
  public void read(long offset, MemorySegment into) {
    for (long done = 0; done < into.byteSize(); done += STEP_BYTES) {
      MemorySegment step = stepOf(into, done);
      MemorySegment target = step.isNative() ? step : stagingFor(step);
      long at = offset + done;
      FileCalls.runReading(path, () -> readFully(at, target.asByteBuffer()));
      if (!step.isNative()) {
        step.copyFrom(target);
      }
    }
  }

  @Override
  public int directDescriptor() {
    return directDescriptor.get();
  }

  private static MemorySegment stagingFor(MemorySegment step) {
    return STAGING.get().asSlice(0, step.byteSize());
  }

  private static MemorySegment stepOf(MemorySegment bytes, long offset) {
    return bytes.asSlice(offset, Math.min(STEP_BYTES, bytes.byteSize() - offset));
  }

  private void writeFully(long offset, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      writtenBytes.add(channel.write(buffer, offset + buffer.position()));
    }
  }

  private void readFully(long offset, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("read past the end, at " + (offset + buffer.position()));
      }
    }
  }

  @Override
  public MemorySegment map(Arena arena) {
    return FileCalls.get(
        path, () -> channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
  }

  @Override
  public void sync() {
    // Without the metadata flag the length is still synced; only the times are left out.
    FileCalls.run(path, () -> channel.force(false));
  }

  /** Each descriptor is told of a failure, so waiting on this one hides none from a sync. */
  @Override
  public void writeBack(long from, long to) {
    DirectReads.writeBack(directDescriptor.get(), from, to);
  }

  @Override
  public void close() {
    DirectReads.close(directDescriptor.getAndSet(DirectReads.NO_DESCRIPTOR));
    FileCalls.run(path, file::close);
  }
}

package tessera.store.env;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;

/**
 * An open file of a {@link FileDisk}. Memory passes in small steps, since for the heap's the JDK
 * keeps a native buffer in every thread, as large as that thread's largest transfer.
 */
final class ChannelFile implements Disk.File {
  private static final long STEP_BYTES = 256 << 10;

  private final Path path;
  private final RandomAccessFile file;
  private final FileChannel channel;
  private final LongAdder writtenBytes;

  ChannelFile(Path path, RandomAccessFile file, LongAdder writtenBytes) {
    this.path = path;
    this.file = file;
    this.channel = file.getChannel();
    this.writtenBytes = writtenBytes;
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
      ByteBuffer step = stepOf(bytes, done).asByteBuffer();
      long at = offset + done;
      FileCalls.runNeedingRoom(path, () -> writeFully(at, step));
    }
  }

  @Override
  public void read(long offset, MemorySegment into) {
    for (long done = 0; done < into.byteSize(); done += STEP_BYTES) {
      ByteBuffer step = stepOf(into, done).asByteBuffer();
      long at = offset + done;
      FileCalls.runReading(path, () -> readFully(at, step));
    }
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

  @Override
  public void close() {
    FileCalls.run(path, file::close);
  }
}

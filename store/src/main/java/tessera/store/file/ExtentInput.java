package tessera.store.file;

import java.io.EOFException;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.apache.lucene.store.DataInput;
import tessera.index.io.CorruptDataException;

/**
 * Reads an extent of any length from start to end, with one step of it on the heap. Damage is
 * thrown as a {@link CorruptDataException} before the first byte is given; or, if it comes about
 * meanwhile, before the last.
 */
public final class ExtentInput extends DataInput {
  private static final int STEP_BYTES = 256 << 10;

  private final Extent extent;
  private final CRC32C crc = new CRC32C();
  private byte[] step = {};
  private int inStep;
  private long fetchedBytes;

  public ExtentInput(Extent extent) {
    this.extent = extent;
    if (extent.lengthBytes() > STEP_BYTES && !extent.isSound()) {
      throw damage();
    }
  }

  public long remainingBytes() {
    return extent.lengthBytes() - fetchedBytes + step.length - inStep;
  }

  /** The next byte, which is left to be read. */
  public byte peek() throws IOException {
    fill();
    return step[inStep];
  }

  @Override
  public byte readByte() throws IOException {
    fill();
    return step[inStep++];
  }

  @Override
  public void readBytes(byte[] into, int offset, int length) throws IOException {
    for (int copied = 0; copied < length; ) {
      fill();
      int some = Math.min(length - copied, step.length - inStep);
      System.arraycopy(step, inStep, into, offset + copied, some);
      inStep += some;
      copied += some;
    }
  }

  @Override
  public void skipBytes(long length) throws IOException {
    for (long left = length; left > 0; left--) {
      readByte();
    }
  }

  private void fill() throws IOException {
    if (inStep < step.length) {
      return;
    }
    if (remainingBytes() == 0) {
      throw new EOFException(extent.file().name() + " ends within a value");
    }
    int length = (int) Math.min(STEP_BYTES, remainingBytes());
    step = extent.file().read(extent.offset() + fetchedBytes, length);
    inStep = 0;
    fetchedBytes += length;
    crc.update(step);
    if (fetchedBytes == extent.lengthBytes() && (int) crc.getValue() != extent.checksum()) {
      throw damage();
    }
  }

  private CorruptDataException damage() {
    return new CorruptDataException(extent.file().name(), "wrong checksum");
  }
}

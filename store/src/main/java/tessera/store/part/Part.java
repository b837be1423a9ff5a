package tessera.store.part;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import tessera.store.file.Checksums;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;

/**
 * A segment or a run of keys, as every node describes it.
 *
 * @param inline whether it travels inside the record that introduces it
 */
public record Part(PartId id, long lengthBytes, int checksum, boolean inline) {
  public static Part inline(PartId id, byte[] bytes) {
    return new Part(id, bytes.length, Checksums.of(bytes, bytes.length), true);
  }

  /** The part that fills a file of its own. */
  public static Part filling(PartId id, Extent file) {
    return new Part(id, file.lengthBytes(), file.checksum(), false);
  }

  public static Part read(DataInput in) throws IOException {
    Part part = new Part(PartId.read(in), in.readVLong(), in.readInt(), in.readByte() != 0);
    if (part.lengthBytes < 0 || (part.inline && part.lengthBytes > Integer.MAX_VALUE)) {
      throw new IOException(part.id.name() + " cannot have " + part.lengthBytes + " bytes");
    }
    return part;
  }

  public void write(DataOutput out) throws IOException {
    id.write(out);
    out.writeVLong(lengthBytes);
    out.writeInt(checksum);
    out.writeByte((byte) (inline ? 1 : 0));
  }

  public Part named(PartId other) {
    return new Part(other, lengthBytes, checksum, inline);
  }

  public Blob blob() {
    return new Blob(id.name(), lengthBytes, Integer.toUnsignedLong(checksum));
  }

  public Extent at(DataFile file, long offset) {
    return new Extent(file, offset, lengthBytes, checksum);
  }
}

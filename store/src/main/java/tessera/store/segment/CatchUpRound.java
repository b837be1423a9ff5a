package tessera.store.segment;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.InputStreamDataInput;
import org.apache.lucene.store.OutputStreamDataOutput;
import tessera.index.LengthPrefixed;
import tessera.index.io.CorruptDataException;
import tessera.index.updates.PatchSet;
import tessera.store.file.Extent;
import tessera.store.file.ExtentInput;
import tessera.store.file.HeaderFormat;
import tessera.store.log.EditCodec;
import tessera.store.part.Blob;
import tessera.store.part.MergeChanges;
import tessera.store.part.PartId;

/**
 * A file of {@link MergeChanges} to a merge's output, which is copied ahead as the output was. It
 * says where it belongs, so that a node can apply it before the merge's record comes.
 *
 * <p>It is compressed, since a node catches up with the rounds only if they cross its link faster
 * than the changes come, beside a log that carries the same changes.
 *
 * <pre>
 * round = piece... stamp(output, ordinal)         with no count in front
 * piece = the bytes of zlib(positions patches)
 * </pre>
 *
 * @param output the number of the output's part, which is of the same epoch
 * @param ordinal how many rounds come before it
 */
public record CatchUpRound(long output, long ordinal) {
  private static final HeaderFormat FOOTER = new HeaderFormat(0x48435354, 1, 2); // "TSCH"

  public static boolean is(Blob blob) {
    return PartId.parse(blob.name()).filter(id -> id.kind() == PartId.Kind.CHANGES).isPresent();
  }

  public static CatchUpRound of(Extent file) {
    long[] footer =
        FOOTER
            .decodeFooter(file)
            .orElseThrow(() -> new CorruptDataException(file.file().name(), "bad footer"));
    return new CatchUpRound(footer[0], footer[1]);
  }

  /** Writes the pieces up to the first that is empty. */
  public void write(OutputStream file, Supplier<MergeChanges> pieces) throws IOException {
    DataOutput out = new OutputStreamDataOutput(file);
    for (MergeChanges piece = pieces.get(); piece.sizeBytes() > 0; piece = pieces.get()) {
      byte[] bytes = deflate(piece);
      out.writeVInt(bytes.length);
      out.writeBytes(bytes, bytes.length);
    }
    file.write(FOOTER.encode(output, ordinal));
  }

  /** Visits a file's pieces in order, or throws {@link CorruptDataException}. */
  static void read(Extent file, Consumer<MergeChanges> pieces) {
    try {
      ExtentInput in = new ExtentInput(file);
      while (in.remainingBytes() > FOOTER.sizeBytes()) {
        pieces.accept(inflate(LengthPrefixed.bytes(in)));
      }
      in.skipBytes(in.remainingBytes());
    } catch (IOException malformed) {
      throw new CorruptDataException(file.file().name(), "bad piece: " + malformed);
    }
  }

  /** Checks a file by the checksums of its pieces, or throws {@link CorruptDataException}. */
  public static void check(Extent file) {
    read(file, _ -> {});
  }

  private static byte[] deflate(MergeChanges piece) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream stream = new BufferedOutputStream(new DeflaterOutputStream(bytes, deflater))) {
      DataOutput out = new OutputStreamDataOutput(stream);
      EditCodec.writePositions(out, piece.deleted());
      piece.patches().write(out);
    }
    return bytes.toByteArray();
  }

  private static MergeChanges inflate(byte[] bytes) throws IOException {
    // zlib's checksum comes last, so nothing is decoded until all is inflated.
    try (InputStream stream = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      DataInput in = new InputStreamDataInput(new ByteArrayInputStream(stream.readAllBytes()));
      return new MergeChanges(EditCodec.readPositions(in), PatchSet.read(in));
    }
  }
}

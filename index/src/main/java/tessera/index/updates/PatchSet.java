package tessera.index.updates;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.LengthPrefixed;
import tessera.index.io.Varints;
import tessera.index.listing.Overlay;

/**
 * Overlays for some of one segment's docs, as they are logged and stored. They apply in order.
 * Whatever holds the bytes supplies the checksum.
 *
 * <pre>
 * set = nothing | u8 0, (varint doc, varint length, {@link Overlay})+
 * </pre>
 *
 * A set that starts with any other byte is of log format 1, which {@code LegacyPatches} translates.
 */
public record PatchSet(byte[] bytes) {
  public static final PatchSet EMPTY = new PatchSet(new byte[0]);

  /** Where a set may be of any length, about this much of it is on the heap at a time. */
  public static final int PIECE_BYTES = 256 << 10;

  private static final byte MARK = 0;

  /** Receives one patch. */
  @FunctionalInterface
  public interface Visitor {
    void visit(int doc, Overlay overlay);
  }

  /** Reads what {@link #write} wrote. */
  public static PatchSet read(DataInput in) throws IOException {
    return new PatchSet(LengthPrefixed.bytes(in));
  }

  /** Writes the length and the bytes. */
  public void write(DataOutput out) throws IOException {
    out.writeVInt(bytes.length);
    out.writeBytes(bytes, bytes.length);
  }

  /**
   * Writes the bytes of the set that joins these pieces, up to the first that is empty. Returns
   * their length.
   */
  public static long writeJoined(DataOutput out, Supplier<PatchSet> pieces) throws IOException {
    long writtenBytes = 0;
    for (PatchSet piece = pieces.get(); !piece.isEmpty(); piece = pieces.get()) {
      int from = writtenBytes == 0 ? 0 : 1;
      out.writeBytes(piece.bytes, from, piece.bytes.length - from);
      writtenBytes += piece.bytes.length - from;
    }
    return writtenBytes;
  }

  /** Visits in pieces a set of overlays that fills the rest of an input. */
  public static void readInPieces(
      DataInput in, LongSupplier remainingBytes, Consumer<PatchSet> pieces) throws IOException {
    in.skipBytes(Math.min(1, remainingBytes.getAsLong()));
    Builder piece = new Builder();
    while (remainingBytes.getAsLong() > 0) {
      if (piece.add(in.readVInt(), new Overlay(LengthPrefixed.bytes(in))).sizeBytes()
          >= PIECE_BYTES) {
        pieces.accept(piece.build());
      }
    }
    pieces.accept(piece.build());
  }

  /** Whether a set that starts so is of log format 1. */
  public static boolean isLegacy(byte first) {
    return first != MARK;
  }

  public boolean isEmpty() {
    return bytes.length == 0;
  }

  /** Whether it is of log format 1, and not empty. */
  public boolean isLegacy() {
    return !isEmpty() && isLegacy(bytes[0]);
  }

  /** Whether only log format 2 can hold it. */
  public boolean hasOverlays() {
    return !isEmpty() && bytes[0] == MARK;
  }

  /** These patches and then those. */
  public PatchSet then(PatchSet later) {
    if (isEmpty() || later.isEmpty()) {
      return isEmpty() ? later : this;
    }
    byte[] both = Arrays.copyOf(bytes, bytes.length + later.bytes.length - 1);
    System.arraycopy(later.bytes, 1, both, bytes.length, later.bytes.length - 1);
    return new PatchSet(both);
  }

  /** The inverse of {@link #then}, or nothing if these patches do not start with those. */
  public Optional<PatchSet> after(PatchSet first) {
    int length = first.bytes.length;
    if (length > bytes.length || !Arrays.equals(bytes, 0, length, first.bytes, 0, length)) {
      return Optional.empty();
    }
    if (length == 0 || length == bytes.length) {
      return Optional.of(length == 0 ? this : EMPTY);
    }
    byte[] rest = Arrays.copyOfRange(bytes, length - 1, bytes.length);
    rest[0] = MARK;
    return Optional.of(new PatchSet(rest));
  }

  /** The patches of all other docs. */
  public PatchSet without(BitSet docs) {
    return docs.isEmpty() ? this : only(doc -> !docs.get(doc));
  }

  public PatchSet only(IntPredicate docs) {
    if (isEmpty()) {
      return this;
    }
    Builder kept = new Builder();
    forEach((doc, overlay) -> kept.add(doc, docs.test(doc) ? overlay : Overlay.EMPTY));
    return kept.build();
  }

  void forEach(Visitor visitor) {
    ByteArrayDataInput in = entries();
    while (!in.eof()) {
      int doc = in.readVInt();
      int length = overlayLength(in);
      int start = in.getPosition();
      in.skipBytes(length);
      visitor.visit(doc, new Overlay(Arrays.copyOfRange(bytes, start, start + length)));
    }
  }

  public void forEachDoc(IntConsumer visitor) {
    for (ByteArrayDataInput in = entries(); !in.eof(); in.skipBytes(overlayLength(in))) {
      visitor.accept(in.readVInt());
    }
  }

  /** A negative length would lead back to an earlier entry, for ever. */
  private int overlayLength(ByteArrayDataInput in) {
    int length = in.readVInt();
    Objects.checkFromIndexSize(in.getPosition(), length, bytes.length);
    return length;
  }

  private ByteArrayDataInput entries() {
    if (!hasOverlays()) {
      throw new IllegalStateException("the patches have not been translated");
    }
    return new ByteArrayDataInput(bytes, 1, bytes.length - 1);
  }

  /** Takes patches in the order in which they are to apply. */
  public static final class Builder {
    private final BytesRefBuilder out = new BytesRefBuilder();

    public Builder add(int doc, Overlay overlay) {
      if (!overlay.isEmpty()) {
        open(doc, overlay.bytes().length);
        out.append(overlay.bytes(), 0, overlay.bytes().length);
      }
      return this;
    }

    /** The same, for the bytes of an overlay that is not empty. */
    void add(int doc, MemorySegment memory, long offset, int length) {
      open(doc, length);
      out.grow(out.length() + length);
      MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, out.bytes(), out.length(), length);
      out.setLength(out.length() + length);
    }

    private void open(int doc, int length) {
      if (out.length() == 0) {
        out.append(MARK);
      }
      Varints.append(out, doc);
      Varints.append(out, length);
    }

    public int sizeBytes() {
      return out.length();
    }

    /** Takes out what has been added, and starts afresh. */
    public PatchSet build() {
      PatchSet set = new PatchSet(Arrays.copyOf(out.bytes(), out.length()));
      out.clear();
      return set;
    }
  }
}

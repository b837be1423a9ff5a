package tessera.sim.world;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import tessera.store.file.BadSectors;

/** One file: what programs see, what the medium holds, and the changes between the two. */
final class Inode {
  private sealed interface Change {
    record Write(int offset, byte[] bytes) implements Change {}

    record Resize(int length) implements Change {}

    default void applyTo(Content content) {
      switch (this) {
        case Write(int offset, byte[] bytes) -> content.write(offset, bytes);
        case Resize(int length) -> content.setLength(length);
      }
    }
  }

  private final Content visible;
  private final Content durable;
  private final List<Change> unsynced = new ArrayList<>();

  /** Each is a copy in its own arena, so it dies with the arena as a real mapping does. */
  private final List<MemorySegment> mappings = new ArrayList<>();

  /** The sectors that cannot be read. A mapping shows zeros for them, as does a power cut. */
  private final BitSet unreadable = new BitSet();

  /** The sectors that a failed sync has left in the cache as if they had been written. */
  private final BitSet stranded = new BitSet();

  Inode(Content durable) {
    this.durable = durable;
    this.visible = durable.copy();
  }

  Content content() {
    return visible;
  }

  void spoil(int offset) {
    int start = offset - offset % BadSectors.BYTES;
    int end = Math.min(start + BadSectors.BYTES, visible.length());
    Change.Write lost = new Change.Write(start, new byte[end - start]);
    if (end <= durable.length()) {
      lost.applyTo(durable);
    }
    change(lost, start, end);
    unreadable.set(offset / BadSectors.BYTES);
  }

  boolean canRead(int from, int to) {
    int bad = unreadable.nextSetBit(from / BadSectors.BYTES);
    return bad < 0 || from == to || bad * BadSectors.BYTES >= to;
  }

  /** A write of part of a sector must read the rest. */
  boolean canWrite(int from, int to) {
    return canRead(from - from % BadSectors.BYTES, from)
        && (to % BadSectors.BYTES == 0 || canRead(to, to + 1));
  }

  void write(int offset, byte[] bytes) {
    unreadable.clear(offset / BadSectors.BYTES, (offset + bytes.length) / BadSectors.BYTES);
    change(new Change.Write(offset, bytes), offset, offset + bytes.length);
    int endSector = Math.ceilDiv(offset + bytes.length, BadSectors.BYTES);
    for (int sector = offset / BadSectors.BYTES; sector < endSector; sector++) {
      if (stranded.get(sector)) {
        stranded.clear(sector);
        int start = sector * BadSectors.BYTES;
        byte[] whole = new byte[Math.min(BadSectors.BYTES, visible.length() - start)];
        visible.read(start, MemorySegment.ofArray(whole));
        unsynced.add(new Change.Write(start, whole));
      }
    }
  }

  void setLength(int length) {
    change(new Change.Resize(length), length, visible.length());
  }

  void flip(int offset) {
    byte[] one = new byte[1];
    visible.read(offset, MemorySegment.ofArray(one));
    one[0] ^= (byte) 0xFF;
    Change.Write flipped = new Change.Write(offset, one);
    if (offset < durable.length()) {
      flipped.applyTo(durable);
    }
    change(flipped, offset, offset + 1);
  }

  MemorySegment map(Arena arena) {
    MemorySegment mapping = arena.allocate(visible.length(), 64);
    visible.read(0, mapping);
    mappings.add(mapping);
    return mapping.asReadOnly();
  }

  boolean isMapped() {
    mappings.removeIf(mapping -> !mapping.scope().isAlive());
    return !mappings.isEmpty();
  }

  void forgetMappings() {
    mappings.clear();
  }

  void sync() {
    unsynced.forEach(change -> change.applyTo(durable));
    unsynced.clear();
  }

  /** As in Linux, no later sync writes these sectors unless they are written to again. */
  void failSync() {
    for (Change change : unsynced) {
      if (change instanceof Change.Write(int offset, byte[] bytes)) {
        stranded.set(
            offset / BadSectors.BYTES, Math.ceilDiv(offset + bytes.length, BadSectors.BYTES));
      }
    }
    unsynced.removeIf(Change.Write.class::isInstance);
  }

  /** What the medium would hold if the power failed now. */
  Content afterPowerCut(Tear tear, Dice dice) {
    List<Change> pieces = new ArrayList<>();
    for (Change change : unsynced) {
      switch (change) {
        case Change.Write write -> split(write, dice, pieces);
        case Change.Resize resize -> pieces.add(resize);
      }
    }
    Content left = durable.copy();
    tear.ofContent(pieces, dice).forEach(piece -> piece.applyTo(left));
    return left;
  }

  private static void split(Change.Write write, Dice dice, List<Change> pieces) {
    int length = write.bytes().length;
    for (int from = 0, to; from < length; from = to) {
      to = Math.min(length, from + dice.between(1, length));
      pieces.add(
          new Change.Write(write.offset() + from, Arrays.copyOfRange(write.bytes(), from, to)));
    }
  }

  private void change(Change change, int from, int to) {
    change.applyTo(visible);
    unsynced.add(change);
    for (MemorySegment mapping : mappings) {
      long end = Math.min(to, mapping.byteSize());
      if (from < end && mapping.scope().isAlive()) {
        visible.read(from, mapping.asSlice(from, end - from));
      }
    }
  }
}

package tessera.index.updates;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import tessera.index.Prefixed;
import tessera.index.listing.Numeral;

/**
 * New values for some of one segment's numbers, as they are logged and stored. Whatever holds the
 * bytes supplies the version and the checksum. Numbers are variable-length, and zigzag if signed.
 *
 * <pre>
 * set   = run*
 * run   = ordinal count drift (gap cell)*     one field's docs, ascending
 * drift = min max ratio jump                  see {@link Drift}
 * cell  = move * 16 + crossed * 8 + decimals  see {@link Slot}
 * </pre>
 *
 * With the drift in it, a set is applied without reading the segment.
 */
public record PatchSet(byte[] bytes) {
  public static final PatchSet EMPTY = new PatchSet(new byte[0]);

  /** Reads what {@link #write} wrote. */
  public static PatchSet read(DataInput in) throws IOException {
    return new PatchSet(Prefixed.bytes(in));
  }

  /** Writes the length and the bytes. */
  public void write(DataOutput out) throws IOException {
    out.writeVInt(bytes.length);
    out.writeBytes(bytes, bytes.length);
  }

  /** These patches and then those, which may set the same values again. */
  public PatchSet then(PatchSet later) {
    byte[] both = Arrays.copyOf(bytes, bytes.length + later.bytes.length);
    System.arraycopy(later.bytes, 0, both, bytes.length, later.bytes.length);
    return new PatchSet(both);
  }

  Reader reader() {
    return new Reader(bytes);
  }

  /** Takes patches in any order, at most one for each field of a doc. */
  public static final class Builder {
    /** Only so many of a field's patches wait on the heap unpacked. */
    private static final int MAX_RUN_LENGTH = 1 << 16;

    private final SortedMap<Integer, Run> open = new TreeMap<>();
    private final ByteBuffersDataOutput out = new ByteBuffersDataOutput();

    /** Adds a patch of a doc that was written with the given value. */
    public void add(int doc, long written, Numeral numeral) {
      int ordinal = numeral.field().ordinal();
      Run run = open.computeIfAbsent(ordinal, _ -> new Run());
      int cell = Slot.cell(written, numeral);
      run.add(doc, cell, Drift.of(written, Slot.move(cell)));
      if (run.count == MAX_RUN_LENGTH) {
        write(ordinal, open.remove(ordinal));
      }
    }

    public PatchSet build() {
      for (Map.Entry<Integer, Run> entry : open.entrySet()) {
        write(entry.getKey(), entry.getValue());
      }
      open.clear();
      return new PatchSet(out.toArrayCopy());
    }

    private void write(int ordinal, Run run) {
      Arrays.sort(run.patches, 0, run.count);
      try {
        out.writeVInt(ordinal);
        out.writeVInt(run.count);
        run.drift.write(out);
        int previous = 0;
        for (int i = 0; i < run.count; i++) {
          int doc = (int) (run.patches[i] >>> Integer.SIZE);
          out.writeVInt(doc - previous);
          out.writeZInt((int) run.patches[i]);
          previous = doc;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static final class Run {
    /** Each is a doc above a cell. */
    private long[] patches = {};

    private int count;
    private Drift drift = Drift.NONE;

    void add(int doc, int cell, Drift more) {
      patches = ArrayUtil.grow(patches, count + 1);
      patches[count++] = ((long) doc << Integer.SIZE) | Integer.toUnsignedLong(cell);
      drift = drift.and(more);
    }
  }

  /** A cursor over the runs, and over the patches of each. */
  static final class Reader {
    private final ByteArrayDataInput in;
    private int left;

    int ordinal;
    Drift drift = Drift.NONE;
    int doc;
    int cell;

    private Reader(byte[] bytes) {
      in = new ByteArrayDataInput(bytes);
    }

    boolean nextRun() {
      if (in.eof()) {
        return false;
      }
      try {
        ordinal = in.readVInt();
        left = in.readVInt();
        drift = Drift.read(in);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      doc = 0;
      return true;
    }

    boolean nextPatch() {
      if (left == 0) {
        return false;
      }
      left--;
      try {
        doc += in.readVInt();
        cell = in.readZInt();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return true;
    }
  }
}
